#include "replication/record_recovery.h"

#include <algorithm>

namespace tickwire::replication {
namespace {

// Leaves time for a primary that was only paused.
constexpr Duration kMaxStall = 2s;

}  // namespace

bool RecordRecovery::handle_missing_key(ReplicaState& state, const FollowerSet& followers,
                                        TimePoint now) {
  if (loss_.revision != state.revision) {
    state.host.report_event(ReplicaEventKind::kRecordLost,
                            "the record of the running match has been deleted from etcd");
  }
  if (loss_.revision != state.revision ||
      loss_.claim_revision != state.store.get_claim_revision()) {
    loss_ = {state.revision, state.store.get_claim_revision(), now};
    for (const Follower& follower : followers) {
      loss_.sequences[follower.get_id()] = follower.get_sent_sequence();
    }
  }
  restore_if_still_primary(state, followers, now);
  if (state.store.is_restoring()) {
    return true;
  }
  const MatchConfig* const proposal = state.store.get_proposal();
  const auto restore_as_finished = [&](MatchPhase phase, std::string reason) {
    state.store.drop_proposal();
    state.store.start_restoration(now);
    state.propose_finish(phase, std::move(reason), now);
  };
  if (proposal != nullptr && proposal->phase != MatchPhase::kRunning) {
    state.store.start_restoration(now);
  } else if (state.config.primary.id == state.get_id() && is_end_saved(state)) {
    restore_as_finished(MatchPhase::kEnded, {});
  } else if (now - std::max(loss_.time, state.release_time) >= kMaxStall) {
    if (!state.config.has_member(state.get_id())) {
      return false;
    }
    restore_as_finished(MatchPhase::kAborted, kLostRecordEndReason);
  }
  return true;
}

// A pending proposal is written in place of the configuration, because it may have committed before
// the deletion. Nothing can have followed it if its successor does not know it; or, without a
// handover, one of its standbys.
void RecordRecovery::restore_if_still_primary(ReplicaState& state, const FollowerSet& followers,
                                              TimePoint now) const {
  if (!state.store.is_key_missing() || state.store.is_restoring() ||
      state.config.primary.id != state.get_id() || loss_.revision != state.revision ||
      loss_.claim_revision != state.store.get_claim_revision()) {
    return;
  }
  const MatchConfig* const proposal = state.store.get_proposal();
  const MatchConfig& next = proposal != nullptr ? *proposal : state.config;
  const bool is_handover = next.primary.id != state.get_id();
  if (state.config.standby_count == 0 ||
      (is_followed_by_any(state.config.standbys, followers) &&
       is_followed_by_any(is_handover ? std::span(&next.primary, 1) : std::span(next.standbys),
                          followers))) {
    state.store.start_restoration(now);
    if (proposal == nullptr) {
      state.propose(state.config, now);
    }
  }
}

bool RecordRecovery::is_followed_by_any(std::span<const ReplicaEndpoint> replicas,
                                        const FollowerSet& followers) const {
  return std::ranges::any_of(replicas, [&](const ReplicaEndpoint& replica) {
    const Follower* const follower = followers.find(replica.id);
    const auto earlier = loss_.sequences.find(replica.id);
    return follower != nullptr &&
           follower->has_accepted_after(earlier == loss_.sequences.end() ? 0 : earlier->second);
  });
}

bool is_end_saved(const ReplicaState& state) {
  const LogPosition last = state.log.get_last_position();
  return last.is_final && state.saved_tick == last.tick;
}

bool is_of_lost_record(const MatchConfig& config) {
  return config.end_reason == kLostRecordEndReason || config.end_reason == kRestoredEndReason;
}

bool is_successor(const MatchConfig& previous, const MatchConfig& next) {
  return next.spec_hash == previous.spec_hash && next.end_reason != kRestoredEndReason &&
         next.min_tick >= previous.min_tick &&
         (next.term > previous.term ||
          (next.term == previous.term && next.primary.id == previous.primary.id));
}

}  // namespace tickwire::replication
