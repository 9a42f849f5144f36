// The state machine of one match replica.
#pragma once

#include <memory>

#include "match/checkpoint.h"
#include "match/command_table.h"
#include "match/frame.h"
#include "match/game_log.h"
#include "match/game_protocol.h"
#include "match/match_setup.h"
#include "match/seat_table.h"

namespace tickwire {

// A worker's match has no game, and takes the TickOutputs of a game process. A replay or a test
// passes a game, which the steps then call.
//
// Performs no I/O and reads no clock. Not thread-safe. After any error from a step, the state is
// incomplete: further steps return that error until `recover_frame` has reached a full state, and
// `get_tick` stays at the last good tick.
class Match {
 public:
  // Runs Game::start: the match is at tick 0, term 0. `setup` is from create_match_setup.
  static Result<std::unique_ptr<Match>> create(const GameDefinition& game, MatchSpec spec,
                                               MatchSetup setup);
  // Returns kDataLoss if `checkpoint` is corrupt, and kFailedPrecondition if it is of another build
  // or schema. The spec is in the checkpoint. The game stays unused until a tick is simulated.
  // If `setup.game` is null, the game is outdated until `replace_game`.
  static Result<std::unique_ptr<Match>> load(const GameDefinition& game, ByteSpan checkpoint,
                                             MatchSetup setup);
  // These two call create_match_setup, which may take seconds.
  static Result<std::unique_ptr<Match>> create(const GameDefinition& game, const MatchSpec& spec);
  static Result<std::unique_ptr<Match>> load(const GameDefinition& game, ByteSpan checkpoint);
  // Creates a match without a game, from the outputs of Game::start in another process.
  static Result<std::unique_ptr<Match>> create(const GameDefinition& game, MatchSpec spec,
                                               MatchSetup setup, TickOutputs& outputs);
  ~Match();

  // Adds the seat changes and inputs that the game has requested for its AI players in the last
  // tick. Call it once for a new frame, after those of the clients have been added.
  void add_ai_players(Frame& frame) const;
  // The primary's step. Requires `frame.tick == get_tick() + 1` and a match that is not over.
  // First normalizes the frame: drops the seat changes that do not fit their seat and the inputs of
  // free seats, sorts inputs by player, and clamps input values and view times. Then simulates and
  // fills the outputs. Returns kInternal if the game throws or exceeds a limit, or if an input's
  // sequence is not its seat's next. `is_primary` is the value of TickContext::is_primary.
  // `frame.kind` selects the outputs. It is lowered if a state frame would exceed a limit and the
  // game is deterministic, or if the full state is too large.
  Status produce_frame(Frame& frame, bool is_primary = true);
  // The step of a standby or a replay: simulates an input frame, and applies a state frame without
  // the game. Returns kDataLoss if the frame does not follow this state or the outputs differ,
  // which means that the replica has diverged; kInternal if the game throws.
  // Also accepts an abort frame.
  Status apply_frame(const Frame& frame);
  // Returns the abort frame that follows the last good tick, and applies it. Works after an error
  // too. Requires a match that is neither over nor aborted.
  Frame produce_abort_frame(Term term, MatchAbort abort);
  // As `apply_frame`, but simulates a state frame too, so that the game instance stays current.
  Status simulate_frame(const Frame& frame);
  // After `apply_frame` or `simulate_frame` has failed, pass the failed frame and each later one,
  // up to a FrameKind::kFullState. The match is then at that tick, with an outdated game.
  Status recover_frame(const Frame& frame);

  // The steps for a game in another process. Pass a new frame to `prepare_frame` before the game
  // gets it. The last two then act as their namesakes, and return kInternal if `outputs` are
  // invalid. They overwrite `outputs.saved_state`.
  void prepare_frame(Frame& frame) const;
  [[nodiscard]] bool needs_saved_state(const Frame& frame) const;
  // `handle_step_end` is called between the update of the state and the encoding of the outputs.
  Status produce_frame(Frame& frame, TickOutputs& outputs,
                       const std::function<void()>& handle_step_end = {});
  Status simulate_frame(const Frame& frame, TickOutputs& outputs);
  // Returns kDataLoss unless `frame` follows the last tick.
  [[nodiscard]] Status validate_order(const Frame& frame) const;
  // Makes the next step fail with `error`, unless one has failed already.
  void set_error(Status error);
  // True if the match has the output of Game::save for its tick. Without a game, a checkpoint and
  // `save_state_section` require that.
  [[nodiscard]] bool has_saved_state() const;
  // The size of the latest output of Game::save, which may be of an earlier tick.
  [[nodiscard]] std::size_t get_last_saved_size() const;
  void set_saved_state(ByteSpan saved_state);
  // The same without a copy, for more than kMaxSavedStateBytes.
  void set_large_saved_state(SharedBytes saved_state);
  // Returns such a state once it is of an earlier tick, so that another thread can free it.
  [[nodiscard]] SharedBytes take_stale_saved_state();
  [[nodiscard]] StateSection save_state_section() const;
  // Takes the relevance rule and the determinism of `setup`, which has no game.
  void set_game_traits(MatchSetup setup);

  // Calls Game::restore if the game is unused. The steps that simulate do that themselves. If
  // `requires_equal_bytes`, returns kDataLoss unless Game::save then writes the restored bytes.
  Status restore_game(bool requires_equal_bytes);
  // True if the game has run and the match has since advanced without it. No tick can then be
  // simulated before `replace_game`.
  [[nodiscard]] bool is_game_outdated() const;
  [[nodiscard]] bool is_game_unused() const;
  // True after a state frame or a checkpoint.
  [[nodiscard]] bool can_replace_game() const;
  // Installs an unused game with its relevance rule, and returns the previous ones. Requires
  // `can_replace_game()`.
  MatchSetup replace_game(MatchSetup setup);
  [[nodiscard]] bool is_deterministic() const;
  // MatchSetup::capacities, which is all that applying state frames needs of `create_match`.
  [[nodiscard]] const std::map<TypeId, std::size_t>& get_capacities() const;

  // Returns the whole state, compressed, with all events so far. Equal states give equal bytes.
  [[nodiscard]] Result<Bytes> save_checkpoint() const;
  // Copies the same state without compressing it, and leaves out the events before `first_event`.
  [[nodiscard]] Result<CheckpointContent> capture_checkpoint(EventSequence first_event) const;

  // Starts loading the members that the following functions read into the cache.
  void prefetch_state() const;
  [[nodiscard]] const MatchSpec& get_spec() const;
  [[nodiscard]] Tick get_tick() const;
  // True unless the last step was an input frame.
  [[nodiscard]] bool uses_state_frames() const;
  // These three describe the last frame. A checkpoint does not store `has_diverged`.
  [[nodiscard]] bool has_diverged() const;
  [[nodiscard]] Term get_term() const;
  [[nodiscard]] std::uint64_t get_state_hash() const;
  [[nodiscard]] const World& get_world() const;
  [[nodiscard]] const std::shared_ptr<const RelevanceRule>& get_relevance_rule() const;
  [[nodiscard]] const SeatTable& get_seat_table() const;
  [[nodiscard]] const LevelState& get_levels() const;
  // Of the players' seats, those that are neither occupied nor reserved in the next tick.
  [[nodiscard]] std::size_t count_free_seats() const;
  [[nodiscard]] const CommandTable& get_command_table() const;
  [[nodiscard]] const EventLog& get_event_log() const;
  // For dropping and prepending old events. Only a step may append.
  EventLog& get_event_log();
  // A checkpoint lacks these, so set them after `load` if the match is to omit events from one.
  [[nodiscard]] const EventTerms& get_event_terms() const;
  void set_event_terms(EventTerms terms);
  // Returns the term of the frame that has the event before `sequence`, or get_term() if unknown.
  [[nodiscard]] Term find_term_before(EventSequence sequence) const;
  // True after the frame with `is_last`.
  [[nodiscard]] bool is_over() const;
  // Has a value after an abort frame. A checkpoint lacks it, so set it after `load`.
  [[nodiscard]] const std::optional<MatchAbort>& get_abort() const;
  void set_abort(std::optional<MatchAbort> abort);
  // True while steps return the error of an earlier one.
  [[nodiscard]] bool has_failed() const { return !error_.is_ok(); }
  [[nodiscard]] const Status& get_error() const { return error_; }
  [[nodiscard]] const std::string& get_result() const;
  // Returns the output of Game::save, for diagnostics.
  [[nodiscard]] Result<Bytes> save_private_state() const;

  // `handler` receives the messages of TickContext::log, first those of Game::start.
  void set_log_handler(GameLogHandler handler);

 private:
  struct Parts;

  explicit Match(std::unique_ptr<Parts> parts);
  static Result<std::unique_ptr<Match>> construct(const GameDefinition& game, MatchSpec spec,
                                                  MatchSetup setup);

  // Runs `step` unless an earlier one failed, and keeps its error.
  template <class Step>
  Status run_step(Step step);
  Status prepare_game(bool requires_equal_bytes);
  // These three commit a tick whose world is sealed. They overwrite `saved_state`.
  Status commit_start(const Frame& outputs, Bytes& saved_state);
  Status commit_produced_frame(Frame& frame, const Frame& outputs,
                               const ViewerMask& read_round_trips, Bytes& saved_state,
                               const std::optional<SavedStateDigest>& digest = {});
  Status commit_simulated_frame(const Frame& frame, const Frame& outputs, Bytes& saved_state,
                                const std::optional<SavedStateDigest>& digest = {});
  Status record_state(Frame& frame, Bytes& saved_state,
                      const std::optional<SavedStateDigest>& digest);
  // Runs `step` on a copy of `frame`, and returns kDataLoss if it removes a part of that.
  template <class Step>
  Status repeat_frame(const Frame& frame, Step step);
  void commit_abort_frame(const Frame& frame);
  [[nodiscard]] ByteSpan get_private_bytes() const;

  std::unique_ptr<Parts> parts_;
  Tick skipped_frame_count_ = 0;  // By `recover_frame`.
  Status error_;
};

}  // namespace tickwire
