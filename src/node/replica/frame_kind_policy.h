// Selects the kind of each frame that a primary produces. journal/replication-cost.md has the
// measurements.
#pragma once

#include "common/time.h"
#include "match/match.h"
#include "replication/game_readiness.h"

namespace tickwire {

// The two parts of Match::produce_frame.
struct TickCost {
  Duration step_time{};    // The game's inputs and step, with the round trip to its process.
  Duration encode_time{};  // The deltas of a state frame, and the state hash.
  // The part of `step_time` that the game's own code has taken, if its process has timed the tick.
  std::optional<Duration> game_time{};
};

// A game that is not deterministic always gets state frames, and so does one that has diverged
// while its saved state fits them. Any other starts with them, and then gets the kind that costs
// the cluster less CPU time.
class FrameKindPolicy {
 public:
  // `match` must outlive the policy.
  explicit FrameKindPolicy(const Match& match) : match_(match) {}

  // Sets `kind` and `has_diverged` of the next frame.
  void select_kind(Frame& frame);
  // Call after Match::produce_frame.
  void record_frame(const Frame& frame, const TickCost& cost);
  // The recent mean of TickCost::step_time.
  [[nodiscard]] Duration get_step_time() const { return step_time_; }
  // True if `frame`, which has been produced, lacks the full state that `select_kind` requested.
  [[nodiscard]] bool lacks_full_state(const Frame& frame) const {
    return frame.tick == full_state_tick_ && frame.kind != FrameKind::kFullState;
  }
  void record_request(const FullStateRequest& request) {
    request_.tick = std::max(request_.tick, request.tick);
    request_.has_diverged |= request.has_diverged;
  }

 private:
  const Match& match_;
  Duration step_time_{};
  std::optional<Duration> standby_step_time_;  // Estimated from the last TickCost::game_time.
  // The step time at which both kinds cost the same. A primary that has produced no state frame
  // keeps the initial value, which is high so that a failover does not make a light game change.
  Duration break_even_time_ = 200us;
  // Rises with each tick for which the other kind would have been cheaper, and falls with any
  // other.
  int vote_count_ = 0;
  FullStateRequest request_;  // The union of all so far.
  Tick full_state_tick_ = 0;
};

}  // namespace tickwire
