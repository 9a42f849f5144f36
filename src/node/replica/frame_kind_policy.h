// Selects the kind of each frame that a primary produces. journal/state-frames.md has the
// measurements.
#pragma once

#include "common/time.h"
#include "match/match.h"

namespace tickwire {

// A game that is not deterministic, or has diverged, always gets state frames. Any other starts
// with them, and then gets the kind that costs the cluster less CPU time.
class FrameKindPolicy {
 public:
  // `match` must outlive the policy.
  explicit FrameKindPolicy(const Match& match) : match_(match) {}

  // Sets `kind` and `has_diverged` of the next frame.
  void select_kind(Frame& frame);
  // Call after Match::produce_frame.
  void record_frame(const Frame& frame);
  // `duration` is the time that the primary took for that frame.
  void record_tick_cost(Duration duration);
  // Reports that a standby could not reproduce `tick`, and waits for the full state. Ignores 0.
  void record_divergence(Tick tick) { diverged_tick_ = std::max(diverged_tick_, tick); }

 private:
  const Match& match_;
  std::size_t delta_bytes_ = 0;  // Of the last state frame.
  // Rises with each tick for which the other kind would have been cheaper, and falls with any
  // other.
  int vote_count_ = 0;
  Tick diverged_tick_ = 0;
  Tick full_state_tick_ = 0;
};

}  // namespace tickwire
