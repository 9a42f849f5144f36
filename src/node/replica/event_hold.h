// Delays the snapshots of a tick with events until the tick is saved, if saves are usually fast.
// Snapshots may leave when a tick is replicated, and events only when it is saved, so sending each
// at once would take two datagrams per client. journal/event-timing.md has the measurements.
#pragma once

#include <cmath>

#include "common/time.h"

namespace tickwire {

class EventHold {
 public:
  // Covers the fsync of a standby on another machine.
  static constexpr Duration kMaxHold = 4ms;

  // Call when output is ready to be released. Returns the time at which to release it, which is
  // `now` unless `has_unsaved_events`: the replicated ticks have events that are not saved yet.
  TimePoint get_release_time(bool has_unsaved_events, TimePoint now) {
    if (!has_unsaved_events) {
      if (deadline_ != kNever) {
        on_time_fraction_ =
            std::lerp(on_time_fraction_, now <= deadline_ ? 1.0 : 0.0, kSampleWeight);
      }
      deadline_ = kNever;
      return now;
    }
    deadline_ = std::min(deadline_, now + kMaxHold);
    return on_time_fraction_ >= 0.5 ? std::max(deadline_, now) : now;
  }

 private:
  static constexpr double kSampleWeight = 1.0 / 16;

  TimePoint deadline_ = kNever;
  double on_time_fraction_ = 1;  // Of recent events, those that were saved within kMaxHold.
};

}  // namespace tickwire
