#include "scenario/runner/control_caller.h"

namespace tickwire {
namespace {

// Both grow with the number of attempts, so that retries do not swamp a slow cluster.
constexpr Duration kAttemptTimeout = 500ms;
constexpr Duration kRetryDelay = 50ms;
constexpr int kMaxBackoffFactor = 8;

}  // namespace

ControlCaller::ControlCaller(int node_count, int first_node, ScenarioHost& host, Scheduler& timers,
                             const ClusterFaults& faults, Duration load_time)
    : node_count_(node_count),
      host_(host),
      timers_(timers),
      faults_(faults),
      load_time_(load_time),
      next_node_(first_node % node_count) {}

void ControlCaller::call(ControlRequest request, Callback callback, std::optional<int> first_node) {
  start_attempt(std::make_shared<Call>(Call{std::move(request), std::move(callback)}), first_node);
}

void ControlCaller::send_once(ControlRequest request, std::optional<int> node) {
  host_.submit_control_request(next_request_id_++, choose_node(node), std::move(request));
}

void ControlCaller::handle_response(std::uint64_t request_id, const ControlResponse& response) {
  const auto entry = attempts_.extract(request_id);
  if (entry.empty() || !entry.mapped().call->callback) {
    return;
  }
  const auto& [call, send_time] = entry.mapped();
  if (response.status.get_code() != StatusCode::kUnavailable) {
    std::exchange(call->callback, nullptr)(response, send_time);
  } else if (call->last_request_id == request_id) {
    retry_after(kRetryDelay, call);
  }
}

void ControlCaller::start_attempt(const std::shared_ptr<Call>& call,
                                  std::optional<int> preferred_node) {
  call->last_request_id = next_request_id_++;
  ++call->attempt_count;
  attempts_.emplace(call->last_request_id, Attempt{call, timers_.get_now()});
  host_.submit_control_request(call->last_request_id, choose_node(preferred_node), call->request);
  retry_after(
      kAttemptTimeout, call,
      std::holds_alternative<CreateMatchRequest>(call->request) ? 2 * load_time_ : Duration());
}

void ControlCaller::retry_after(Duration delay, const std::shared_ptr<Call>& call,
                                Duration extra_delay) {
  timers_.run_after(delay * std::min(call->attempt_count, kMaxBackoffFactor) + extra_delay,
                    [this, call, request_id = call->last_request_id] {
                      if (call->callback && call->last_request_id == request_id) {
                        start_attempt(call, std::nullopt);
                      }
                    });
}

int ControlCaller::choose_node(std::optional<int> preferred_node) {
  if (preferred_node && faults_.is_serving(*preferred_node)) {
    return *preferred_node;
  }
  // If no node is serving, this stops one node further than the last time.
  for (int skipped_count = 0; skipped_count < node_count_ && !faults_.is_serving(next_node_);
       ++skipped_count) {
    next_node_ = (next_node_ + 1) % node_count_;
  }
  return std::exchange(next_node_, (next_node_ + 1) % node_count_);
}

}  // namespace tickwire
