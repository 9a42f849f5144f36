// Predicts before a tick whether a rate limit lets any client get its snapshot, so that the game
// need not run a custom relevance rule in the other ticks.
#pragma once

#include <algorithm>

#include "node/sessions/session_context.h"

namespace tickwire {

// Each slot of the limit earns one encode. Those that a late primary has missed remain, because
// SendPolicy makes them up to keep the minimum rate.
class SnapshotCredit {
 public:
  // Returns whether the match's next tick may have snapshots.
  bool poll_next_tick(const SessionContext& context, TimePoint now) {
    const Tick tick = std::max(context.get_scheduled_tick(now), context.match.get_tick() + 1);
    const Tick earned_count = context.get_slot(tick) - context.get_slot(std::min(tick, tick_));
    tick_ = tick;
    count_ = context.is_shedding() ? std::min<Tick>(count_ + earned_count, kMinSnapshotRate) : 1;
    return count_ > 0;
  }

  void record_encode() { count_ -= std::min<Tick>(count_, 1); }

 private:
  Tick tick_ = 0;
  Tick count_ = 0;
};

}  // namespace tickwire
