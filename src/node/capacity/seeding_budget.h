// Limits how fast a worker's primaries may seed standbys, where that can wait. Each new standby
// starts a game process and loads a checkpoint, so the repairs of all matches at once would
// overload the workers that a fault has left. journal/overload-recovery.md has the measurements.
#pragma once

#include "common/rate_limiter.h"

namespace tickwire {

class SeedingBudget {
 public:
  void set_behind(bool is_behind) { is_behind_ = is_behind; }

  // A worker that is always behind must still restore the redundancy of its matches.
  bool try_acquire(TimePoint now) {
    return (!is_behind_ || limiter_while_behind_.try_acquire(now)) && limiter_.try_acquire(now);
  }

 private:
  bool is_behind_ = false;
  RateLimiter<20, 4> limiter_;
  RateLimiter<2, 1> limiter_while_behind_;
};

}  // namespace tickwire
