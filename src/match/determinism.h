// Tests that a game gives bit-identical results in every instance, also after a save and a load.
#pragma once

#include <optional>
#include <string>

#include "match/match.h"

namespace tickwire {

struct Divergence {
  enum class Cause : std::uint8_t {
    kSecondInstance,  // Another instance with the same inputs, not the primary, differs.
    kSaveAndLoad,     // An instance that was saved and loaded differs, or cannot be loaded.
    kRecording,       // The instances agree with each other, but not with the recorded frame.
  };

  Cause cause = Cause::kSecondInstance;
  Tick tick = 0;
  std::string object;  // Its type and id; empty if the difference is not in an object.
  std::string field;
  std::string description;
};

// Runs three instances in lockstep. The third is replaced by its own checkpoint at an interval.
class DeterminismVerifier {
 public:
  // `create_match` is called three times, and returns equal states unless the game is at fault.
  // `game` must outlive the verifier. Requires `reload_interval > 0`.
  static Result<DeterminismVerifier> create(
      const GameDefinition& game,
      const std::function<Result<std::unique_ptr<Match>>()>& create_match, Tick reload_interval);

  // Runs the inputs of `frame` and fills its outputs. If `is_recorded`, it already has outputs,
  // which are compared too. An error is one of the first instance, such as an exception. Requires
  // that no divergence was found.
  Status run_tick(Frame& frame, bool is_recorded);

  [[nodiscard]] const std::optional<Divergence>& get_divergence() const { return divergence_; }
  [[nodiscard]] const Match& get_match() const { return *reference_; }

 private:
  DeterminismVerifier(const GameDefinition& game, Tick reload_interval)
      : game_(&game), reload_interval_(reload_interval) {}

  void reload_instance();
  void compare_instance(const Match& other, const Status& step_status, Divergence::Cause cause);

  const GameDefinition* game_;
  Tick reload_interval_;
  std::unique_ptr<Match> reference_;
  std::unique_ptr<Match> second_;
  std::unique_ptr<Match> reloaded_;
  Frame frame_copy_;
  std::optional<Divergence> divergence_;
};

// Invents the inputs of a match: players join, hold random controls for random times, miss and
// catch up inputs, disconnect, rejoin and leave.
class RandomFrameSource {
 public:
  explicit RandomFrameSource(std::uint64_t seed) : random_(seed) {}

  // Overwrites `frame` with inputs for the next tick of `match`.
  void fill_frame(const Match& match, Frame& frame);

 private:
  std::optional<SeatChange::Kind> draw_seat_change(SeatState state);
  void add_inputs(const Match& match, PlayerIndex player, Frame& frame);

  Random random_;
  std::array<Input, kMaxPlayerCount> held_inputs_{};
};

}  // namespace tickwire
