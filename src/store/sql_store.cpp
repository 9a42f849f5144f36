#include "store/sql_store.h"

#include <algorithm>
#include <set>

#include "common/error.h"
#include "match/event_log.h"
#include "store/completion_feed.h"
#include "store/id_transfer.h"
#include "store/locked_match.h"
#include "store/match_pruning.h"
#include "store/match_search.h"
#include "store/report_batch.h"
#include "store/server_change.h"
#include "store/store_recovery.h"

namespace tickwire {
namespace {

// A change becomes visible some time after its transaction has read the clock.
constexpr Duration kCursorOverlap = 2s;

Status validate_report(const MatchReport& report) {
  if (report.match_id.empty() || report.record.phase == MatchPhase::kUnresolved) {
    return {StatusCode::kInvalidArgument,
            "a report requires a match_id, and a record that is running, ended or aborted"};
  }
  for (const ResultCopy& copy : report.copies) {
    if (!copy.is_lost &&
        (copy.events.first == 0 || copy.events.first > copy.events.end ||
         std::max(copy.events.end - 1, copy.saved_event_count) > copy.event_count)) {
      return make_error(
          StatusCode::kInvalidArgument,
          R"(a copy of match "{}" has event_count {}, but saved_event_count {} and events [{}, {}))",
          report.match_id, copy.event_count, copy.saved_event_count, copy.events.first,
          copy.events.end);
    }
  }
  return {};
}

// Adds the size of the pages to `byte_count`.
Status validate_upload(const StoreUploadCopy& request, std::size_t& byte_count) {
  if (request.report.copies.size() != 1 || request.first_event == 0) {
    return {StatusCode::kInvalidArgument, "an upload requires one copy and a first_event above 0"};
  }
  EventLog events(request.first_event);
  for (const UploadPage& page : request.pages) {
    byte_count += page.events.size();
    if (byte_count > kMaxUploadBytes) {
      return make_error(StatusCode::kInvalidArgument, "the pages of an upload exceed {} bytes",
                        kMaxUploadBytes);
    }
    const EventSequence first = events.get_next_sequence();
    if (page.event_count == 0 || !events.load(page.events) ||
        events.get_next_sequence() != first + page.event_count ||
        events.get_next_sequence() > request.report.copies.front().events.end) {
      return make_error(StatusCode::kInvalidArgument,
                        R"(the page at event {} of match "{}" is not {} events of its copy)", first,
                        request.report.match_id, page.event_count);
    }
  }
  return validate_report(request.report);
}

class RequestHandler {
 public:
  using Response = Result<StoreResponse>;

  RequestHandler(SqlTransaction& transaction, const ClusterRow& cluster, bool is_full)
      : transaction_(transaction), cluster_(cluster), is_full_(is_full) {}

  // A heartbeat that was delayed past its run's deregistration does not undo it. One that was sent
  // later does, as after a reload of the right cluster keys. Nor does it replace a heartbeat that
  // has begun after its own transaction, because a lower heartbeat_time means a loss of commits. A
  // stored time in the future is from before the clock was set back.
  Response operator()(const StoreHeartbeat& request) {
    const bool has_lost_commits =
        has_lost_heartbeat(transaction_, cluster_, request.previous_heartbeat);
    transaction_.enqueue(
        R"(INSERT INTO tickwire_nodes AS stored VALUES ($1, $2, $3, $4, $5, $4, 0, 0)
           ON CONFLICT (node) DO UPDATE SET
             run_id = $2, record = $3, heartbeat_time = $4, expiry_time = $5, is_deregistered = 0,
             change_time = CASE WHEN stored.run_id = $2 AND stored.record = $3
                                 AND stored.expiry_time > $6 THEN stored.change_time ELSE $4 END
           WHERE (stored.run_id <> $2 OR stored.is_deregistered = 0 OR stored.change_time < $7)
             AND (stored.heartbeat_time <= $4 OR stored.heartbeat_time > tickwire_now()))",
        request.node, request.run_id, request.record, cluster_.now,
        cluster_.now + request.time_to_live, cluster_.now + kCursorOverlap,
        request.previous_heartbeat.time);
    if (has_lost_commits) {
      start_automatic_recovery(transaction_, cluster_, request.previous_heartbeat.time);
    }
    return {HeartbeatReceipt{cluster_.now, cluster_.is_recovering, cluster_.recovery_time}};
  }

  Response operator()(const StoreDeregisterNode& request) {
    transaction_.enqueue(R"(UPDATE tickwire_nodes SET is_deregistered = 1, change_time = $3
                            WHERE node = $1 AND run_id = $2)",
                         request.node, request.run_id, cluster_.now);
    return {std::monostate()};
  }

  Response operator()(const StoreListNodes& request) {
    StoredNodes list{.nodes = {}, .next_cursor = cluster_.now - kCursorOverlap};
    // A cursor from the future is from a server with another clock.
    const WallTime cursor = request.cursor > cluster_.now ? WallTime() : request.cursor;
    for (auto& [node, record, heartbeat_time, expiry_time, is_deregistered] :
         transaction_.execute<std::string, Bytes, WallTime, WallTime, bool>(
             R"(SELECT node, record, heartbeat_time, expiry_time, is_deregistered
                FROM tickwire_nodes
                WHERE heartbeat_time > $3 AND (change_time >= $1 OR expiry_time BETWEEN $1 AND $2)
                ORDER BY node)",
             cursor, cluster_.now, cluster_.now - kNodeRetention)) {
      const RegistrationState state =
          expiry_time > cluster_.now ? RegistrationState::kLive : RegistrationState::kExpired;
      list.nodes.push_back({std::move(node), std::move(record),
                            is_deregistered ? RegistrationState::kDeregistered : state,
                            std::max<Duration>(cluster_.now - heartbeat_time, {})});
    }
    return {std::move(list)};
  }

  Response operator()(const StoreRegisterMatch& request) {
    const MatchReport report{request.match_id, request.revision, request.record,
                             MatchActivity::kLive};
    TICKWIRE_RETURN_IF_ERROR(validate_report(report));
    LockedMatch match(transaction_, cluster_, request.match_id, std::nullopt);
    if (!match.has_row()) {
      if (match.is_recovering()) {
        return make_error(StatusCode::kUnavailable,
                          R"(the store is in recovery mode, so the id "{}" may be taken)",
                          request.match_id);
      }
      if (cluster_.is_unverified) {
        return make_error(StatusCode::kUnavailable,
                          R"(the store's server has just started, so the id "{}" may be taken)",
                          request.match_id);
      }
      match.apply_report(report);
    }
    return {match.get_match()};
  }

  Response operator()(const StoreReportMatches& request) {
    const std::vector<MatchReport>& reports = request.reports;
    if (reports.size() > kMaxReportsPerRequest) {
      return make_error(StatusCode::kInvalidArgument, "{} reports exceed the limit of {}",
                        reports.size(), kMaxReportsPerRequest);
    }
    for (const MatchReport& report : reports) {
      TICKWIRE_RETURN_IF_ERROR(validate_report(report));
    }
    std::vector<MatchReceipt> receipts = apply_reports(transaction_, cluster_, request);
    for (std::size_t index = 0; index < reports.size() && !cluster_.is_recovering; ++index) {
      if (reports[index].had_row && receipts[index].is_new_row) {
        start_automatic_recovery(transaction_, cluster_);
      }
    }
    for (MatchReceipt& receipt : receipts) {
      receipt.recovery_time = cluster_.is_recovering ? cluster_.recovery_time : WallTime();
    }
    return {std::move(receipts)};
  }

  Response operator()(const StoreUploadCopy& request) {
    std::size_t byte_count = 0;
    TICKWIRE_RETURN_IF_ERROR(validate_upload(request, byte_count));
    return {apply_uploads(transaction_, cluster_, {&request, 1}).front()};
  }

  Response operator()(const StoreUploadCopies& request) {
    if (request.uploads.size() > kMaxReportsPerRequest) {
      return make_error(StatusCode::kInvalidArgument, "{} uploads exceed the limit of {}",
                        request.uploads.size(), kMaxReportsPerRequest);
    }
    std::size_t byte_count = 0;
    for (const StoreUploadCopy& upload : request.uploads) {
      TICKWIRE_RETURN_IF_ERROR(validate_upload(upload, byte_count));
    }
    return {apply_uploads(transaction_, cluster_, request.uploads)};
  }

  Response operator()(const StoreFinishReconciliation& request) {
    return {finish_reconciliation(transaction_, cluster_, request)};
  }

  Response operator()(const StoreGetMatch& request) {
    const ReconciliationCheck check(transaction_, cluster_, request.heartbeat);
    MatchLookup lookup =
        LockedMatch(transaction_, cluster_, request.match_id, request.incarnation).get_lookup();
    StoredMatch* const match = lookup.match ? &*lookup.match : nullptr;
    lookup.awaits_reconciliation = match != nullptr && check.awaits_reconciliation(*match);
    const bool may_be_outdated =
        match == nullptr || match->is_unresolved ||
        (match->record.is_final() && match->record.end_time + kMinPruneAge < cluster_.now);
    if (!cluster_.is_recovering && may_be_outdated &&
        may_lack_rows(transaction_, cluster_, request.heartbeat)) {
      lookup.is_recovering = true;
      if (match != nullptr) {
        match->is_unresolved = false;
      }
    }
    return {std::move(lookup)};
  }

  Response operator()(const StoreReadEvents& request) {
    LockedMatch match(transaction_, cluster_, request.match_id, request.incarnation);
    return {StoredEvents{match.get_lookup(), match.read_events(request)}};
  }

  Response operator()(const StoreListMatches& request) {
    // As in a lookup, no match counts as unresolved in recovery mode.
    if (cluster_.is_recovering && request.filter.phase == MatchPhase::kUnresolved) {
      return Status(StatusCode::kUnavailable,
                    "the store is in recovery mode, so it may lack the outcomes of matches");
    }
    StoredMatches page = search_matches(transaction_, request);
    page.is_recovering = may_lack_rows(transaction_, cluster_, request.heartbeat);
    for (StoredMatch& match : page.matches) {
      match.is_unresolved &= !cluster_.is_recovering;
    }
    return {std::move(page)};
  }

  Response operator()(const StoreReadCompletions& request) {
    const ReconciliationCheck check(transaction_, cluster_, request.heartbeat);
    StoredCompletions page = is_full_
                                 ? read_completions_of_full_store(transaction_, cluster_, request)
                                 : read_completions(transaction_, cluster_, request);
    for (const StoredCompletion& entry : page.entries) {
      if (check.awaits_reconciliation(entry.match)) {
        return make_error(StatusCode::kUnavailable,
                          R"(the store is in recovery mode, and the nodes of match "{}" have not )"
                          "reconciled",
                          entry.match.match_id);
      }
    }
    return {std::move(page)};
  }

  Response operator()(const StoreGetFeedHead& request) {
    return {read_feed_head(transaction_, cluster_, request)};
  }

  Response operator()(const StoreExchangeEventTypes& request) {
    const Bytes build(to_byte_span(request.build).begin(), to_byte_span(request.build).end());
    if (!request.event_types.empty()) {
      transaction_.enqueue(R"(INSERT INTO tickwire_builds AS stored VALUES ($1, $2)
                              ON CONFLICT (build) DO UPDATE SET event_types = $2
                              WHERE stored.event_types <> $2)",
                           build, request.event_types);
    }
    const auto rows = transaction_.execute<Bytes>(
        "SELECT event_types FROM tickwire_builds WHERE build = $1", build);
    return {rows.empty() ? Bytes() : std::get<0>(rows.front())};
  }

  Response operator()(const StoreListStaleMatches& request) {
    const std::size_t limit = std::clamp<std::size_t>(request.limit, 1, kMaxListedMatches);
    const WallTime max_live_time = cluster_.now - request.min_age;
    // The subquery selects whole ids.
    const auto keys = transaction_.execute<std::string, std::size_t>(
        R"(SELECT match_id, ordinal FROM tickwire_unfinished_matches
           WHERE match_id > $1 AND live_time <= $2 AND match_id <= (SELECT max(match_id) FROM (
             SELECT DISTINCT match_id FROM tickwire_unfinished_matches
             WHERE match_id > $1 AND live_time <= $2 ORDER BY match_id LIMIT $3) AS ids)
           ORDER BY match_id, ordinal)",
        request.after_match_id, max_live_time, limit + 1);
    std::set<std::string> match_ids;
    for (const auto& [match_id, ordinal] : keys) {
      match_ids.insert(match_id);
    }
    StoredMatches page{.matches = {}, .has_more = match_ids.size() > limit};
    if (page.has_more) {
      match_ids.erase(std::prev(match_ids.end()));
    }
    std::map<RowKey, MatchRow> rows = select_rows_of_ids(transaction_, match_ids);
    for (const auto& [match_id, ordinal] : keys) {
      if (auto row = rows.extract({match_id, ordinal}); row && !row.mapped().has_final_record()) {
        page.matches.push_back(std::move(row.mapped().match));
      }
    }
    return {std::move(page)};
  }

  Response operator()(const StoreRecordRead& request) {
    LockedMatch(transaction_, cluster_, request.match_id, request.incarnation).record_read(request);
    return {std::monostate()};
  }

  Response operator()(const StoreAcknowledge& request) {
    LockedMatch match(transaction_, cluster_, request.match_id, request.incarnation);
    TICKWIRE_RETURN_IF_ERROR(match.acknowledge_result(request));
    return {match.get_lookup()};
  }

  Response operator()(const StoreDeletePages& request) {
    LockedMatch match(transaction_, cluster_, request.match_id, request.incarnation);
    match.delete_obsolete_pages();
    return {match.get_lookup()};
  }

  Response operator()(const StorePrune& request) {
    if (cluster_.is_recovering) {
      return Status(StatusCode::kUnavailable,
                    "the store is in recovery mode, and a higher prune watermark could refuse "
                    "results that the nodes have yet to upload; prune after the recovery");
    }
    if (cluster_.is_unverified) {
      return Status(StatusCode::kUnavailable,
                    "the store's server has just started, and may lack results that the nodes "
                    "have yet to upload; prune in a few seconds");
    }
    const WallTime watermark = cluster_.now - request.min_age;
    const std::size_t limit = std::clamp<std::size_t>(request.limit, 1, kMaxListedMatches);
    PruneProgress progress = prune_matches(transaction_, watermark, limit);
    progress.has_more |= prune_feed_heads(transaction_, watermark, limit);
    transaction_.enqueue("DELETE FROM tickwire_nodes WHERE heartbeat_time <= $1",
                         cluster_.now - kNodeRetention);
    return {progress};
  }

  Response operator()(const StoreDeleteReservation& request) {
    delete_reservation(transaction_, request);
    return {std::monostate()};
  }

  Response operator()(const StoreGetState& /*request*/) {
    return {read_store_state(transaction_, cluster_)};
  }

  Response operator()(const StoreSetRecoveryMode& request) {
    return {set_recovery_mode(transaction_, cluster_, request)};
  }

 private:
  SqlTransaction& transaction_;
  ClusterRow cluster_;
  bool is_full_;  // An earlier attempt has failed for lack of space.
};

// Returns nullopt, without any effect, if the server requires `record_server_change`.
std::optional<Result<StoreResponse>> execute_transaction(SqlConnection& connection,
                                                         StoreIdentity& identity,
                                                         const StoreRequest& request,
                                                         bool is_full) {
  SqlTransaction transaction(connection);
  ServerState server;
  enqueue_server_query(transaction, server);
  ClusterRow cluster = read_cluster_row(transaction, identity);
  if (!transaction.get_status().is_ok()) {
    connection.reject_server(transaction.get_status());
    return transaction.get_status();
  }
  identity.store_id = cluster.store_id;
  if (server.has_changed) {
    return std::nullopt;
  }
  cluster.is_unverified = server.record && server.record->is_unverified(cluster.now);
  Result<StoreResponse> response =
      std::visit(RequestHandler(transaction, cluster, is_full), request);
  // kFailedPrecondition describes a row, so it needs a confirmation too.
  if (!std::holds_alternative<StoreGetFeedHead>(request) &&
      (response.is_ok() || response.get_status().get_code() == StatusCode::kFailedPrecondition)) {
    TICKWIRE_RETURN_IF_ERROR(transaction.commit());
  }
  TICKWIRE_RETURN_IF_ERROR(transaction.get_status());
  return response;
}

Result<StoreResponse> execute_on_recorded_server(SqlConnection& connection, StoreIdentity& identity,
                                                 const StoreRequest& request, bool is_full) {
  auto response = execute_transaction(connection, identity, request, is_full);
  if (!response) {
    TICKWIRE_RETURN_IF_ERROR(record_server_change(connection, identity));
    response = execute_transaction(connection, identity, request, is_full);
  }
  return std::move(response).value_or(
      Status(StatusCode::kUnavailable, "the store's server has changed during the request"));
}

}  // namespace

Result<StoreResponse> execute_sql_request(SqlConnection& connection, StoreIdentity& identity,
                                          const StoreRequest& request) {
  Result<StoreResponse> response =
      execute_on_recorded_server(connection, identity, request, /*is_full=*/false);
  const auto* const read = std::get_if<StoreReadCompletions>(&request);
  if (!response.is_ok() && connection.is_full() && read != nullptr &&
      !read->includes_acknowledged) {
    return execute_on_recorded_server(connection, identity, request, /*is_full=*/true);
  }
  return response;
}

}  // namespace tickwire
