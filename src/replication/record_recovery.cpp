#include "replication/record_recovery.h"

#include <algorithm>

namespace tickwire::replication {
namespace {

// Leaves time for a primary that was only paused.
constexpr Duration kMaxStall = 2s;

}  // namespace

bool RecordRecovery::handle_missing_key(ReplicaState& state, TimePoint now) {
  if (loss_.revision != state.revision) {
    loss_ = {state.revision, state.log.get_last_tick(), now};
    state.host.report_event(ReplicaEventKind::kRecordLost,
                            "the record of the running match has been deleted from etcd");
  }
  if (state.store.is_restoring()) {
    return true;
  }
  const MatchConfig* const proposal = state.store.get_proposal();
  const bool is_primary = state.config.primary.id == state.get_id();
  const bool is_still_primary = is_primary && state.replicated_tick > loss_.last_tick;
  const auto restore_as_finished = [&](MatchPhase phase, std::string reason) {
    state.store.drop_proposal();
    state.store.start_restoration(now);
    state.propose_finish(phase, std::move(reason), now);
  };
  if (is_primary && is_end_saved(state)) {
    restore_as_finished(MatchPhase::kEnded, {});
  } else if (is_still_primary || (proposal != nullptr && proposal->phase != MatchPhase::kRunning)) {
    state.store.start_restoration(now);
    if (proposal == nullptr) {
      state.propose(state.config, now);
    }
  } else if (now - std::max(loss_.time, state.release_time) >= kMaxStall) {
    if (!state.config.has_member(state.get_id())) {
      return false;
    }
    restore_as_finished(MatchPhase::kAborted, kLostRecordEndReason);
  }
  return true;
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
