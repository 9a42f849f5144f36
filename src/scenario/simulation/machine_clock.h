#pragma once

#include "common/time.h"
#include "scenario/simulation/event_queue.h"

namespace tickwire {

// Returns the true wall time at the simulation's `time`. A simulation starts on 2030-01-01.
[[nodiscard]] inline WallTime to_wall_time(TimePoint time) {
  return WallTime{1'893'456'000s} + (time - EventQueue::kStartTime);
}

// A machine's monotonic clock, which has its own origin and rate, against the simulation's time.
struct MachineClock {
  Duration offset{};
  double drift = 0;  // 1e-6 gains a microsecond per second.

  [[nodiscard]] TimePoint to_local(TimePoint time) const {
    return time + offset + scale(time - EventQueue::kStartTime, drift);
  }

  // Rounds up: the local clock has reached `local_time` at the result.
  [[nodiscard]] TimePoint to_global(TimePoint local_time) const {
    if (local_time > kNever - 24h * 365) {
      return kNever;
    }
    const TimePoint shifted = std::max(local_time, TimePoint{}) - offset;
    const TimePoint time = shifted - scale(shifted - EventQueue::kStartTime, drift / (1 + drift));
    return to_local(time) < local_time ? time + 2ns : time;
  }

 private:
  static Duration scale(Duration duration, double factor) {
    return std::chrono::duration_cast<Duration>(duration * factor);
  }
};

}  // namespace tickwire
