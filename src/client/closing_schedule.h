// Paces the datagrams that tell the servers of a client's end. No reply confirms them.
#pragma once

#include "common/time.h"

namespace tickwire {

class ClosingSchedule {
 public:
  // Makes the first round due at once.
  void start_rounds() { remaining_round_count_ = kRoundCount; }

  // Returns true if a round is due, and counts it as sent.
  bool take_due_round(TimePoint now) {
    if (now < get_next_deadline()) {
      return false;
    }
    --remaining_round_count_;
    round_time_ = now + kRoundInterval;
    return true;
  }

  [[nodiscard]] TimePoint get_next_deadline() const {
    return remaining_round_count_ > 0 ? round_time_ : kNever;
  }

 private:
  static constexpr int kRoundCount = 5;
  static constexpr Duration kRoundInterval = 40ms;

  int remaining_round_count_ = 0;
  TimePoint round_time_;
};

}  // namespace tickwire
