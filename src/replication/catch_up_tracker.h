// Tells a standby that works off the backlog of its initial checkpoint, load or restore from one
// that lags.
#pragma once

#include "replication/replica_state.h"

namespace tickwire::replication {

class CatchUpTracker {
 public:
  // `known_tick` is the newest tick that the standby knows to exist.
  void update(const ReplicaState& state, Tick known_tick, bool is_learner, TimePoint now);

  // True from the initial checkpoint, or the start of a load or restore, until the game has
  // simulated a frame, if any can follow, and is close to `known_tick`. A learner also returns to
  // this state whenever it falls behind.
  [[nodiscard]] bool is_catching_up() const { return is_catching_up_; }
  // True if the standby is kMaxLag behind, unless it is catching up and its backlog shrinks.
  [[nodiscard]] bool is_lagging() const { return is_lagging_; }

 private:
  bool is_catching_up_ = false;
  bool is_lagging_ = false;
  bool was_loading_ = false;
  std::optional<Tick> min_backlog_tick_count_;  // Since the backlog has exceeded kMaxLag.
  TimePoint progress_time_;
};

}  // namespace tickwire::replication
