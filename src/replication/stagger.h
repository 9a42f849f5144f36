#pragma once

#include <optional>

#include "replication/replica_state.h"

namespace tickwire::replication {

// Delays a planned move by a random time. A drain starts the moves of all its matches at once, and
// each checkpoint and promotion costs a worker milliseconds, which would add up within one tick.
class Stagger {
 public:
  Stagger(Duration min_delay, Duration max_delay) : min_delay_(min_delay), max_delay_(max_delay) {}

  // The first call after `reset` starts the delay. It is cut short if events are not being saved.
  bool poll_delay_end(ReplicaState& state, TimePoint now) {
    if (!end_time_) {
      const std::uint64_t bits = state.host.get_entropy().draw_id();
      end_time_ = now + min_delay_ + Duration(bits % (max_delay_ - min_delay_).count());
    }
    return now >= *end_time_ || state.unsaved_events.is_delayed(now);
  }

  void reset() { end_time_.reset(); }

 private:
  Duration min_delay_;
  Duration max_delay_;
  std::optional<TimePoint> end_time_;
};

}  // namespace tickwire::replication
