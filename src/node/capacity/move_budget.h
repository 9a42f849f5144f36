// Limits how fast a worker's replicas may react to a fault, where a reaction can wait. Each new
// standby starts a game process and loads a checkpoint, and each handover stops a match, so the
// reactions of all replicas at once would overload the workers that are left.
// journal/overload-recovery.md has the measurements.
#pragma once

#include "common/rate_limiter.h"

namespace tickwire {

class MoveBudget {
 public:
  void set_behind(bool is_behind) { is_behind_ = is_behind; }

  // A worker that is always behind must still restore the redundancy of its matches.
  bool try_start_seeding(TimePoint now) {
    return (!is_behind_ || seedings_while_behind_.try_acquire(now)) && seedings_.try_acquire(now);
  }
  bool try_start_handover(TimePoint now) { return handovers_.try_acquire(now); }

 private:
  bool is_behind_ = false;
  RateLimiter<20, 4> seedings_;
  RateLimiter<2, 1> seedings_while_behind_;
  RateLimiter<10, 8> handovers_;
};

}  // namespace tickwire
