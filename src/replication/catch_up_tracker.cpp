#include "replication/catch_up_tracker.h"

#include <utility>

namespace tickwire::replication {
namespace {

// A backlog that reaches no new minimum for this long is not shrinking.
constexpr Duration kProgressTimeout = 2s;

}  // namespace

void CatchUpTracker::update(const ReplicaState& state, Tick known_tick, bool is_learner,
                            TimePoint now) {
  // Input frames wait in the log until the game has loaded.
  const bool is_loading = is_outdated(state.game_readiness) && !state.is_diverged;
  const Tick backlog_tick_count =
      known_tick - (is_loading ? state.log.get_last_tick() : state.simulated_tick);
  const bool is_behind = backlog_tick_count > state.count_ticks(kMaxLag);
  if (std::exchange(was_loading_, is_loading) != is_loading || !is_behind) {
    min_backlog_tick_count_.reset();
  }
  if (is_behind && (!min_backlog_tick_count_ || backlog_tick_count < *min_backlog_tick_count_)) {
    min_backlog_tick_count_ = backlog_tick_count;
    progress_time_ = now;
  }
  const bool awaits_first_frame =
      state.simulated_tick == state.initial_tick && !state.log.get_last_position().is_final;
  if (is_loading || (is_learner && (is_behind || awaits_first_frame))) {
    is_catching_up_ = true;
  } else if (backlog_tick_count <= state.count_ticks(kMaxLag / 2)) {
    is_catching_up_ = false;
  }
  is_lagging_ = is_behind && !(is_catching_up_ && now - progress_time_ < kProgressTimeout);
}

}  // namespace tickwire::replication
