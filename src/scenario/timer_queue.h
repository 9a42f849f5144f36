#pragma once

#include <functional>
#include <map>

#include "common/time.h"

namespace tickwire {

// The director's clock and timers. Timers of equal times run in the order of their creation.
class TimerQueue {
 public:
  explicit TimerQueue(TimePoint now) : now_(now) {}

  [[nodiscard]] TimePoint get_now() const { return now_; }
  void set_now(TimePoint now) { now_ = now; }

  void run_at(TimePoint time, std::function<void()> action) {
    timers_.emplace(time, std::move(action));
  }
  void run_after(Duration delay, std::function<void()> action) {
    run_at(now_ + delay, std::move(action));
  }

  void run_due_timers() {
    while (get_next_deadline() <= now_) {
      timers_.extract(timers_.begin()).mapped()();
    }
  }
  [[nodiscard]] TimePoint get_next_deadline() const {
    return timers_.empty() ? kNever : timers_.begin()->first;
  }

 private:
  TimePoint now_;
  std::multimap<TimePoint, std::function<void()>> timers_;
};

}  // namespace tickwire
