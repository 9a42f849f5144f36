// The deterministic state machine of one match replica.
#pragma once

#include <memory>

#include "match/event_log.h"
#include "match/fault_injection.h"
#include "match/frame.h"
#include "match/game_log.h"
#include "match/match_spec.h"
#include "match/seat_table.h"

namespace tickwire {

class Simulation;

// Performs no I/O and reads no clock. Not thread-safe. After any error from a step, the state is
// incomplete: further steps return that error, and `get_tick` stays at the last good tick.
class Match {
 public:
  // Validates `spec` and runs Game::start: the match is at tick 0, term 0.
  static Result<std::unique_ptr<Match>> create(const GameDefinition& game, const MatchSpec& spec);
  // Returns kDataLoss if `checkpoint` is corrupt or Game::load does not restore the saved state,
  // and kFailedPrecondition if it is of another build or schema. The spec is in the checkpoint.
  static Result<std::unique_ptr<Match>> load(const GameDefinition& game, ByteSpan checkpoint);
  ~Match();

  // The primary's step. Requires `frame.tick == get_tick() + 1` and a match that is not over.
  // First normalizes the frame: drops the seat changes that do not fit their seat and the inputs of
  // free seats, sorts inputs by player, and clamps input values and view times. Then simulates and
  // fills the outputs. Returns kInternal if the game throws or exceeds a limit, or if an input's
  // sequence is not its seat's next. `is_primary` is the value of TickContext::is_primary.
  Status produce_frame(Frame& frame, bool is_primary = true);
  // The step of a standby or a replay. Returns kDataLoss if the frame does not follow this state or
  // the outputs differ, which means that the replica has diverged; kInternal if the game throws.
  Status apply_frame(const Frame& frame);

  // Returns the whole state, compressed, with all events so far. Equal states give equal bytes.
  [[nodiscard]] Result<Bytes> save_checkpoint() const;

  // Returns a checkpoint without the events before `first_event`, which is the next event of the
  // replica that will apply it.
  [[nodiscard]] Result<Bytes> save_update(EventSequence first_event) const;
  // A step that jumps to the later tick of `update`. References to the world, the seats and the
  // events stay valid. `game` is the one that the match was created with.
  Status apply_update(const GameDefinition& game, ByteSpan update);

  [[nodiscard]] const MatchSpec& get_spec() const;
  [[nodiscard]] Tick get_tick() const;
  // These two are of the last frame.
  [[nodiscard]] Term get_term() const;
  [[nodiscard]] std::uint64_t get_state_hash() const;
  [[nodiscard]] const World& get_world() const;
  [[nodiscard]] const std::shared_ptr<const RelevanceRule>& get_relevance_rule() const;
  [[nodiscard]] const SeatTable& get_seat_table() const;
  [[nodiscard]] const EventLog& get_event_log() const;
  // True after the frame with `is_last`.
  [[nodiscard]] bool is_over() const;
  [[nodiscard]] const std::string& get_result() const;
  // Returns the output of Game::save, for diagnostics.
  [[nodiscard]] Result<Bytes> save_private_state() const;

  // Runs game code outside a step, such as the relevance rule. Returns its exception as kInternal,
  // and `is_executing` attributes its crash to this match.
  Status call_game_code(const std::function<void()>& function) const;

  // These three are safe in a signal handler on the thread that steps the match.
  [[nodiscard]] bool is_executing() const;
  [[nodiscard]] static bool is_executing_on_this_thread();  // Any match.
  // The player whose join, input or command the game is handling, or kNoPlayer.
  [[nodiscard]] PlayerIndex get_executing_player() const;

  // Replaces raise_segmentation_fault.
  void set_crash_hook(CrashHook hook);
  // `handler` receives the messages of TickContext::log, first those of Game::start.
  void set_log_handler(GameLogHandler handler);

 private:
  explicit Match(std::unique_ptr<Simulation> simulation);

  // Runs `step` unless an earlier one failed, and keeps its error.
  template <class Step>
  Status run_step(Step step);

  std::unique_ptr<Simulation> simulation_;
  Status error_;
};

}  // namespace tickwire
