// A standby simulates several frames in a row, because only the first finds the match outside the
// cache. See journal/tick-cost.md.
#pragma once

#include "common/time.h"

namespace tickwire {

class StandbyBatch {
 public:
  // The longest time by which a standby's state trails its log while frames arrive.
  static constexpr Duration kMaxDelay = 125ms;

  explicit StandbyBatch(int tick_rate)
      : silence_timeout_(get_tick_offset(2, tick_rate)),
        frame_count_(static_cast<Tick>(kMaxDelay * tick_rate / 1s)) {}

  // Any other message than a new frame may be from a handover or a takeover, which wait for the
  // simulation. So does silence.
  void record_message(bool has_new_frame, TimePoint now) {
    deadline_ = has_new_frame ? now + silence_timeout_ : now;
  }
  // Has the backlog simulated now.
  void start() { is_running_ = true; }

  // Returns when the next of `backlog` frames is to be simulated. Call it with 0 as well.
  TimePoint poll_simulation_time(Tick backlog, TimePoint now) {
    is_running_ = backlog >= (is_running_ ? 1 : frame_count_);
    return is_running_ ? now : deadline_;
  }

 private:
  Duration silence_timeout_;
  Tick frame_count_;
  TimePoint deadline_;
  bool is_running_ = false;
};

}  // namespace tickwire
