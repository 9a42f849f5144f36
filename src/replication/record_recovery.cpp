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
  update(state, followers, now);
  if (state.store.is_restoring()) {
    return true;
  }
  const MatchConfig* const proposal = state.store.get_proposal();
  const auto restore_as_finished = [&](MatchPhase phase, std::string reason) {
    state.store.drop_proposal();
    state.store.start_restoration(now);
    state.propose_finish(phase, std::move(reason), now);
  };
  // Another abort may be that of a former member, and must not claim to know the last members.
  if (proposal != nullptr &&
      (proposal->phase == MatchPhase::kEnded || is_of_lost_record(*proposal))) {
    state.store.start_restoration(now);
  } else if (state.config.primary.id == state.get_id() && is_end_saved(state)) {
    restore_as_finished(MatchPhase::kEnded, {});
  } else if (now - std::max(loss_.time, state.release_time) >= kMaxStall) {
    if (!state.config.has_member(state.get_id())) {
      return false;
    }
    if (is_end_saved(state)) {
      restore_as_finished(MatchPhase::kEnded, {});
    } else {
      restore_as_finished(MatchPhase::kAborted, kLostRecordEndReason);
    }
  }
  return true;
}

void RecordRecovery::update(ReplicaState& state, const FollowerSet& followers,
                            TimePoint now) const {
  if (!state.store.is_key_missing() || state.store.is_restoring() ||
      loss_.revision != state.revision ||
      loss_.claim_revision != state.store.get_claim_revision()) {
    return;
  }
  const MatchConfig* const proposal = state.store.get_proposal();
  if (state.config.primary.id != state.get_id()) {
    if (proposal != nullptr && may_withdraw(*proposal, state, followers)) {
      state.withdrawn_attempt_id = proposal->attempt_id;
    }
  } else if (is_still_primary(state, followers)) {
    // A pending proposal is written in place of the configuration, because it may have committed.
    state.store.start_restoration(now);
    if (proposal == nullptr) {
      state.propose(state.config, now);
    }
  }
}

// An answer carries any later configuration that its sender knows, so these senders know none.
bool RecordRecovery::is_still_primary(const ReplicaState& state,
                                      const FollowerSet& followers) const {
  const std::vector<ReplicaEndpoint>& standbys = state.config.standbys;
  // A takeover seals every standby, and is proposed by one.
  const bool is_without_takeover =
      count_answers(standbys, followers, &FollowerProgress::unsealed_sequence) > 0 ||
      count_answers(standbys, followers, &FollowerProgress::passive_sequence) ==
          std::ssize(standbys);
  const MatchConfig* const proposal = state.store.get_proposal();
  if (proposal == nullptr || proposal->standbys.empty()) {
    return is_without_takeover;
  }
  // What follows the proposal needs its primary, or all its standbys, to know it.
  const std::span<const ReplicaEndpoint> witnesses = proposal->primary.id != state.get_id()
                                                         ? std::span(&proposal->primary, 1)
                                                         : std::span(proposal->standbys);
  return is_without_takeover &&
         count_answers(witnesses, followers, &FollowerProgress::answered_sequence) > 0;
}

// If the takeover has committed, its standbys could have taken over in turn. The primary hears from
// those that it lists, but not from a spare of this candidate.
bool RecordRecovery::may_withdraw(const MatchConfig& takeover, const ReplicaState& state,
                                  const FollowerSet& followers) const {
  const auto is_listed = [&](const ReplicaEndpoint& standby) {
    return state.config.has_member(standby.id);
  };
  return takeover.phase == MatchPhase::kRunning &&
         (std::ranges::any_of(takeover.standbys, is_listed) ||
          count_answers(takeover.standbys, followers, &FollowerProgress::answered_sequence) > 0);
}

std::ptrdiff_t RecordRecovery::count_answers(std::span<const ReplicaEndpoint> replicas,
                                             const FollowerSet& followers,
                                             std::uint64_t FollowerProgress::* sequence) const {
  return std::ranges::count_if(replicas, [&](const ReplicaEndpoint& replica) {
    const Follower* const follower = followers.find(replica.id);
    const auto earlier = loss_.sequences.find(replica.id);
    return follower != nullptr && follower->get_progress().*sequence >
                                      (earlier == loss_.sequences.end() ? 0 : earlier->second);
  });
}

bool is_end_saved(const ReplicaState& state) {
  const LogPosition last = state.log.get_last_position();
  return last.is_final && state.saved_tick == last.tick;
}

bool is_of_lost_record(const MatchConfig& config) {
  return config.end_reason == kLostRecordEndReason || config.end_reason == kRestoredEndReason;
}

bool is_of_same_match(const MatchConfig& previous, const MatchConfig& next) {
  if (previous.incarnation != 0 && next.incarnation != 0) {
    return previous.incarnation == next.incarnation;
  }
  const auto is_member = [&](const ReplicaEndpoint& replica) {
    return next.has_member(replica.id);
  };
  return is_of_lost_record(next) || is_member(previous.primary) ||
         std::ranges::any_of(previous.standbys, is_member);
}

bool is_successor(const MatchConfig& previous, const MatchConfig& next) {
  // A node of an earlier release drops the incarnation when it aborts a match.
  const bool has_same_incarnation = next.incarnation == previous.incarnation ||
                                    (next.incarnation == 0 && next.phase != MatchPhase::kRunning);
  return has_same_incarnation && next.spec_hash == previous.spec_hash &&
         next.end_reason != kRestoredEndReason && next.min_tick >= previous.min_tick &&
         (next.term > previous.term ||
          (next.term == previous.term && next.primary.id == previous.primary.id));
}

}  // namespace tickwire::replication
