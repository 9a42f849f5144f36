#include "node/archive/copy_listing.h"

#include <algorithm>

#include "node/archive/acknowledgement_recovery.h"
#include "node/archive/archive_calls.h"
#include "node/archive/former_member.h"
#include "node/archive/moved_match.h"
#include "node/archive/record_expiry.h"
#include "node/archive/record_update.h"
#include "node/archive/served_range.h"
#include "node/archive/store_continuity.h"
#include "node/control/replica_probe.h"
#include "replication/record_recovery.h"

namespace tickwire {
namespace {

using Kind = ListingOutcome::Kind;

constexpr Duration kRetryDelay = 500ms;
constexpr Duration kReadRetryDelay = 3s;
constexpr Duration kMaxIdentificationRetryDelay = 30s;
// A new cluster can create a match this long before it has recorded its first period.
constexpr Duration kMaxContinuityStartDelay = 500ms;

enum class Relation : std::uint8_t {
  kSameMatch,
  kOtherMatch,
  kUnknown,  // Only for a record without an incarnation.
};

// Returns whether `config` is the record of the match of `summary`, which has the same id.
Relation relate_to_record(const ArchiveSummary& summary, const MatchConfig& config) {
  const Incarnation incarnation = summary.identity.incarnation;
  if (config.has_member(summary.replica_id) ||
      (incarnation != 0 && incarnation == config.incarnation)) {
    return Relation::kSameMatch;
  }
  // A node of an earlier release drops the incarnation only from a finished record.
  const bool lacks_incarnation = incarnation != 0 && config.phase == MatchPhase::kRunning;
  return config.incarnation != 0 || lacks_incarnation || config.build != summary.build
             ? Relation::kOtherMatch
             : Relation::kUnknown;
}

// True if the copy was created so long before the match of `config` that its own record may have
// expired in between.
bool seems_older_than_record(const WorkerContext& context, const ArchiveSummary& summary,
                             const MatchConfig& config) {
  return config.phase != MatchPhase::kRunning && config.end_reason != kRestoredEndReason &&
         summary.creation_time != WallTime() &&
         summary.creation_time + context.options.record_retention / 2 <
             config.end_time - get_tick_offset(config.min_tick, kMinTickRate);
}

// Requires an incarnation in `config`, because a read without one accepts the copy of any match.
bool is_of_earlier_match(const MatchConfig& config, const ArchiveSummary& summary) {
  return config.incarnation != 0 && config.phase != MatchPhase::kRunning &&
         config.end_time < summary.creation_time;
}

ListingOutcome judge_acknowledgement(const CopyRange& acknowledged_range,
                                     const ArchiveSummary& summary, std::string_view proof) {
  if (acknowledged_range.contains(summary.get_range())) {
    return {.kind = Kind::kObsolete, .reason = proof};
  }
  return {.kind = Kind::kOrphaned,
          .reason =
              "the result was acknowledged, but this copy may hold events that the backend could "
              "not read"};
}

// The standbys that the first write has listed need not read the record.
void announce_record(WorkerContext& context, const std::string& match_id,
                     const StoredConfig& record) {
  for (const ArchiveCopy& copy : record.config.archive_copies) {
    if (copy.worker != context.options.endpoint) {
      send_record(context.rpc, copy.worker, match_id, record);
    }
  }
}

// A write that creates the record also writes the claim, and requires that `evidence` is current.
void write_record(WorkerContext& context, const std::string& match_id, const StoredConfig& current,
                  const MatchConfig& config, const Callback<ListingOutcome>& callback,
                  const ExpiryEvidence& evidence = {}) {
  StoreRequest request{.kind = StoreRequest::Kind::kCompareAndSwap,
                       .key = get_match_key(match_id),
                       .value = format_match_config(preserve_implied_range(current.config, config)),
                       .expected_revision = current.revision,
                       .priority = StorePriority::kMaintenance,
                       .expected_value = current.get_expected_value()};
  if (current.revision == 0) {
    request.guards = {{get_claim_key(match_id), evidence.claim_revision}, evidence.ledger_bucket};
    request.companion = {get_claim_key(match_id), format_claim(config)};
  }
  context.store.submit(std::move(request), [&context, match_id, callback,
                                            is_first = current.config.archive_copies.empty()](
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

// One comparison of a copy with the store.
class Listing : public std::enable_shared_from_this<Listing> {
 public:
  Listing(WorkerContext& context, HeldCopy copy, bool may_restore_unfinished,
          Callback<ListingOutcome> callback)
      : context_(context),
        copy_(std::move(copy)),
        may_restore_unfinished_(may_restore_unfinished),
        callback_(std::move(callback)) {
    // A standalone match has only one history.
    if (context_.options.is_standalone && summary_.is_over) {
      summary_.saved_tick = summary_.position.tick;
    }
  }

  void read_record() {
    // A result is incomplete until its new copies are listed, so that must not wait behind a
    // background request that a partition has lost.
    const bool is_new = copy_.is_of_this_run && !copy_.was_listed;
    context_.store.submit(
        {.key = get_match_key(summary_.match_id),
         .priority = is_new ? StorePriority::kMaintenance : StorePriority::kBackground},
        [this, self = shared_from_this()](const StoreResponse& response, TimePoint) {
          const Result<StoredConfig> record = parse_stored_config(summary_.match_id, response);
          if (record.is_ok()) {
            compare_with_record(*record);
          } else if (record.get_status().get_code() == StatusCode::kNotFound) {
            read_evidence(&Listing::handle_missing_record);
          } else {
            retry_after(kReadRetryDelay);
          }
        });
  }

  void compare_with_record(const StoredConfig& record) {
    record_ = record;
    const MatchConfig& config = record_.config;
    relation_ = relate_to_record(summary_, config);
    // Another cluster may have a match with the same id.
    const bool may_be_of_store =
        copy_.origin == CopyOrigin::kThisStore ||
        (copy_.origin == CopyOrigin::kOtherStore && config.end_reason == kRestoredEndReason);
    const bool needs_identification =
        !may_be_of_store || seems_older_than_record(context_, summary_, config);
    provides_creation_time_ = needs_identification && relation_ == Relation::kSameMatch &&
                              summary_.identity.incarnation == 0 &&
                              summary_.creation_time != WallTime();
    const bool has_own_keys = copy_.origin != CopyOrigin::kOtherCluster;
    if (relation_ == Relation::kUnknown && needs_identification &&
        !(has_own_keys && has_recorded_creation_time(config, summary_))) {
      relation_ = Relation::kOtherMatch;
      if (has_own_keys) {
        replaced_member_ =
            find_replaced_member(record_.config, summary_, context_.options.endpoint);
        awaits_creation_time_ = is_awaiting_creation_time(config, summary_);
      }
    }
    if (relation_ == Relation::kSameMatch ||
        (relation_ == Relation::kUnknown && copy_.was_listed)) {
      follow_record();
    } else {
      read_evidence(&Listing::handle_unproven_record);
    }
  }

 private:
  void retry_after(Duration delay) { callback_({.retry_delay = delay}); }
  void orphan_copy(std::string_view reason) {
    callback_({.kind = Kind::kOrphaned, .reason = reason});
  }

  // The events of tick 0 are saved only once two disks have tick 1.
  void discard_unstarted_copy() {
    callback_(
        {.kind = Kind::kObsolete, .reason = "the match has no record, and the copy has no tick"});
  }

  // Calls `next` unless the ledger proves the match's acknowledgement.
  void read_evidence(void (Listing::*next)()) {
    read_expiry_evidence(
        context_, summary_,
        [this, next, self = shared_from_this()](const Result<ExpiryEvidence>& evidence) {
          if (!evidence.is_ok()) {
            retry_after(kReadRetryDelay);
          } else if (evidence->acknowledged_range) {
            callback_(
                judge_acknowledgement(*evidence->acknowledged_range, summary_,
                                      "the result was acknowledged, and its record has expired"));
          } else {
            evidence_ = *evidence;
            (this->*next)();
          }
        });
  }

  void handle_unproven_record() {
    if (relation_ == Relation::kUnknown && !evidence_.has_expired_id) {
      follow_record();
    } else if (replaced_member_ != nullptr && !evidence_.has_expired_id) {
      replace_member();
    } else if (copy_.origin == CopyOrigin::kThisStore && is_expired(context_, record_.config)) {
      // A backup can bring back the record of an earlier match, which gives way to the copy's.
      delete_expired_records(context_, {{summary_.match_id, record_}});
      retry_after(kRetryDelay);
    } else if (!may_restore_unfinished_ && is_of_earlier_match(record_.config, summary_)) {
      // Such a record expires once a node has repeated the acknowledgement that the backup lacks.
      callback_({.kind = Kind::kReserved, .retry_delay = kRetryDelay, .is_record_missing = true});
    } else if (copy_.origin == CopyOrigin::kThisStore && summary_.position.tick == 0) {
      discard_unstarted_copy();
    } else if (awaits_creation_time_ && !evidence_.has_expired_id) {
      wait_for_creation_time();
    } else if (copy_.origin == CopyOrigin::kThisStore) {
      orphan_copy("another match has taken this match's id");
    } else {
      callback_({Kind::kForeign});
    }
  }

  // The wait can last until the acknowledgement, so the reads of the record become less frequent.
  void wait_for_creation_time() {
    const MatchConfig& config = record_.config;
    const Duration delay =
        config.phase == MatchPhase::kRunning
            ? kRetryDelay
            : std::clamp<Duration>(
                  std::chrono::abs(context_.io.get_wall_time() - config.end_time) / 4, kRetryDelay,
                  kMaxIdentificationRetryDelay);
    if (delay == kMaxIdentificationRetryDelay) {
      context_.io.report_event(
          {.kind = NodeEventKind::kArchiveError,
           .time = context_.get_now(),
           .match_id = summary_.match_id,
           .detail = "the archive file has no incarnation, and the match record does not name its "
                     "replica, so it is kept but not served; read it with `match export`"});
    }
    callback_({.kind = Kind::kReserved, .retry_delay = delay});
  }

  // Once the record names the copy's replica, it identifies the copy on every node and in every
  // run. The member keeps its former worker, so the copy does not count as the last primary's.
  void replace_member() {
    if (record_.config.phase == MatchPhase::kRunning) {
      callback_({.kind = Kind::kReserved, .retry_delay = kRetryDelay});
      return;
    }
    replaced_member_->id = summary_.replica_id;
    provides_creation_time_ = summary_.creation_time != WallTime();
    add_copies();
  }

  void follow_record() {
    const MatchConfig& config = record_.config;
    if (config.is_result_acknowledged) {
      handle_acknowledgement();
    } else if (config.phase != MatchPhase::kRunning) {
      add_copies();
    } else if (summary_.position.term > config.term && relation_ == Relation::kSameMatch) {
      finish_outdated_record();
    } else if (summary_.has_saved_end() && relation_ == Relation::kSameMatch) {
      end_match_without_replicas(get_members(config));
    } else if (copy_.is_of_this_run && config.has_member(summary_.replica_id)) {
      abort_match_without_replicas(get_members(config), /*has_silent_member=*/false);
    } else if (config.has_member(summary_.replica_id) || summary_.position.term > config.term) {
      // The node has restarted, or the record is from a backup that is older than the copy. The
      // match is about to fail over or to be aborted.
      callback_({.kind = Kind::kReserved, .retry_delay = kRetryDelay});
    } else {
      confirm_continuation();
    }
  }

  void handle_acknowledgement() {
    const MatchConfig& config = record_.config;
    if (relation_ != Relation::kSameMatch && !copy_.was_listed) {
      orphan_copy("a match with this id was acknowledged, but its record has no incarnation");
      return;
    }
    log_acknowledgement(context_, summary_.match_id, record_);
    const bool is_range_implied = !config.acknowledged_range && copy_.was_listed;
    callback_(judge_acknowledgement(
        is_range_implied ? summary_.get_range() : get_acknowledged_range(config), summary_,
        "the backend has acknowledged the result"));
  }

  // The record is from a backup, and its primary has finished or been replaced. A replaced primary
  // may still be running, and could continue the match until the record changes.
  void finish_outdated_record() {
    MatchConfig config = record_.config;
    config.phase = MatchPhase::kAborted;
    config.end_reason = replication::kLostRecordEndReason;
    if (summary_.has_saved_end()) {
      set_saved_end(config, summary_.position);
      // A member of an ended match takes its whole log for saved.
      config.primary = {summary_.replica_id, context_.options.endpoint};
      config.standbys.clear();
    }
    write_finished_record(std::move(config));
  }

  // The copy's replica has finished in this process, so the record is from a backup, and a silent
  // member would delay the MatchSweeper's abort. The timeout of that member's probe lets the other
  // replicas notice the restore: the abort may get the revision that their takeover compares.
  void abort_match_without_replicas(std::vector<ReplicaEndpoint> members, bool has_silent_member) {
    const ListingOutcome reserved{.kind = Kind::kReserved, .retry_delay = kRetryDelay};
    std::erase_if(members, [&](const auto& member) { return member.id == summary_.replica_id; });
    if (members.empty()) {
      has_silent_member ? finish_outdated_record() : callback_(reserved);
      return;
    }
    const ReplicaEndpoint member = members.back();
    members.pop_back();
    context_.rpc.call(
        member.worker, FindReplicaRequest{member.id}, {kCopyProbeTimeout},
        [=, this, self = shared_from_this()](const Result<bool>& is_found) {
          const bool is_silent = is_found.get_status().get_code() == StatusCode::kUnavailable;
          // The primary's node may have the saved end that this copy lacks.
          if ((is_found.is_ok() && *is_found) || (!is_silent && member == record_.config.primary)) {
            callback_(reserved);
          } else {
            abort_match_without_replicas(members, has_silent_member || is_silent);
          }
        });
  }

  void write_finished_record(MatchConfig config) {
    config.end_time = context_.io.get_wall_time();
    config.attempt_id = context_.io.get_entropy().draw_id();
    write_record(context_, summary_.match_id, record_, config, callback_);
  }

  // The record is from before the end, and would be aborted if none of `members` is left.
  void end_match_without_replicas(std::vector<ReplicaEndpoint> members) {
    if (members.empty()) {
      MatchConfig config = record_.config;
      set_saved_end(config, summary_.position);
      write_finished_record(std::move(config));
      return;
    }
    const ReplicaEndpoint member = members.back();
    members.pop_back();
    context_.rpc.call(member.worker, FindReplicaRequest{member.id}, {kCopyProbeTimeout},
                      [this, members, self = shared_from_this()](const Result<bool>& is_found) {
                        if (is_found.is_ok() && *is_found) {
                          callback_({.kind = Kind::kReserved, .retry_delay = kRetryDelay});
                        } else {
                          end_match_without_replicas(members);
                        }
                      });
  }

  // The record may come from a backup, and the standby that it lists may still be fetching older
  // events. So the copy is obsolete only once the primary confirms that it has a durable standby.
  void confirm_continuation() {
    const ReplicaEndpoint& primary = record_.config.primary;
    context_.rpc.call(
        primary.worker,
        AreEventsDurableRequest{primary.id, context_.options.endpoint, summary_.first_event},
        {kCopyProbeTimeout}, [this, self = shared_from_this()](const Result<bool>& is_confirmed) {
          if (!is_confirmed.is_ok() || !*is_confirmed) {
            callback_({.kind = Kind::kReserved, .retry_delay = kReadRetryDelay});
          } else if (relation_ == Relation::kSameMatch) {
            callback_({.kind = Kind::kObsolete, .reason = "the match continues on other replicas"});
          } else {
            orphan_copy(
                "a match with this id runs on other replicas, but its record has no incarnation");
          }
        });
  }

  // The last primary, if it is the first to list itself, also lists its standbys' copies.
  void add_copies() {
    const WorkerEndpoint& self = context_.options.endpoint;
    const auto config = std::make_shared<MatchConfig>(record_.config);
    const bool lists_standbys = config->archive_copies.empty() && config->primary.worker == self;
    add_listing(*config, {self, summary_.position, summary_.first_event});
    if (provides_creation_time_ && config->phase == MatchPhase::kAborted &&
        !config->creation_time) {
      config->creation_time = summary_.creation_time;
    }
    update_end(*config, summary_, self);
    if (*config == record_.config) {
      unlist_former_members(context_, summary_, record_);
      callback_({Kind::kListed, record_});
      return;
    }
    const auto write = [this, config, listing = shared_from_this()] {
      write_record(context_, summary_.match_id, record_, *config, callback_);
    };
    if (!lists_standbys || config->standbys.empty()) {
      write();
      return;
    }
    const auto pending_call_count = std::make_shared<std::size_t>(config->standbys.size());
    for (const ReplicaEndpoint& standby : config->standbys) {
      request_copy_state(context_.rpc, standby.worker, summary_.match_id, config->incarnation,
                         [=, worker = standby.worker](const Result<CopyState>& state) {
                           if (state.is_ok() && state->position) {
                             add_listing(*config, {worker, *state->position, state->first_event});
                           }
                           if (--*pending_call_count == 0) {
                             write();
                           }
                         });
    }
  }

  void handle_missing_record() {
    const bool is_own_store = copy_.origin == CopyOrigin::kThisStore;
    if (copy_.origin == CopyOrigin::kOtherCluster) {
      callback_({Kind::kForeign});
    } else if (evidence_.claim_revision != 0) {
      read_claim();
    } else if (summary_.position.tick == 0) {
      discard_unstarted_copy();
    } else if (evidence_.has_expired_id || evidence_.may_be_evicted) {
      handle_probable_expiry();
    } else if (context_.options.is_standalone ||
               (is_own_store && !may_have_expired_without_trace())) {
      restore_record();
    } else {
      check_continuity();
    }
  }

  // Releases before 0.4.0 left only the continuity when a record expired.
  [[nodiscard]] bool may_have_expired_without_trace() const {
    return summary_.identity.incarnation == 0 &&
           summary_.creation_time <=
               context_.io.get_wall_time() - context_.options.record_retention / 2;
  }

  // An acknowledgement deletes the claim, so the match that has one still needs its record.
  void read_claim() {
    context_.store.submit(
        {.key = get_claim_key(summary_.match_id), .priority = StorePriority::kMaintenance},
        [this, self = shared_from_this()](const StoreResponse& claim, TimePoint) {
          if (claim.get_revision() != evidence_.claim_revision) {
            retry_after(kRetryDelay);
            return;
          }
          const Incarnation incarnation = parse_claim_incarnation(claim.entries.front().value);
          if (incarnation != 0 && incarnation != summary_.identity.incarnation) {
            // The holders of that match restore its record.
            callback_({.kind = Kind::kReserved, .retry_delay = kReadRetryDelay});
          } else if (incarnation != 0 || copy_.origin == CopyOrigin::kThisStore) {
            restore_record();
          } else {
            check_continuity();
          }
        });
  }

  void check_continuity() {
    read_continuity(context_,
                    [this, self = shared_from_this()](const Result<ContinuityRecord>& continuity) {
                      if (!continuity.is_ok()) {
                        retry_after(kReadRetryDelay);
                      } else if (was_in_use_at_creation(*continuity)) {
                        handle_probable_expiry();
                      } else {
                        restore_record();
                      }
                    });
  }

  // Doubt speaks for restoring a record into the copy's own store, and against restoring it into
  // another, whose backend could acknowledge it.
  [[nodiscard]] bool was_in_use_at_creation(const ContinuityRecord& continuity) const {
    const WallTime time = summary_.creation_time;
    if (copy_.origin == CopyOrigin::kThisStore) {
      const Duration margin = get_clock_margin(context_);
      return continuity.covers(time - margin, time + margin);
    }
    return continuity.covers(time, time) ||
           (!continuity.periods.empty() &&
            continuity.periods.front().start_time <= time + kMaxContinuityStartDelay);
  }

  // Another store that was in use at the match's creation is no replacement for the copy's store.
  void handle_probable_expiry() {
    if (copy_.origin == CopyOrigin::kThisStore) {
      orphan_copy(
          "the match's record has probably expired, but nothing proves its acknowledgement");
    } else {
      callback_({Kind::kForeign});
    }
  }

  // The store of a standalone node does not outlive its process, and an etcd cluster may be
  // restored from a backup. Without a record, nobody could read or acknowledge the copy.
  void restore_record() {
    MatchConfig config{.build = summary_.build,
                       .spec_hash = summary_.identity.spec_hash,
                       .incarnation = summary_.identity.incarnation,
                       .term = std::max<Term>(summary_.position.term, 1),
                       .primary = {summary_.replica_id, context_.options.endpoint},
                       .min_tick = summary_.position.tick,
                       .phase = MatchPhase::kAborted,
                       .end_reason = kRestoredEndReason,
                       .end_time = context_.io.get_wall_time()};
    if (summary_.has_saved_end()) {
      set_saved_end(config, summary_.position);
    } else if (!may_restore_unfinished_ ||
               (!context_.options.is_standalone && context_.store.are_creations_suspended())) {
      // Even a copy that seems to be of another store may be of a running match: after the loss of
      // all keys, this node may have written a new identity before the others restored theirs.
      reserve_id(config);
      return;
    }
    if (!context_.options.is_standalone) {
      context_.io.report_event(
          {NodeEventKind::kRecordLost, context_.get_now(), summary_.match_id,
           summary_.position.term, summary_.position.tick,
           "the match has no record in etcd; restoring it from the archive file"});
    }
    write_record(context_, summary_.match_id, {}, config, callback_, evidence_);
  }

  // The match may still be running, or have a more complete copy elsewhere.
  void reserve_id(const MatchConfig& config) {
    const ListingOutcome reserved{
        .kind = Kind::kReserved, .retry_delay = kRetryDelay, .is_record_missing = true};
    if (evidence_.claim_revision != 0) {
      callback_(reserved);
      return;
    }
    context_.store.submit(
        {.kind = StoreRequest::Kind::kCompareAndSwap,
         .key = get_claim_key(summary_.match_id),
         .value = format_claim(config),
         .priority = StorePriority::kMaintenance,
         .guards = {{get_match_key(summary_.match_id)}, evidence_.ledger_bucket}},
        [this, reserved, self = shared_from_this()](const StoreResponse& claim, TimePoint) {
          claim.entries.empty() ? retry_after(kRetryDelay) : callback_(reserved);
        });
  }

  WorkerContext& context_;
  HeldCopy copy_;
  ArchiveSummary& summary_ = copy_.summary;
  bool may_restore_unfinished_;
  Callback<ListingOutcome> callback_;
  StoredConfig record_;
  Relation relation_ = Relation::kUnknown;
  ReplicaEndpoint* replaced_member_ = nullptr;  // Points into `record_`.
  bool provides_creation_time_ = false;
  bool awaits_creation_time_ = false;
  ExpiryEvidence evidence_;
};

}  // namespace

void list_copy(WorkerContext& context, const HeldCopy& copy,
               const std::optional<StoredConfig>& known_record, bool may_restore_unfinished,
               const Callback<ListingOutcome>& callback) {
  const auto listing = std::make_shared<Listing>(context, copy, may_restore_unfinished, callback);
  known_record ? listing->compare_with_record(*known_record) : listing->read_record();
}

void unlist_copies(WorkerContext& context, const std::string& match_id, const StoredConfig& record,
                   const std::vector<std::string>& nodes,
                   const Callback<ListingOutcome>& callback) {
  MatchConfig config = record.config;
  remove_listings(config, nodes);
  write_record(context, match_id, record, config, callback);
}

}  // namespace tickwire
