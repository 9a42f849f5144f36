// Advances the state of a match by calling the game. Match is the interface.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "match/fault_injection.h"
#include "match/game_log.h"
#include "match/match_state.h"

namespace tickwire {

enum class GameStatus : std::uint8_t {
  kUnused,    // The instance has not run, so it can be restored.
  kCurrent,   // It has simulated the match's last tick.
  kOutdated,  // The match has advanced without it, or there is no instance yet.
};

// Functions that call the game pass its exceptions on. One tick is: run_tick, optionally save_game,
// and finish_tick. It changes the world, the seats, the random state and the rewind history.
class Simulation final : public TickContext {
 public:
  // `state` must outlive the simulation.
  Simulation(MatchState& state, MatchSetup setup);

  // Both require GameStatus::kUnused. The first produces the outputs of tick 0. The second calls
  // restore_game_instance with the world and the private state.
  Status start_game();
  Status restore_game(bool requires_equal_bytes);
  // Returns the output of Game::save, in a buffer that this thread's next call overwrites.
  [[nodiscard]] Bytes& save_game() const;
  // Returns the previous instance.
  MatchSetup replace_game(MatchSetup setup);
  // Call when the state has advanced without the game.
  void set_outdated();

  // Runs the seat changes, commands and inputs of `frame` and the game's step, and seals the world.
  // Removes from `frame` the changes that do not fit their seat, and the inputs of free seats.
  Status run_tick(Frame& frame, bool is_primary);
  // Call when the tick has been committed.
  void finish_tick();
  // These two are the members of TickOutputs.
  [[nodiscard]] const Frame& get_outputs() const { return outputs_; }
  [[nodiscard]] const ViewerMask& get_read_round_trips() const { return read_round_trips_; }

  LevelCache& get_level_cache() { return level_cache_; }
  [[nodiscard]] const MatchSetup& get_setup() const { return setup_; }
  [[nodiscard]] GameStatus get_game_status() const { return game_status_; }
  // The player whose join, input or command the game is handling, or kNoPlayer.
  [[nodiscard]] PlayerIndex get_executing_player() const { return *executing_player_; }
  // Keeps that player in `location`, which must outlive the simulation.
  void publish_executing_player(std::atomic<PlayerIndex>& location) {
    executing_player_ = &location;
  }
  [[nodiscard]] const FaultHook& get_fault_hook() const { return fault_hook_; }
  void set_fault_hook(FaultHook hook) { fault_hook_ = std::move(hook); }
  void set_log_handler(GameLogHandler handler) { log_.set_handler(std::move(handler)); }

  // Unlike `emit_event`, this validates nothing.
  void append_event(EventType type, ByteSpan payload, Audience audience);
  // Keeps the first error, which the tick then returns.
  void verify_world();
  void record_error(std::string_view message);

  World& get_world() override { return state_.world; }
  Random& get_random() override { return state_.random; }
  [[nodiscard]] bool is_catching_up() const override { return is_catching_up_; }
  [[nodiscard]] bool is_primary() const override { return is_primary_; }
  std::optional<std::chrono::milliseconds> get_round_trip_time(PlayerIndex player) override;
  void log(LogLevel level, std::string_view message) override;
  void emit_event(EventType type, ByteSpan payload, Audience audience) override;
  [[nodiscard]] std::optional<std::int32_t> rewind(ViewTime time, ObjectId id,
                                                   IntField field) const override;
  [[nodiscard]] std::optional<float> rewind(ViewTime time, ObjectId id,
                                            FloatField field) const override;
  void set_command_reply(std::string_view reply) override;
  bool request_level(std::string_view name) override;
  void set_ai_player_count(std::size_t count) override { state_.ai_requests.player_count = count; }
  void set_ai_input(PlayerIndex player, const Input& input) override;
  [[nodiscard]] bool is_ai_player(PlayerIndex player) const override {
    return state_.seats.is_ai(player);
  }
  void kick(PlayerIndex player) override;
  void finish(std::string result) override;

 private:
  void set_executing_player(PlayerIndex player) {
    executing_player_->store(player, std::memory_order_relaxed);
  }
  void begin_tick(const Frame& frame, bool is_primary);
  // Returns false, and does nothing, if `change` does not fit its seat.
  bool apply_seat_change(const SeatChange& change);
  void emit_seat_event(EventType type, const SeatChange& change);
  Status finish_level_request(const LevelOutcome& outcome);
  Status complete_tick(const Frame& frame);
  bool change_seat(const SeatChange& change);
  void run_backend_command(std::string_view command);
  void run_inputs(std::span<const FrameInput> inputs);
  void run_input(const FrameInput& entry);
  // Returns the time at which the viewer of `time` has drawn the object `id`.
  [[nodiscard]] ViewTime get_drawn_time(ViewTime time, ObjectId id) const;

  MatchState& state_;
  std::shared_ptr<const WorldLayout> layout_;
  MatchSetup setup_;
  GameStatus game_status_;
  GameLog log_;
  LevelCache level_cache_;

  // Of the tick in progress.
  bool is_catching_up_ = false;
  bool is_in_backend_command_ = false;
  bool is_primary_ = true;  // Game::start runs on the first primary.
  std::span<const FrameRoundTrip> round_trips_;
  ViewerMask read_round_trips_{};
  std::vector<const FrameInput*> inputs_with_entered_objects_;
  Frame outputs_;
  std::vector<PlayerIndex> kicked_players_;
  Status error_;
  std::atomic<PlayerIndex> unpublished_player_ = kNoPlayer;
  std::atomic<PlayerIndex>* executing_player_ = &unpublished_player_;
  FaultHook fault_hook_;
};

}  // namespace tickwire
