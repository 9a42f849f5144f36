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
  void record_tick(Duration delay) {
    min_delay_ = std::min(min_delay_.value_or(delay), delay);
    max_delay_ = std::max(max_delay_, delay);
  }
  // Reports work that the worker could have dropped.
  void record_spare_time() { has_spare_time_ = true; }
  void record_idle_time() {
    min_delay_ = Duration::zero();
    has_idle_time_ = true;
  }

  // Starts the next interval, and returns the backlog.
  Duration finish_interval() {
    const bool is_on_time = std::exchange(max_delay_, {}) <= kMaxSpareTimeDelay;
    const bool has_spare_time = std::exchange(has_spare_time_, false) && is_on_time;
    is_saturated_ = !std::exchange(has_idle_time_, false) && !has_spare_time;
    const Duration delay = std::exchange(min_delay_, std::nullopt).value_or(Duration::zero());
    return std::min(std::exchange(previous_delay_, delay), delay);
  }
  // True if the worker had neither idle nor spare time in the last interval. Unlike the backlog,
  // this also shows a worker that runs no tick at all, or only a few of them on time.
  [[nodiscard]] bool is_saturated() const { return is_saturated_; }

 private:
  // In an interval with a later tick, as after a stall, spare time does not count as idle.
  static constexpr Duration kMaxSpareTimeDelay = 25ms;

  bool has_idle_time_ = true;
  bool has_spare_time_ = false;
  Duration max_delay_{};
  bool is_saturated_ = false;
  std::optional<Duration> min_delay_;
  Duration previous_delay_{};
};

}  // namespace tickwire
