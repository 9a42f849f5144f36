#include "node/replica/frame_kind_policy.h"

namespace tickwire {
namespace {

// An input frame costs each standby the game's step. A state frame costs it this factor of the
// primary's encode time, to receive, apply and journal the deltas, and about one more datagram.
constexpr double kStandbyCostFactor = 0.75;
constexpr Duration kDatagramCost = 35us;
// What a round trip adds to a standby's step: the process switches, and the copies of the World.
constexpr Duration kSwitchCost = 25us;
constexpr Duration kWorldKibCost = 330ns;
// A longer round trip shows a process that is slow to answer, also on a standby.
constexpr Duration kMaxColdRoundTrip = 200us;
// Each state frame moves the break-even time by this fraction of it, and each tick has this weight
// in the mean step time.
constexpr int kStepDivisor = 16;
// A change to state frames makes each standby load the level again, so it needs a clear gain.
constexpr double kStateFrameMargin = 1.5;

// A standby runs its frames in a row with warm caches, so it needs at most half as long as the
// primary, whose `round_trip` excludes the game's own time.
Duration estimate_standby_round_trip(Duration round_trip, const World& world) {
  const auto world_kib = static_cast<std::int64_t>(world.get_words().size_bytes() >> 10);
  return std::max(std::min(round_trip / 2, kSwitchCost + kWorldKibCost * world_kib),
                  round_trip - kMaxColdRoundTrip);
}

}  // namespace

void FrameKindPolicy::select_kind(Frame& frame) {
  const MatchSpec& spec = match_.get_spec();
  bool uses_state = match_.uses_state_frames() && spec.standby_count > 0;
  if (vote_count_ >= spec.tick_rate && spec.standby_count > 0) {
    vote_count_ = 0;
    uses_state = !uses_state;
  }
  frame.has_diverged = match_.has_diverged() || request_.has_diverged;
  const bool needs_full_state = request_.tick > full_state_tick_;
  full_state_tick_ = needs_full_state ? frame.tick : full_state_tick_;
  if (match_.is_deterministic() && match_.get_last_saved_size() > kMaxSavedStateBytes) {
    return;  // The game would save its state, and the frame would still become an input frame.
  }
  if (needs_full_state) {
    frame.kind = FrameKind::kFullState;
  } else if (uses_state || frame.has_diverged || !match_.is_deterministic()) {
    frame.kind = FrameKind::kState;
  }
}

void FrameKindPolicy::record_frame(const Frame& frame, const TickCost& cost) {
  step_time_ += (cost.step_time - step_time_) / kStepDivisor;
  const int standby_count = match_.get_spec().standby_count;
  if (standby_count == 0) {
    return;
  }
  const bool is_state_frame = frame.kind != FrameKind::kInput;
  if (is_state_frame) {
    const auto sample =
        kDatagramCost + cost.encode_time * (kStandbyCostFactor + 1.0 / standby_count);
    // Follows the median, which a preempted tick does not move.
    break_even_time_ +=
        break_even_time_ / (sample > break_even_time_ ? kStepDivisor : -kStepDivisor);
  }
  if (cost.game_time) {
    standby_step_time_ =
        *cost.game_time +
        estimate_standby_round_trip(cost.step_time - *cost.game_time, match_.get_world());
  }
  const Duration repeated_time = standby_step_time_.value_or(cost.step_time);
  const bool is_other_cheaper = is_state_frame
                                    ? repeated_time < break_even_time_
                                    : repeated_time > break_even_time_ * kStateFrameMargin;
  vote_count_ = std::max(vote_count_ + (is_other_cheaper ? 1 : -1), 0);
}

}  // namespace tickwire
