// The current time and the timers of a worker or of the control plane.
#pragma once

#include <functional>
#include <map>

#include "common/time.h"

namespace tickwire {

// Timers allocate and cannot be cancelled, so the tick path does not use them.
class Scheduler {
 public:
  explicit Scheduler(TimePoint now) : now_(now) {}

  // The time that the driver passed to the current call into the worker.
  [[nodiscard]] TimePoint get_now() const { return now_; }
  void set_now(TimePoint now) { now_ = now; }

  // Timers of equal times run in the order of their creation.
  void run_at(TimePoint time, std::function<void()> callback) {
    timers_.emplace(time, std::move(callback));
  }
  void run_after(Duration delay, std::function<void()> callback) {
    run_at(now_ + delay, std::move(callback));
  }

  [[nodiscard]] TimePoint get_next_deadline() const {
    return timers_.empty() ? kNever : timers_.begin()->first;
  }

  // Requires a timer.
  void run_next_timer() { timers_.extract(timers_.begin()).mapped()(); }

 private:
  TimePoint now_;
  std::multimap<TimePoint, std::function<void()>> timers_;
};

}  // namespace tickwire
