// Accumulates the time for which a match's players have been served badly, by the suspected cause.
#pragma once

#include <cstdint>

#include "common/time.h"

namespace tickwire::replication {

enum class Suspect : std::uint8_t { kNone, kPrimary, kStandby };

struct Attribution {
  Suspect suspect = Suspect::kNone;
  bool is_confirmed = false;  // By the suspect's own measurements, or by two of its peers.
};

// A cumulative sum: time with a suspect adds to it, and other time subtracts, so a link that passes
// an occasional datagram does not restart the wait. Each move that the bad outcome outlasts doubles
// the sum that the next one needs. `now` must not decrease between calls.
class OutcomeMonitor {
 public:
  // `attribution` holds until the next call.
  void record_attribution(Attribution attribution, TimePoint now);
  // Keeps the backoff of a standby whose clients are still served badly.
  void record_bad_outcome(TimePoint now);
  void record_move();
  // Keeps only the backoff.
  void reset_sum();

  // Returns the suspect whose sum is enough for a move.
  [[nodiscard]] Suspect get_lasting_suspect() const {
    return is_lasting_ ? suspect_ : Suspect::kNone;
  }

 private:
  Attribution attribution_;
  TimePoint attribution_time_;
  Suspect suspect_ = Suspect::kNone;  // Of `sum_`.
  Duration sum_{};
  bool is_lasting_ = false;  // From when `sum_` reaches its limit until it is zero.
  int move_count_ = 0;
  TimePoint bad_outcome_time_ = TimePoint::min();
};

}  // namespace tickwire::replication
