// Measures the standing backlog of a worker's ticks: their lowest delay in the last two intervals.
// It is zero if the worker was idle meanwhile, so neither one stall nor one late match raises it.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "common/time.h"

namespace tickwire {

class BacklogMeter {
 public:
  void record_tick(Duration delay) { min_delay_ = std::min(min_delay_.value_or(delay), delay); }
  void record_idle_time() { min_delay_ = Duration::zero(); }

  // Starts the next interval, and returns the backlog.
  Duration finish_interval() {
    const Duration delay = std::exchange(min_delay_, std::nullopt).value_or(Duration::zero());
    return std::min(std::exchange(previous_delay_, delay), delay);
  }

 private:
  std::optional<Duration> min_delay_;
  Duration previous_delay_{};
};

}  // namespace tickwire
