#include "node/archive/archive_requests.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "journal/archive_store.h"
#include "node/archive/archive_calls.h"
#include "node/archive/copy_selection.h"
#include "node/archive/expiry_confirmer.h"
#include "node/archive/served_range.h"
#include "node/control/event_page_fetch.h"
#include "replication/record_recovery.h"

namespace tickwire {
namespace {

constexpr Duration kReadTimeout = 500ms;
// For this long after the end, a request waits for copies that are about to be listed. The wall
// clock only bounds a delay here.
constexpr Duration kCopyWait = 3s;

// The replicas of an aborted match end at different ticks, so all their copies count.
bool is_awaiting_copies(WorkerContext& context, const MatchConfig& config) {
  // A record that was lost, or that comes from a backup, may not name the other holders.
  const bool may_omit_holders =
      replication::is_of_lost_record(config) ||
      std::ranges::any_of(config.archive_copies, [&](const ArchiveCopy& copy) {
        return copy.position.term > config.term;
      });
  const bool may_lack_copies = config.phase == MatchPhase::kEnded
                                   ? list_readable_copies(config).empty()
                                   : !list_unreported_nodes(config).empty() ||
                                         (may_omit_holders && !context.options.is_standalone);
  return may_lack_copies &&
         std::chrono::abs(context.io.get_wall_time() - config.end_time) < kCopyWait;
}

ControlResponse make_no_copy_response(const std::string& match_id) {
  return {make_error(StatusCode::kUnavailable,
                     R"(no running node has reported a complete copy of match "{}")", match_id)};
}

// Returns kNotFound if the match has neither an archive file nor a corrupt one, and kDataLoss if it
// has only a corrupt one whose rebuild has failed. Returns kUnavailable while the rebuild is
// pending.
Status inspect_local_copy(ArchiveStore& store, const std::string& match_id) {
  if (store.open_copy(match_id).get_status().get_code() != StatusCode::kNotFound) {
    return {};
  }
  return store.get_lost_copy_cache().get_copy_status(match_id);
}

// The store of a standalone node does not outlive its process, so there an acknowledgement is
// durable only once the copy is gone, and no corrupt file can bring it back.
void confirm_acknowledgement(WorkerContext& context, const std::string& match_id,
                             const Callback<ControlResponse>& respond) {
  if (!context.options.is_standalone) {
    respond({});
    return;
  }
  context.archive.submit(
      [match_id](ArchiveStore& store) {
        // A file that kept its name would make the next run report the result as lost.
        const StatusCode code = inspect_local_copy(store, match_id).get_code();
        return code == StatusCode::kNotFound || (code == StatusCode::kDataLoss &&
                                                 store.orphan_corrupt_file(match_id).is_ok())
                   ? ControlResponse()
                   : ControlResponse{make_error(
                         StatusCode::kUnavailable,
                         R"(the archive file of match "{}" is not deleted yet)", match_id)};
      },
      respond);
}

CopyRange get_selected_range(const CopySelection& selection) {
  return selection.copies.empty() ? CopyRange() : selection.copies.front().get_range();
}

// `config` is that of `stored`, with the time of the acknowledgement.
void acknowledge_result(WorkerContext& context, const std::string& match_id,
                        const StoredConfig& stored, const CopySelection& selection,
                        const Callback<ControlResponse>& respond, MatchConfig config) {
  if (context.options.is_standalone) {
    // An error must not keep the copy, whose deletion may be what a full disk needs.
    context.archive.submit(
        [match_id](ArchiveStore& store) { return store.record_closed_log(match_id); },
        [](const Status& /*status*/) {});
  }
  config.is_result_acknowledged = true;
  if (const CopyRange range = get_selected_range(selection);
      config.acknowledged_range.value_or(range).contains(range)) {
    config.acknowledged_range = range;
  }
  // The events of a copy with the match's end may have been read, but not its result.
  if (const auto served = std::exchange(config.served_result_range, std::nullopt);
      served && config.phase == MatchPhase::kEnded &&
      served->position < config.acknowledged_range->position) {
    config.acknowledged_range = served;
  }
  config.archive_copies.clear();
  const std::string record = format_match_config(config);
  context.store.submit(
      {.kind = StoreRequest::Kind::kCompareAndSwap,
       .key = get_match_key(match_id),
       .value = record,
       .expected_revision = stored.revision,
       .companion = KeyWrite{get_claim_key(match_id)},
       .expected_value = stored.get_expected_value()},
      [=, &context](const StoreResponse& response, TimePoint) {
        if (response.entries.empty() || response.entries.front().value != record) {
          respond({{StatusCode::kUnavailable, "the store did not confirm the acknowledgement"}});
          return;
        }
        // A holder that misses this finds its partner's copy gone.
        for (const ArchiveCopy& copy : stored.config.archive_copies) {
          send_record(context.rpc, copy.worker, match_id, {config, response.get_revision()});
        }
        confirm_acknowledgement(context, match_id, respond);
      });
}

std::vector<std::string> list_missing_nodes(const MatchConfig& config,
                                            const CopySelection& selection) {
  std::vector<std::string> nodes = list_unreported_nodes(config);
  std::ranges::copy(selection.unreachable_nodes, std::back_inserter(nodes));
  return nodes;
}

// For an aborted match. `selection` must have a copy.
bool may_end_early(const MatchConfig& config, const CopySelection& selection) {
  return !config.complete_position || selection.copies.front().position < *config.complete_position;
}

// True if a more complete copy than those in `selection` may become readable later. A record from
// a backup does not name the later members, so their copies are missing from `missing_nodes`.
bool may_miss_copy(const MatchConfig& config, const CopySelection& selection) {
  return selection.copies.empty() || selection.copies.front().first_event > 1 ||
         (config.phase == MatchPhase::kAborted &&
          (may_end_early(config, selection) || !list_missing_nodes(config, selection).empty()));
}

// Every saved event is on two disks. So a copy that stands in for a more complete one has them all
// unless two nodes are missing, and otherwise its end must not be taken for the match's. Nor must
// it be while the last served result is that of a longer copy, and so names no missing holder.
void mark_uncertain_end(const MatchConfig& config, const CopySelection& selection,
                        ControlResponse& response) {
  auto* const page = std::get_if<EventPage>(&response.body);
  const std::vector<std::string> missing_nodes = list_missing_nodes(config, selection);
  if (page == nullptr) {
    return;
  }
  const bool is_best_copy = selection.unreachable_nodes.empty();
  const bool has_saved_events = is_best_copy || missing_nodes.size() < 2;
  const bool ends_before_result =
      config.served_result_range &&
      get_selected_range(selection).position < config.served_result_range->position;
  if (has_saved_events && !ends_before_result) {
    return;
  }
  page->is_last_page = false;
  if (page->events.empty() && is_best_copy) {
    response = {{StatusCode::kUnavailable,
                 "the result was read from a longer copy, which is no longer listed; to continue "
                 "without it, read the result again"}};
  } else if (page->events.empty()) {
    response = {make_error(
        StatusCode::kUnavailable, "any further events are only on {}, which cannot be reached{}",
        fmt::join(missing_nodes, ", "),
        has_saved_events ? "; to continue without them, read the result again" : "")};
  }
}

void complete_response(const MatchConfig& config, const CopySelection& selection,
                       ControlResponse& response) {
  const bool has_ended = config.phase == MatchPhase::kEnded;
  if (auto* const result = std::get_if<MatchResult>(&response.body)) {
    result->phase = config.phase;
    result->end_reason = config.end_reason;
    if (has_ended) {
      result->saved_tick = result->last_tick;
    } else {
      result->missing_nodes = list_missing_nodes(config, selection);
      result->may_lack_events = may_end_early(config, selection);
    }
    result->may_lack_events |= result->missing_event_count > 0;
  } else if (!has_ended) {
    mark_uncertain_end(config, selection, response);
  }
}

Status make_holder_error(const std::string& match_id, const ArchiveCopy& copy, const Status& cause,
                         StatusCode code = StatusCode::kUnavailable) {
  return make_error(code, R"(the most complete copy of match "{}" on {}: {})", match_id,
                    copy.worker.node, cause.get_message());
}

// Reads the result if `events` is absent. Only a failed call passes an error instead of a response.
void read_copy(WorkerContext& context, const ArchiveCopy& copy, Incarnation incarnation,
               const std::string& match_id, const std::optional<ReadEventsRequest>& events,
               const Callback<Result<ControlResponse>>& callback) {
  call_holder(context.rpc, copy.worker, incarnation,
              ReadCopyRequest{match_id, copy.position, events}, {kReadTimeout},
              [=](Result<ControlResponse> response) {
                if (!response.is_ok()) {
                  const Status error = response.get_status();
                  response = make_holder_error(match_id, copy, error, error.get_code());
                } else if (!response->status.is_ok()) {
                  response = ControlResponse{make_holder_error(match_id, copy, response->status)};
                }
                callback(std::move(response));
              });
}

ControlResponse to_response(Result<ControlResponse> outcome) {
  return outcome.is_ok()
             ? *std::move(outcome)
             : ControlResponse{{StatusCode::kUnavailable, outcome.get_status().get_message()}};
}

// The holder of an aborted match's `copy` may replace it with one of a later term, which can have
// other unconfirmed events. Passes `part` only if that has not happened before it was read.
void verify_part_term(WorkerContext& context, const ArchiveCopy& copy, Incarnation incarnation,
                      const std::string& match_id,
                      const Callback<Result<ControlResponse>>& callback,
                      const Result<ControlResponse>& part) {
  if (!part.is_ok() || !part->status.is_ok()) {
    callback(part);
    return;
  }
  request_copy_state(
      context.rpc, copy.worker, match_id, incarnation, [=](const Result<CopyState>& state) {
        if (!state.is_ok()) {
          callback(make_holder_error(match_id, copy, state.get_status()));
        } else if (state->position.value_or(LogPosition()).term != copy.position.term) {
          callback(make_holder_error(match_id, copy,
                                     {StatusCode::kUnavailable, "the copy has been replaced"}));
        } else {
          callback(part);
        }
      });
}

// `copies` have equal ranges. The one at `first_index`, modulo their count, is asked first.
void read_page(WorkerContext& context, const ReadEventsRequest& request, const MatchConfig& config,
               const std::vector<ArchiveCopy>& copies, std::size_t first_index, TimePoint deadline,
               const Callback<ControlResponse>& callback) {
  const auto read_part = [=, &context, incarnation = config.incarnation, phase = config.phase](
                             std::size_t index, const ReadEventsRequest& part,
                             Callback<Result<ControlResponse>> handle_part) {
    const ArchiveCopy& copy = copies[(first_index + index) % copies.size()];
    if (phase == MatchPhase::kAborted && part.limit < request.limit) {
      handle_part = std::bind_front(verify_part_term, std::ref(context), copy, incarnation,
                                    part.match_id, handle_part);
    }
    read_copy(context, copy, incarnation, part.match_id, part, handle_part);
  };
  // The last part must finish before `deadline`, and an aborted match may need a write to the
  // store.
  const Duration margin = (config.phase == MatchPhase::kAborted ? 2 : 1) * (kReadTimeout + 50ms);
  fetch_event_page(
      context, request, {copies.size(), read_part}, deadline - margin,
      [callback](Result<ControlResponse> page) { callback(to_response(std::move(page))); });
}

// The replicas of an aborted match learned different saved ticks. Passes the result with the
// highest, or an error if no copy answers.
void read_aborted_result(WorkerContext& context, const std::vector<ArchiveCopy>& copies,
                         Incarnation incarnation, const ControlRequest& request,
                         const Callback<ControlResponse>& callback) {
  const auto get_saved_tick = [](const ControlResponse& response) {
    const auto* const result = std::get_if<MatchResult>(&response.body);
    return result == nullptr ? std::nullopt : std::optional(result->saved_tick);
  };
  const auto responses = std::make_shared<std::vector<ControlResponse>>();
  for (const ArchiveCopy& copy : copies) {
    read_copy(context, copy, incarnation, get_match_id(request), std::nullopt,
              [=, count = copies.size()](Result<ControlResponse> response) {
                responses->push_back(to_response(std::move(response)));
                if (responses->size() == count) {
                  callback(std::ranges::max(*responses, {}, get_saved_tick));
                }
              });
  }
}

void read_selection(WorkerContext& context, const ControlRequest& request,
                    const MatchConfig& config, const CopySelection& selection,
                    std::size_t attempt_index, TimePoint deadline,
                    const Callback<ControlResponse>& respond) {
  const std::vector<ArchiveCopy>& copies = selection.copies;
  const auto complete = [=, &context](ControlResponse response) {
    if (!response.status.is_ok()) {
      check_for_lost_copy(context, get_match_id(request), response.status,
                          [respond](Status status) { respond({std::move(status)}); });
      return;
    }
    complete_response(config, selection, response);
    respond(std::move(response));
  };
  if (copies.empty()) {
    respond(make_no_copy_response(get_match_id(request)));
  } else if (const auto* const events = std::get_if<ReadEventsRequest>(&request)) {
    read_page(context, *events, config, copies, attempt_index, deadline, complete);
  } else if (config.phase == MatchPhase::kAborted) {
    read_aborted_result(context, copies, config.incarnation, request, complete);
  } else {
    read_copy(context, copies[attempt_index % copies.size()], config.incarnation,
              get_match_id(request), std::nullopt, [complete](Result<ControlResponse> result) {
                complete(to_response(std::move(result)));
              });
  }
}

}  // namespace

bool is_archive_request(const ControlRequest& request) {
  return std::holds_alternative<ReadEventsRequest>(request) ||
         std::holds_alternative<GetResultRequest>(request) ||
         std::holds_alternative<AcknowledgeResultRequest>(request);
}

void check_for_lost_copy(WorkerContext& context, const std::string& match_id, const Status& error,
                         const Callback<Status>& callback) {
  if (!context.options.is_standalone) {
    callback(error);
    return;
  }
  context.archive.submit(
      [=](ArchiveStore& store) {
        Status status = inspect_local_copy(store, match_id);
        if (status.get_code() == StatusCode::kUnavailable) {
          return status;
        }
        return status.get_code() == StatusCode::kDataLoss
                   ? make_error(
                         StatusCode::kDataLoss,
                         R"(the only copy of match "{}" is corrupt and cannot be rebuilt: {})",
                         match_id, status.get_message())
                   : error;
      },
      callback);
}

void serve_archive_request(WorkerContext& context, const ControlRequest& request,
                           const StoredConfig& stored, std::size_t attempt_index,
                           TimePoint deadline, const Callback<ControlResponse>& respond) {
  const std::string& match_id = get_match_id(request);
  const MatchConfig& config = stored.config;
  const bool is_acknowledgement = std::holds_alternative<AcknowledgeResultRequest>(request);
  if (config.is_result_acknowledged && is_acknowledgement) {
    confirm_acknowledgement(context, match_id, respond);
  } else if (config.is_result_acknowledged) {
    respond({make_error(StatusCode::kNotFound,
                        R"(the events and result of match "{}" were acknowledged and deleted)",
                        match_id)});
  } else if (is_awaiting_copies(context, config)) {
    respond(make_no_copy_response(match_id));
  } else {
    select_copies(context, match_id, config, [=, &context](const CopySelection& selection) {
      if (is_acknowledgement) {
        set_acknowledgement_time(
            context, stored.config,
            std::bind_front(acknowledge_result, std::ref(context), get_match_id(request), stored,
                            selection, respond));
      } else if (stored.config.acknowledged_range || may_miss_copy(stored.config, selection) ||
                 (std::holds_alternative<GetResultRequest>(request) &&
                  must_record_result(context, stored.config))) {
        read_selection(context, request, stored.config, selection, attempt_index, deadline,
                       [=, &context](ControlResponse response) {
                         record_served_range(context, get_match_id(request), stored,
                                             get_selected_range(selection), std::move(response),
                                             respond);
                       });
      } else {
        read_selection(context, request, stored.config, selection, attempt_index, deadline,
                       respond);
      }
    });
  }
}

}  // namespace tickwire
