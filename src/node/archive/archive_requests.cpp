#include "node/archive/archive_requests.h"

#include <algorithm>

#include "node/archive/archive_calls.h"

namespace tickwire {
namespace {

constexpr Duration kReadTimeout = 500ms;
constexpr std::size_t kMinRetryPageSize = 64;
// The replicas of an aborted match end at different ticks. For this long after the abort, a read
// waits for the copies of all of them. The wall clock only bounds a delay here.
constexpr Duration kAbortedCopyWait = 3s;

// Returns the nodes of the last members that have not listed a copy.
std::vector<std::string> list_missing_nodes(const MatchConfig& config) {
  std::vector<std::string> nodes;
  for (const ReplicaEndpoint& member : get_members(config)) {
    if (std::ranges::none_of(config.archive_copies, [&](const ArchiveCopy& copy) {
          return copy.worker.node == member.worker.node;
        })) {
      nodes.push_back(member.worker.node);
    }
  }
  return nodes;
}

// Returns the listed copies that may answer.
std::vector<ArchiveCopy> select_copies(WorkerContext& context, const MatchConfig& config) {
  // A restored record does not name the other holders.
  const bool may_lack_copies =
      !list_missing_nodes(config).empty() ||
      (config.end_reason == kRestoredEndReason && !context.options.is_standalone);
  std::vector<ArchiveCopy> copies = config.archive_copies;
  if (config.phase == MatchPhase::kEnded) {
    // The copy of a deposed primary can end after the match's last tick.
    std::erase_if(copies,
                  [&](const ArchiveCopy& copy) { return copy.position.tick != config.min_tick; });
  } else if (may_lack_copies &&
             std::chrono::abs(context.io.get_wall_time() - config.end_time) < kAbortedCopyWait) {
    return {};
  }
  if (!copies.empty()) {
    const LogPosition newest = std::ranges::max(copies, {}, &ArchiveCopy::position).position;
    std::erase_if(copies, [&](const ArchiveCopy& copy) { return copy.position != newest; });
  }
  return copies;
}

void acknowledge_result(WorkerContext& context, const std::string& match_id,
                        const StoredConfig& stored, const Callback<ControlResponse>& respond) {
  if (stored.config.is_result_acknowledged) {
    respond({});
    return;
  }
  MatchConfig config = stored.config;
  config.is_result_acknowledged = true;
  config.acknowledgement_time = context.io.get_wall_time();
  config.archive_copies.clear();
  const std::string record = format_match_config(config);
  context.store.submit(
      {.kind = StoreRequest::Kind::kCompareAndSwap,
       .key = get_match_key(match_id),
       .value = record,
       .expected_revision = stored.revision,
       .companion = KeyWrite{get_claim_key(match_id)}},
      [=, &context](const StoreResponse& response, TimePoint) {
        if (response.entries.empty() || response.entries.front().value != record) {
          respond({{StatusCode::kUnavailable, "the store did not confirm the acknowledgement"}});
          return;
        }
        // A holder that misses this finds its partner's copy gone.
        for (const ArchiveCopy& copy : stored.config.archive_copies) {
          context.rpc.call(copy.worker,
                           CheckCopyRequest{match_id, {config, response.entries.front().revision}},
                           {kReadTimeout}, [](const Result<std::monostate>&) {});
        }
        respond({});
      });
}

void complete_response(const MatchConfig& config, LogPosition position, ControlResponse& response) {
  if (auto* const result = std::get_if<MatchResult>(&response.body)) {
    result->phase = config.phase;
    result->end_reason = config.end_reason;
    if (config.phase == MatchPhase::kEnded) {
      result->saved_tick = result->last_tick;
    } else {
      result->missing_nodes = list_missing_nodes(config);
      result->may_lack_events = !config.complete_position || position < *config.complete_position;
    }
    result->may_lack_events |= result->missing_event_count > 0;
  }
}

void read_copy(WorkerContext& context, const ArchiveCopy& copy, const ControlRequest& request,
               const Callback<ControlResponse>& callback) {
  const std::string& match_id = get_match_id(request);
  const auto* const events = std::get_if<ReadEventsRequest>(&request);
  context.rpc.call(
      copy.worker,
      ReadCopyRequest{match_id, copy.position,
                      events == nullptr ? std::nullopt : std::optional(*events)},
      {kReadTimeout}, [=](Result<ControlResponse> response) {
        const Status status = response.is_ok() ? response->status : response.get_status();
        callback(status.is_ok()
                     ? *std::move(response)
                     : ControlResponse{make_error(StatusCode::kUnavailable,
                                                  R"(the copy of match "{}" on {}: {})", match_id,
                                                  copy.worker.node, status.get_message())});
      });
}

// The loss of one datagram loses a whole page, so each further attempt asks for half as many
// events.
ControlRequest shrink_page(ControlRequest request, std::size_t attempt_index) {
  if (auto* const events = std::get_if<ReadEventsRequest>(&request)) {
    for (std::size_t index = 1; index < attempt_index && events->limit > kMinRetryPageSize;
         ++index) {
      events->limit /= 2;
    }
  }
  return request;
}

// The replicas of an aborted match learned different saved ticks. Passes the result with the
// highest, or an error if no copy answers.
void read_aborted_result(WorkerContext& context, const std::vector<ArchiveCopy>& copies,
                         const ControlRequest& request, const Callback<ControlResponse>& callback) {
  const auto get_saved_tick = [](const ControlResponse& response) {
    const auto* const result = std::get_if<MatchResult>(&response.body);
    return result == nullptr ? std::nullopt : std::optional(result->saved_tick);
  };
  const auto responses = std::make_shared<std::vector<ControlResponse>>();
  for (const ArchiveCopy& copy : copies) {
    read_copy(context, copy, request, [=, count = copies.size()](ControlResponse response) {
      responses->push_back(std::move(response));
      if (responses->size() == count) {
        callback(std::ranges::max(*responses, {}, get_saved_tick));
      }
    });
  }
}

}  // namespace

bool is_archive_request(const ControlRequest& request) {
  return std::holds_alternative<ReadEventsRequest>(request) ||
         std::holds_alternative<GetResultRequest>(request) ||
         std::holds_alternative<AcknowledgeResultRequest>(request);
}

void serve_archive_request(WorkerContext& context, const ControlRequest& request,
                           const StoredConfig& stored, std::size_t attempt_index,
                           const Callback<ControlResponse>& respond) {
  const std::string& match_id = get_match_id(request);
  const MatchConfig& config = stored.config;
  if (std::holds_alternative<AcknowledgeResultRequest>(request)) {
    acknowledge_result(context, match_id, stored, respond);
    return;
  }
  if (config.is_result_acknowledged) {
    respond({make_error(StatusCode::kNotFound,
                        R"(the events and result of match "{}" were acknowledged and deleted)",
                        match_id)});
    return;
  }
  const std::vector<ArchiveCopy> copies = select_copies(context, config);
  if (copies.empty()) {
    respond(
        {make_error(StatusCode::kUnavailable,
                    R"(no running node has reported a complete copy of match "{}")", match_id)});
    return;
  }
  const auto complete = [=](ControlResponse response) {
    complete_response(config, copies.front().position, response);
    respond(std::move(response));
  };
  if (config.phase == MatchPhase::kAborted && std::holds_alternative<GetResultRequest>(request)) {
    read_aborted_result(context, copies, request, complete);
  } else {
    read_copy(context, copies[attempt_index % copies.size()], shrink_page(request, attempt_index),
              complete);
  }
}

}  // namespace tickwire
