// Records in which tick events were reported as saved. A client cannot receive an event earlier, so
// the age of a backlog counts from that tick, and not from the tick that emitted the event.
#pragma once

#include <deque>

#include "tickwire/types.h"

namespace tickwire {

class SaveHistory {
 public:
  // Limits the number of entries to `delay_ticks / kResolutionTicks + 1`.
  static constexpr Tick kResolutionTicks = 8;

  explicit SaveHistory(Tick delay_ticks) : delay_ticks_(delay_ticks) {}

  // Records that the events below `saved_end` are saved at `tick`. Neither argument may decrease.
  void record_saved_end(EventSequence saved_end, Tick tick) {
    if (saved_end > (entries_.empty() ? delayed_end_ : entries_.back().saved_end)) {
      const Tick due_tick = tick + delay_ticks_;
      if (entries_.empty() || entries_.back().due_tick < due_tick) {
        entries_.push_back({.due_tick = due_tick + kResolutionTicks - 1});
      }
      entries_.back().saved_end = saved_end;
    }
    for (; !entries_.empty() && entries_.front().due_tick <= tick; entries_.pop_front()) {
      delayed_end_ = entries_.front().saved_end;
    }
  }

  // The events below the result were saved at least `delay_ticks` before the last recorded tick.
  [[nodiscard]] EventSequence get_delayed_end() const { return delayed_end_; }

 private:
  struct Entry {
    Tick due_tick = 0;
    EventSequence saved_end = 0;
  };

  Tick delay_ticks_;
  EventSequence delayed_end_ = 1;
  std::deque<Entry> entries_;
};

}  // namespace tickwire
