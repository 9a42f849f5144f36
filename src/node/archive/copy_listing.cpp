#include "node/archive/copy_listing.h"

#include <algorithm>

#include "node/archive/archive_calls.h"
#include "node/archive/record_expiry.h"
#include "replication/record_recovery.h"

namespace tickwire {
namespace {

using Kind = ListingOutcome::Kind;

constexpr Duration kRetryDelay = 500ms;
constexpr Duration kReadRetryDelay = 3s;
// The match of an unfinished copy may still be running on other nodes, and restoring its record
// from the copy would abort it. This delay lets its primary restore the record first.
constexpr Duration kUnfinishedRestorationDelay = 5s;

ListingOutcome make_obsolete_outcome(std::string_view proof) {
  return {.kind = Kind::kObsolete, .proof = proof};
}

void add_listing(MatchConfig& config, const ArchiveCopy& added) {
  std::vector<ArchiveCopy>& copies = config.archive_copies;
  std::erase_if(copies,
                [&](const ArchiveCopy& copy) { return copy.worker.node == added.worker.node; });
  if (copies.size() >= kMaxArchiveCopyCount) {
    copies.erase(std::ranges::min_element(copies, {}, &ArchiveCopy::position));
  }
  copies.push_back(added);
}

// The standbys that the first write has listed need not read the record.
void announce_record(WorkerContext& context, const std::string& match_id,
                     const StoredConfig& record) {
  for (const ArchiveCopy& copy : record.config.archive_copies) {
    if (copy.worker != context.options.endpoint) {
      context.rpc.call(copy.worker, CheckCopyRequest{match_id, record}, {kCopyProbeTimeout},
                       [](const Result<std::monostate>&) {});
    }
  }
}

void write_record(WorkerContext& context, const std::string& match_id, const StoredConfig& current,
                  const MatchConfig& config, const Callback<ListingOutcome>& callback) {
  context.store.submit(
      {.kind = StoreRequest::Kind::kCompareAndSwap,
       .key = get_match_key(match_id),
       .value = format_match_config(config),
       .expected_revision = current.revision,
       .priority = StorePriority::kMaintenance},
      [&context, match_id, callback, is_first = current.config.archive_copies.empty()](
          const StoreResponse& response, TimePoint) {
        const Result<StoredConfig> record = parse_stored_config(match_id, response);
        if (!record.is_ok()) {
          callback({.retry_delay = kRetryDelay});
          return;
        }
        if (is_first) {
          announce_record(context, match_id, *record);
        }
        callback({Kind::kWritten, *record});
      });
}

// The last primary, if it is the first to list itself, also lists its standbys' copies.
void add_copies(WorkerContext& context, const ArchiveSummary& summary, const StoredConfig& record,
                const Callback<ListingOutcome>& callback) {
  const WorkerEndpoint& self = context.options.endpoint;
  const auto config = std::make_shared<MatchConfig>(record.config);
  const bool lists_standbys = config->archive_copies.empty() && config->primary.worker == self;
  add_listing(*config, {self, summary.position});
  // A log that was read from disk may be from an older backup of that disk, but this one was not.
  if (config->phase == MatchPhase::kAborted && !replication::is_of_lost_record(*config) &&
      config->primary == ReplicaEndpoint{summary.replica_id, self}) {
    config->complete_position = summary.position;
  }
  // A restored record may come from an incomplete copy, or from the copy of a former primary. If
  // this copy has a later log position, it corrects the record's phase, term and tick.
  if (config->end_reason == kRestoredEndReason &&
      std::pair(summary.position, summary.is_over) >
          std::pair(LogPosition{config->term, config->min_tick}, false)) {
    config->phase = summary.is_over ? MatchPhase::kEnded : MatchPhase::kAborted;
    config->term = summary.position.term;
    config->min_tick = summary.position.tick;
  }
  const auto write = [=, &context, match_id = summary.match_id] {
    write_record(context, match_id, record, *config, callback);
  };
  if (!lists_standbys || config->standbys.empty()) {
    write();
    return;
  }
  const auto pending_call_count = std::make_shared<std::size_t>(config->standbys.size());
  for (const ReplicaEndpoint& standby : config->standbys) {
    context.rpc.call(standby.worker, DescribeCopyRequest{summary.match_id}, {kCopyProbeTimeout},
                     [=, worker = standby.worker](const Result<CopyState>& state) {
                       if (state.is_ok() && state->position) {
                         add_listing(*config, {worker, *state->position});
                       }
                       if (--*pending_call_count == 0) {
                         write();
                       }
                     });
  }
}

// The store of a standalone node does not outlive its process, and an etcd cluster may be restored
// from a backup. Without a record, nobody could read or acknowledge the copy.
void restore_record(WorkerContext& context, const ArchiveSummary& summary,
                    const Callback<ListingOutcome>& callback) {
  if (!context.options.is_standalone) {
    context.io.report_event(
        {NodeEventKind::kRecordLost, context.get_now(), summary.match_id, summary.position.term,
         summary.position.tick,
         "the match has no record in etcd; restoring it from the archive file"});
  }
  write_record(context, summary.match_id, {},
               {.build = summary.build,
                .term = std::max<Term>(summary.position.term, 1),
                .primary = {summary.replica_id, context.options.endpoint},
                .min_tick = summary.position.tick,
                .phase = summary.is_over ? MatchPhase::kEnded : MatchPhase::kAborted,
                .end_reason = kRestoredEndReason,
                .end_time = context.io.get_wall_time()},
               callback);
}

void handle_missing_record(WorkerContext& context, const ArchiveSummary& summary, CopyOrigin origin,
                           const Callback<ListingOutcome>& callback) {
  const bool is_own_store = origin == CopyOrigin::kThisStore;
  if (is_own_store && !may_have_expired(context, summary)) {
    if (summary.is_over || context.options.is_standalone) {
      restore_record(context, summary, callback);
    } else {
      context.scheduler.run_after(kUnfinishedRestorationDelay,
                                  [=, &context] { restore_record(context, summary, callback); });
    }
    return;
  }
  find_deletion_evidence(context, summary, [=, &context](const Result<DeletionEvidence>& evidence) {
    if (!evidence.is_ok()) {
      callback({.retry_delay = kReadRetryDelay});
    } else if (*evidence == DeletionEvidence::kByReplicaId ||
               (*evidence == DeletionEvidence::kByTime && is_own_store)) {
      callback(make_obsolete_outcome("the result was acknowledged, and its record has expired"));
    } else if (*evidence == DeletionEvidence::kByTime || origin == CopyOrigin::kOtherCluster) {
      // This store ran concurrently with the copy's store, so it is no replacement for it.
      callback({Kind::kForeign});
    } else {
      restore_record(context, summary, callback);
    }
  });
}

// The record may come from a backup, and the standby that it lists may still be fetching older
// events. So the copy is obsolete only once `primary` confirms that it has a durable standby.
void confirm_continuation(WorkerContext& context, const ReplicaEndpoint& primary,
                          EventSequence first_event, const Callback<ListingOutcome>& callback) {
  context.rpc.call(primary.worker,
                   AreEventsDurableRequest{primary.id, context.options.endpoint, first_event},
                   {kCopyProbeTimeout}, [callback](const Result<bool>& is_confirmed) {
                     callback(is_confirmed.is_ok() && *is_confirmed
                                  ? make_obsolete_outcome("the match continues on other replicas")
                                  : ListingOutcome{.retry_delay = kReadRetryDelay});
                   });
}

// A copy without a tick is of a creation that has failed, unless the match has a claim.
void handle_missing_record_without_tick(WorkerContext& context, const ArchiveSummary& summary,
                                        CopyOrigin origin,
                                        const Callback<ListingOutcome>& callback) {
  context.store.submit(
      {.key = get_claim_key(summary.match_id), .priority = StorePriority::kBackground},
      [=, &context](const StoreResponse& claim, TimePoint) {
        if (!claim.is_answered) {
          callback({.retry_delay = kReadRetryDelay});
        } else if (claim.entries.empty()) {
          callback(make_obsolete_outcome("the match has no record, and the copy has no tick"));
        } else {
          handle_missing_record(context, summary, origin, callback);
        }
      });
}

// Another cluster may have a match with the same id.
bool is_record_of_copy(const MatchConfig& config, const ArchiveSummary& summary,
                       CopyOrigin origin) {
  return origin == CopyOrigin::kThisStore || config.has_member(summary.replica_id) ||
         (origin == CopyOrigin::kOtherStore && config.end_reason == kRestoredEndReason);
}

void compare_with_record(WorkerContext& context, const ArchiveSummary& summary, CopyOrigin origin,
                         const StoredConfig& record, const Callback<ListingOutcome>& callback) {
  const MatchConfig& config = record.config;
  const bool is_running = config.phase == MatchPhase::kRunning;
  if (!is_record_of_copy(config, summary, origin)) {
    callback({Kind::kForeign});
  } else if (is_running &&
             (config.has_member(summary.replica_id) || summary.position.term > config.term)) {
    // The node has restarted, or the record is from a backup that is older than the copy. The match
    // is about to fail over or to be aborted.
    callback({.retry_delay = kRetryDelay});
  } else if (is_running) {
    confirm_continuation(context, config.primary, summary.first_event, callback);
  } else if (config.is_result_acknowledged) {
    callback(make_obsolete_outcome("the backend has acknowledged the result"));
  } else if (is_of_earlier_match(context, summary, config)) {
    callback(make_obsolete_outcome("the record has expired, and a later match has its id"));
  } else if (std::ranges::count(config.archive_copies,
                                ArchiveCopy{context.options.endpoint, summary.position}) > 0) {
    callback({Kind::kListed, record});
  } else {
    add_copies(context, summary, record, callback);
  }
}

}  // namespace

void list_copy(WorkerContext& context, const ArchiveSummary& summary, CopyOrigin origin,
               const std::optional<StoredConfig>& known_record,
               const Callback<ListingOutcome>& callback) {
  if (known_record) {
    compare_with_record(context, summary, origin, *known_record, callback);
    return;
  }
  context.store.submit(
      {.key = get_match_key(summary.match_id), .priority = StorePriority::kBackground},
      [=, &context](const StoreResponse& response, TimePoint) {
        const Result<StoredConfig> record = parse_stored_config(summary.match_id, response);
        if (record.is_ok()) {
          compare_with_record(context, summary, origin, *record, callback);
        } else if (record.get_status().get_code() != StatusCode::kNotFound) {
          callback({.retry_delay = kReadRetryDelay});
        } else if (summary.position.tick == 0 && origin != CopyOrigin::kOtherCluster) {
          handle_missing_record_without_tick(context, summary, origin, callback);
        } else {
          handle_missing_record(context, summary, origin, callback);
        }
      });
}

void unlist_copies(WorkerContext& context, const std::string& match_id, const StoredConfig& record,
                   const std::vector<std::string>& nodes,
                   const Callback<ListingOutcome>& callback) {
  MatchConfig config = record.config;
  std::erase_if(config.archive_copies, [&](const ArchiveCopy& listed) {
    return std::ranges::count(nodes, listed.worker.node) > 0;
  });
  write_record(context, match_id, record, config, callback);
}

}  // namespace tickwire
