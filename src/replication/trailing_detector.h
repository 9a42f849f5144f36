// Detects a receiver that answers, but gets its frames much later than the fastest standby does, as
// behind a long queue. The receiver cannot notice that, because the newest tick that it knows of is
// as late as its frames.
#pragma once

#include <algorithm>

#include "common/time.h"
#include "tickwire/types.h"

namespace tickwire::replication {

// A learner is listed only while it lacks at most the ticks of this time.
inline constexpr Duration kMaxLearnerLag = 250ms;

// Measures how long the receiver needs to hold a tick that is replicated, one tick at a time.
class TrailingDetector {
 public:
  // Call for a learner, whose first frames are the backlog of its initial checkpoint. It does not
  // trail while each delay is shorter than all earlier ones.
  void allow_backlog() { min_delay_ = Duration::max(); }

  // `elapsed` is the time since the last call, as far as it counts against the receiver.
  void update(Tick held_tick, Tick replicated_tick, Duration elapsed, Duration max_delay) {
    delay_ += awaited_tick_ != 0 ? elapsed : Duration();
    const bool is_late = delay_ > std::max(max_delay, min_delay_);
    if (held_tick < awaited_tick_) {
      is_trailing_ = is_trailing_ || is_late;
      return;
    }
    if (awaited_tick_ != 0 || held_tick >= replicated_tick) {
      const bool exceeds_learner_lag = delay_ > kMaxLearnerLag && delay_ >= min_delay_;
      learner_lag_duration_ = exceeds_learner_lag ? learner_lag_duration_ + delay_ : Duration();
      min_delay_ = std::min(min_delay_, delay_);
      is_trailing_ = is_late;
    }
    awaited_tick_ = held_tick < replicated_tick ? replicated_tick : 0;
    delay_ = {};
  }

  [[nodiscard]] bool is_trailing() const { return is_trailing_; }
  // True if each delay of the last kMaxLearnerLagDuration has exceeded kMaxLearnerLag, and none has
  // been the shortest so far. Such a learner would never be listed.
  [[nodiscard]] bool has_lasting_learner_lag() const {
    return learner_lag_duration_ >= kMaxLearnerLagDuration;
  }

 private:
  static constexpr Duration kMaxLearnerLagDuration = 2s;

  Tick awaited_tick_ = 0;
  Duration delay_{};  // Since `awaited_tick_` was replicated.
  Duration min_delay_{};
  Duration learner_lag_duration_{};
  bool is_trailing_ = false;
};

}  // namespace tickwire::replication
