// Connects a node's HTTP server to its routes.
#include "node/requests/operation.h"
#include "runtime/http/api_fields.h"
#include "runtime/http/broadcast_route.h"
#include "runtime/process/node_process.h"

namespace tickwire {

Status NodeProcess::start_api() {
  router_ = std::make_unique<ApiRouter>(
      credentials_, std::bind_front(&NodeProcess::submit_control_request, this),
      std::bind_front(&NodeMetrics::record_api_request, &monitor_.get_metrics()));
  add_node_routes();
  router_->add_route("GET", kBroadcastRoutePath,
                     std::bind_front(&NodeProcess::submit_segment_request, this));
  return server_->start(std::bind_front(&ApiRouter::handle_request, router_.get()));
}

void NodeProcess::add_node_routes() {
  router_->add_route("GET", "/healthz", std::nullopt, [this] {
    const Status status = monitor_.check_worker_liveness(read_monotonic_clock());
    return status.is_ok() ? make_json_response({{"state", get_state().name}})
                          : make_error_response(status);
  });
  router_->add_route("GET", "/readyz", std::nullopt, [this] {
    const NodeState state = get_state();
    if (!state.unready_reason.empty()) {
      return make_error_response(make_error(StatusCode::kUnavailable, "the node's state is {}: {}",
                                            state.name, state.unready_reason));
    }
    min_stop_time_ = read_monotonic_clock() + config_.api_drain_delay;
    return make_json_response({{"state", state.name}});
  });
  router_->add_route("GET", "/metrics", std::nullopt, [this] {
    monitor_.get_metrics().record_health(
        {.is_ready = get_state().unready_reason.empty(),
         .is_journal_healthy = monitor_.check_journal_health(read_monotonic_clock()).is_ok(),
         .control_plane = get_control_state().stats,
         .slots = count_match_slots(),
         .websocket = threads_.get_websocket_stats()});
    return HttpResponse{.headers = {{"Content-Type", "text/plain; version=0.0.4"}},
                        .body = monitor_.get_metrics().format_text()};
  });
  router_->add_route("GET", "/v1/node", ApiRole::kReader,
                     [this] { return make_json_response(describe_node()); });
  for (const auto& route : {std::pair("/v1/node/cordon", NodeMode::kCordoned),
                            std::pair("/v1/node/drain", NodeMode::kDraining)}) {
    router_->add_route("POST", route.first, ApiRole::kAdmin, [this, mode = route.second] {
      change_mode(mode);
      return make_json_response(describe_node());
    });
  }
  router_->add_route("POST", "/v1/node/uncordon", ApiRole::kAdmin, [this] {
    const Status status = uncordon_node();
    return status.is_ok() ? make_json_response(describe_node()) : make_error_response(status);
  });
}

void NodeProcess::submit_control_request(ControlRequest request, HttpResponder responder) {
  // The margin lets a page pass that the control plane has completed at its own timeout.
  const TimePoint deadline =
      read_monotonic_clock() + get_wait_time(request) + kRequestTimeout + 250ms;
  auto respond = [this, deadline, responder = std::move(responder)](ControlResponse response) {
    std::shared_ptr<void> reservation = response_budget_.reserve_bytes(response);
    response_encoder_.add_response(
        {std::move(response), responder, deadline, std::move(reservation)});
    wakeup_.notify();
  };
  threads_.find_control_thread()->post_task(
      [request = std::move(request), respond = std::move(respond)](ControlPlane& control_plane,
                                                                   TimePoint now) mutable {
        control_plane.handle_control_request(std::move(request), std::move(respond), now);
      });
}

void NodeProcess::submit_segment_request(const HttpRequest& http_request, HttpResponder responder) {
  std::unique_lock lock(keyring_mutex_);
  Result<SegmentRequest> request = decode_segment_request(http_request, *keyring_);
  lock.unlock();
  if (!request.is_ok()) {
    responder(encode_segment_response(request.get_status(), /*is_latest_request=*/false));
    return;
  }
  auto respond = [responder = std::move(responder),
                  is_latest = !request->index](const SegmentResponse& response) {
    responder(encode_segment_response(response, is_latest));
  };
  threads_.find_control_thread()->post_task(
      [request = *std::move(request), respond = std::move(respond)](ControlPlane& control_plane,
                                                                    TimePoint now) mutable {
        control_plane.handle_segment_request(std::move(request), std::move(respond), now);
      });
}

Json NodeProcess::describe_node() const {
  Json workers = Json::array();
  const std::vector<WorkerReport> reports = monitor_.get_latest_reports();
  const std::string reason = get_process_state().unready_reason;
  const bool is_ready = reason.empty() && get_control_state().is_ready;
  for (std::size_t index = 0; index < config_.thread_count; ++index) {
    const WorkerHealth health{is_ready, reports[index].stats, reason};
    workers.push_back(JsonMapper::write(
        WorkerStatus{threads_.get_worker_endpoints()[index], game_.build, health}));
  }
  const MatchSlots slots = count_match_slots();
  const std::scoped_lock lock(keyring_mutex_);
  return {{"node", config_.name},
          {"state", get_state().name},
          {"game", game_.name},
          {"build", game_.build},
          {"monotonic_time_s", to_seconds(read_monotonic_clock().time_since_epoch())},
          {"api_address", to_string(server_->get_address())},
          {"key_ids", keyring_->get_key_ids()},
          {"current_key_id", keyring_->get_current_id()},
          {"free_match_slots", slots.get_free_count()},
          {"workers", std::move(workers)}};
}

}  // namespace tickwire
