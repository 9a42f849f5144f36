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
  void record_idle_time() {
    min_delay_ = Duration::zero();
    has_idle_time_ = true;
  }

  // Starts the next interval, and returns the backlog.
  Duration finish_interval() {
    is_saturated_ = !std::exchange(has_idle_time_, false);
    const Duration delay = std::exchange(min_delay_, std::nullopt).value_or(Duration::zero());
    return std::min(std::exchange(previous_delay_, delay), delay);
  }
  // True if the worker was never idle in the last interval. Unlike the backlog, this also shows a
  // worker that runs no tick at all, or only a few of them on time.
  [[nodiscard]] bool is_saturated() const { return is_saturated_; }

 private:
  bool has_idle_time_ = true;
  bool is_saturated_ = false;
  std::optional<Duration> min_delay_;
  Duration previous_delay_{};
};

}  // namespace tickwire
