#include "node/requests/results.h"

#include <fmt/ranges.h>

#include "node/outbox/outbox_messages.h"
#include "node/services/event_page.h"
#include "node/services/node_list.h"
#include "node/services/scatter_gather.h"
#include "node/voting/quorum_probe.h"

namespace tickwire {
namespace {

constexpr Duration kDeletionRetryDelay = 2s;

bool may_gain_saved_events(const StoredResult& result) {
  return result.may_lack_events && !result.missing_nodes.empty();
}

// Returns why `lookup` cannot answer a read.
Status check_readability(const std::string& match_id, const MatchLookup& lookup) {
  if (!lookup.match) {
    return make_error(StatusCode::kUnavailable, R"(the store has lost match "{}")", match_id);
  }
  if (lookup.match->is_acknowledged) {
    return make_error(StatusCode::kNotFound,
                      R"(the events and result of match "{}" were acknowledged)", match_id);
  }
  const StoredResult& result = lookup.result;
  if (lookup.match->record.phase != MatchPhase::kEnded || result.is_over) {
    return {};
  }
  if (result.missing_nodes.empty() && !result.lost_nodes.empty()) {
    return make_error(
        StatusCode::kDataLoss,
        R"(the complete copies of match "{}" on {} were corrupt or lost before their upload)",
        match_id, fmt::join(result.lost_nodes, ", "));
  }
  return make_error(StatusCode::kUnavailable,
                    R"(no complete copy of match "{}" has been uploaded; the store waits for {})",
                    match_id, fmt::join(result.missing_nodes, ", "));
}

ControlResponse make_result_response(const StoredMatch& row, const MatchLookup& lookup) {
  if (Status status = check_readability(row.match_id, lookup); !status.is_ok()) {
    return {std::move(status)};
  }
  return {.body = describe_result(row, lookup.result)};
}

Result<EventPage> make_event_page(const ReadEventsRequest& request, const MatchLookup& lookup,
                                  std::vector<StoredEvent> events) {
  TICKWIRE_RETURN_IF_ERROR(check_readability(request.match_id, lookup));
  const StoredMatch& row = *lookup.match;
  const StoredResult& result = lookup.result;
  if (request.result_revision && *request.result_revision != row.result_revision) {
    return make_error(
        StatusCode::kFailedPrecondition,
        R"(result_revision ({}) is not that of match "{}" ({}); read the result again)",
        *request.result_revision, request.match_id, row.result_revision);
  }
  // An unresolved match can resume and replace its unsaved events. They are only for a backend that
  // gives the match up, and that names the revision, whose change would fail its next request.
  const EventSequence event_end =
      1 + (row.record.is_final() || request.result_revision ? result.event_count
                                                            : result.saved_event_count);
  for (const SequenceInterval& gap : result.missing_events) {
    if (gap.first <= request.first_sequence &&
        request.first_sequence < std::min(gap.end, event_end)) {
      return make_error(StatusCode::kUnavailable,
                        R"(no node has uploaded events {} to {} of match "{}")", gap.first,
                        gap.end - 1, request.match_id);
    }
  }
  EventPageBuilder builder(request.limit, EventPageBuilder::get_max_byte_count(request.limit));
  for (StoredEvent& event : events) {
    if (event.event.sequence >= event_end ||
        !builder.add_saved_event({std::move(event.event), event.audience})) {
      break;
    }
  }
  EventPage page = builder.take_page();
  page.result_revision = row.result_revision;
  page.may_lack_events = result.may_lack_events || !row.record.is_final();
  // A backend that names the revision has been told what that revision lacks.
  const bool has_last_page =
      request.result_revision || (row.record.is_final() && !may_gain_saved_events(result));
  page.is_last_page =
      has_last_page && request.first_sequence + page.events.size() > result.event_count;
  if (page.events.empty() && !has_last_page && row.record.is_final()) {
    return make_error(StatusCode::kUnavailable,
                      "any further events are only on {}; to continue without them, pass the "
                      "result_revision ({})",
                      fmt::join(result.missing_nodes, ", "), row.result_revision);
  }
  return page;
}

// An acknowledgement without a result_revision covers only what was read, so the store must know
// of a read whose result can still change.
void respond_to_read(ServiceContext& context, const MatchLookup& lookup, bool is_read_only,
                     unsigned read_parts, ControlResponse response,
                     const Callback<ControlResponse>& respond) {
  const StoredMatch& row = *lookup.match;
  // An unread part already blocks the acknowledgement, so it is safe to leave it set.
  const bool requires_record = (row.read_state & (kHasUnreadResult | kHasUnreadEvents)) == 0 &&
                               (lookup.result.may_lack_events || !row.record.is_final());
  if (!is_read_only && response.status.is_ok() &&
      (requires_record || (row.read_state & read_parts) != 0)) {
    context.store.submit(
        StoreRecordRead{row.match_id, row.record.incarnation, row.result_revision, read_parts},
        [response = std::move(response), respond,
         requires_record](const Result<std::monostate>& outcome) {
          respond(requires_record && !outcome.is_ok() ? ControlResponse{outcome.get_status()}
                                                      : response);
        });
  } else {
    respond(std::move(response));
  }
}

// True if `request` follows the last event of a result that has unread events. While a node is
// missing, it gets an error instead of the empty page, but counts as the read of the end too.
bool is_read_beyond_the_end(const ReadEventsRequest& request, const MatchLookup& lookup) {
  return check_readability(request.match_id, lookup).is_ok() && !request.result_revision &&
         (lookup.match->read_state & kHasUnreadEvents) != 0 &&
         request.first_sequence == lookup.result.event_count + 1;
}

void read_events(ServiceContext& context, const ReadEventsRequest& request, Incarnation incarnation,
                 bool is_internal_read, const Callback<ControlResponse>& respond) {
  context.store.submit(
      StoreReadEvents{request.match_id, incarnation, request.first_sequence, request.limit,
                      EventPageBuilder::get_max_byte_count(request.limit)},
      [&context, request, is_internal_read, respond](Result<StoredEvents> stored) {
        Result<EventPage> page =
            stored.is_ok() ? make_event_page(request, stored->lookup, std::move(stored->events))
                           : stored.get_status();
        if (!page.is_ok()) {
          if (stored.is_ok() && is_internal_read && !request.is_read_only &&
              is_read_beyond_the_end(request, stored->lookup)) {
            const StoredMatch& row = *stored->lookup.match;
            context.store.submit(
                StoreRecordRead{row.match_id, row.record.incarnation, row.result_revision,
                                kHasUnreadEvents},
                [respond, status = page.get_status()](const Result<std::monostate>& /*outcome*/) {
                  respond({status});
                });
          } else {
            respond({page.get_status()});
          }
          return;
        }
        bool has_last_event =
            request.first_sequence + page->events.size() > stored->lookup.result.event_count;
        // The backend may get only a part of this page. Only if it gets all of it does the reader
        // continue with the empty page that follows, so that one counts as the read of the end.
        if (is_internal_read && !request.is_read_only && !page->events.empty() &&
            (stored->lookup.match->read_state & kHasUnreadEvents) != 0) {
          has_last_event = page->is_last_page = false;
        }
        respond_to_read(context, stored->lookup, request.is_read_only,
                        has_last_event ? kHasUnreadEvents : 0, {.body = *std::move(page)}, respond);
      });
}

// Continues the deletion that an acknowledgement has started, one bounded request at a time.
void delete_obsolete_pages(ServiceContext& context, const StoreDeletePages& request) {
  context.store.submit(request, [&context, request](const Result<MatchLookup>& lookup) {
    if (lookup.is_ok() ? lookup->has_obsolete_pages
                       : lookup.get_status().get_code() == StatusCode::kUnavailable) {
      context.scheduler.run_after(lookup.is_ok() ? 0s : context.draw_delay(kDeletionRetryDelay),
                                  [&context, request] { delete_obsolete_pages(context, request); });
    }
  });
}

// A restore of the store can lose the acknowledgement, which only the result's holders can repeat.
// Calls `callback` once one of them knows of it, or none has answered in time.
void notify_holders(ServiceContext& context, const MatchLookup& lookup,
                    const std::function<void()>& callback) {
  const MatchConfig& record = lookup.match->record;
  const RecordAcknowledgementRequest request{record.incarnation, lookup.acknowledged_hash};
  std::vector<WorkerEndpoint> holders;
  for (const ReplicaEndpoint& member : get_members(record)) {
    if (const NodeRecord* const node = context.nodes->find_node(member.worker.node)) {
      holders.push_back(resolve_control_plane(context, *node));
    }
  }
  scatter_gather<Result<bool>>(
      holders,
      [&](const WorkerEndpoint& holder, const auto& respond) {
        context.rpc.call(holder, request, {kPeerCallTimeout}, respond);
      },
      [callback](const auto& /*replies*/) { callback(); },
      [](const Result<bool>& is_retained) { return is_retained.is_ok() && *is_retained; });
}

void acknowledge_result(ServiceContext& context, const StoreAcknowledge& request,
                        const Callback<ControlResponse>& respond) {
  context.store.submit(request, [&context, request, respond](const Result<MatchLookup>& lookup) {
    if (!lookup.is_ok() || !lookup->match) {
      respond(
          {lookup.is_ok() ? check_readability(request.match_id, *lookup) : lookup.get_status()});
      return;
    }
    if (lookup->has_obsolete_pages) {
      delete_obsolete_pages(context, {request.match_id, lookup->match->record.incarnation});
    }
    if (lookup->is_complete || lookup->acknowledged_hash) {
      notify_holders(context, *lookup, [respond] { respond({}); });
    } else {
      respond({});
    }
  });
}

}  // namespace

MatchSummary summarize_row(const StoredMatch& row) {
  MatchSummary summary = summarize_match(row.match_id, row.record);
  summary.phase = row.get_phase();
  summary.is_result_acknowledged = row.is_acknowledged;
  return summary;
}

MatchResult describe_result(const StoredMatch& row, const StoredResult& stored) {
  return {
      .phase = row.record.is_final() ? row.record.phase : MatchPhase::kUnresolved,
      .end_reason = row.record.end_reason,
      .result = row.record.is_final() || stored.saved_tick >= stored.last_tick ? stored.result : "",
      .last_tick = stored.last_tick,
      .saved_tick = stored.saved_tick,
      .missing_nodes = stored.missing_nodes,
      .may_lack_events = stored.may_lack_events || !row.record.is_final(),
      .missing_event_count =
          stored.missing_events.empty() ? 0 : stored.missing_events.back().end - 1,
      .incarnation = row.record.incarnation,
      .result_revision = row.result_revision,
      .lost_nodes = stored.lost_nodes};
}

bool is_result_request(const ControlRequest& request) {
  return std::holds_alternative<GetResultRequest>(request) ||
         std::holds_alternative<ReadEventsRequest>(request) ||
         std::holds_alternative<AcknowledgeResultRequest>(request);
}

void serve_result_request(ServiceContext& context, const ControlRequest& request,
                          const ResolvedMatch& match, const OperationPointer& operation,
                          const std::function<void()>& start_attempt) {
  const auto respond = std::bind_front(&Operation::respond_or_retry, operation, start_attempt);
  const std::string& match_id = get_match_id(request);
  if (!match.lookup || !match.lookup->match ||
      match.lookup->match->record.is_final() != match.record.is_final()) {
    respond(ControlResponse{
        make_error(StatusCode::kUnavailable, R"(the store {} the result of match "{}"{}{})",
                   match.lookup ? "has not yet received" : "has not answered a request for",
                   match_id, match.error.is_ok() ? "" : ": ", match.error.get_message())});
    return;
  }
  const StoredMatch& row = *match.lookup->match;
  const Duration time_since_end =
      std::max(context.io.get_wall_time() - row.record.end_time, operation->get_elapsed_time());
  if (!row.is_acknowledged && may_gain_saved_events(match.lookup->result) &&
      time_since_end < kUploadGracePeriod) {
    operation->schedule_retry("the replicas are still uploading the result to the store",
                              start_attempt);
  } else if (match.lookup->awaits_reconciliation &&
             !std::holds_alternative<AcknowledgeResultRequest>(request)) {
    operation->schedule_retry(
        "the store is in recovery mode, and the nodes of the match have not reconciled",
        start_attempt);
  } else if (const auto* const events = std::get_if<ReadEventsRequest>(&request)) {
    read_events(context, *events, row.record.incarnation, operation->is_internal_read(), respond);
  } else if (const auto* const acknowledgement = std::get_if<AcknowledgeResultRequest>(&request)) {
    acknowledge_result(context,
                       {match_id, row.record.incarnation, acknowledgement->result_revision,
                        !row.record.is_final()},
                       respond);
  } else {
    respond_to_read(context, *match.lookup, std::get<GetResultRequest>(request).is_read_only,
                    kHasUnreadResult, make_result_response(row, *match.lookup), respond);
  }
}

}  // namespace tickwire
