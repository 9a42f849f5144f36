// Records the effect of a tick in a state frame, and applies it without the game.
#pragma once

#include <memory>

#include "match/game_protocol.h"
#include "match/match_state.h"
#include "snapshot/format/codec_plan.h"

namespace tickwire {

// Returns kInternal if a state frame cannot carry `size` bytes of Game::save.
Status validate_saved_size(std::size_t size, Tick tick);

class StateFrameCodec {
 public:
  // `state` must outlive the codec.
  explicit StateFrameCodec(MatchState& state) : state_(state) {}

  // Call these two around the simulation of a tick, with no other match's tick on this thread in
  // between. The second requires a sealed world. It fills the deltas and the random state of
  // `frame`, and returns kInternal if they or `private_bytes` exceed their limit.
  void begin_tick();
  Status record_change(ByteSpan private_bytes, Frame& frame);
  // Adds the whole state to `frame`, which has been committed. Makes it a plain state frame if that
  // is too large.
  void record_full_state(Frame& frame) const;

  // Both commit the tick. They return kDataLoss if `frame` cannot be applied, which leaves the
  // state incomplete. `apply_full_state` replaces everything except the events and the previous
  // state hash.
  Status apply_change(const Frame& frame);
  Status apply_full_state(const Frame& frame);

  // Advances the seats, the world and the random state by a tick that another process has run, and
  // seals the world. Removes from `frame` what Simulation::run_tick removes. Returns kInternal if
  // `outputs` do not fit `frame`, which leaves the state incomplete.
  Status apply_outputs(Frame& frame, const TickOutputs& outputs);

 private:
  const CodecPlan& get_plan();
  [[nodiscard]] bool apply_seat_changes(const Frame& frame);
  [[nodiscard]] bool apply_inputs_and_kicks(const Frame& frame, const StateChange& change);
  Status commit_verified_tick(const Frame& frame);

  MatchState& state_;
  std::shared_ptr<const CodecPlan>
      plan_;  // Plans are shared per thread, so it is set on first use.
};

}  // namespace tickwire
