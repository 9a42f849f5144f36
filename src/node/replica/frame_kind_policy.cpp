#include "node/replica/frame_kind_policy.h"

namespace tickwire {
namespace {

// Both kinds cost the same for a tick that takes the primary this long as an input frame: a fixed
// part, and a part for each byte of the deltas. Near the fixed part, input frames win by their
// size.
constexpr Duration kBreakEvenTickCost = 200us;
constexpr Duration kBreakEvenByteCost = 12ns;
// What a byte of the deltas adds to the primary's tick.
constexpr Duration kEncodeByteCost = 12ns;
// A change to state frames makes each standby load the level again, so it needs a clear gain.
constexpr double kStateFrameMargin = 1.5;

}  // namespace

void FrameKindPolicy::select_kind(Frame& frame) {
  const MatchSpec& spec = match_.get_spec();
  bool uses_state = match_.uses_state_frames() && spec.standby_count > 0;
  if (vote_count_ >= spec.tick_rate && spec.standby_count > 0) {
    vote_count_ = 0;
    uses_state = !uses_state;
  }
  frame.has_diverged = match_.has_diverged() || diverged_tick_ != 0;
  if (diverged_tick_ > full_state_tick_) {
    full_state_tick_ = frame.tick;
    frame.kind = FrameKind::kFullState;
  } else if (uses_state || frame.has_diverged || !match_.is_deterministic()) {
    frame.kind = FrameKind::kState;
  }
}

void FrameKindPolicy::record_frame(const Frame& frame) {
  if (frame.kind != FrameKind::kInput) {
    delta_bytes_ = frame.state_change.count_delta_bytes();
  }
}

void FrameKindPolicy::record_tick_cost(Duration duration) {
  const auto byte_count = static_cast<std::int64_t>(delta_bytes_);
  const Duration break_even = kBreakEvenTickCost + kBreakEvenByteCost * byte_count;
  const bool is_other_cheaper = match_.uses_state_frames()
                                    ? duration - kEncodeByteCost * byte_count < break_even
                                    : duration > break_even * kStateFrameMargin;
  vote_count_ = std::max(vote_count_ + (is_other_cheaper ? 1 : -1), 0);
}

}  // namespace tickwire
