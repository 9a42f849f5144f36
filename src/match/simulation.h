// Advances the state of a match by calling the game. Match is the interface.
#pragma once

#include <atomic>
#include <bitset>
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

// Functions that call the game pass its exceptions on. One tick is: begin_tick, apply_seat_change
// for each change, complete_tick, hash_input_tick or save_game, and finish_tick.
class Simulation final : public TickContext {
 public:
  // `state` must outlive the simulation.
  Simulation(MatchState& state, MatchSetup setup);

  // Both require GameStatus::kUnused. The first commits tick 0, and the second leaves the game
  // outdated until `attach_game`.
  Status start_game();
  std::unique_ptr<Game> detach_game();
  // `game` has been restored to the match's tick.
  void attach_game(std::unique_ptr<Game> game);
  // Returns the output of Game::save, which is valid until this thread calls it again.
  [[nodiscard]] ByteSpan save_game() const;
  // Returns the previous instance.
  MatchSetup replace_game(MatchSetup setup);
  // Call when the state has advanced without the game.
  void set_outdated();

  // `frame.round_trips` must stay unchanged until `complete_tick` has returned.
  void begin_tick(const Frame& frame, bool is_primary);
  // Returns false, and does nothing, if `change` does not fit its seat.
  bool apply_seat_change(const SeatChange& change);
  // Runs the frame's commands and inputs and the game's step, and seals the world.
  Status complete_tick(const Frame& frame);
  // Returns the state hash of the completed tick as an input frame.
  std::uint64_t hash_input_tick();
  // Call when the tick has been committed.
  void finish_tick();
  // Has the events, the end, the result, the replies, the kicks and the prior event counts of the
  // tick.
  [[nodiscard]] const Frame& get_outputs() const { return outputs_; }
  // Removes the round trips that the game has not read since `begin_tick`.
  void remove_unread_round_trips(Frame& frame) const;

  [[nodiscard]] const MatchSetup& get_setup() const { return setup_; }
  [[nodiscard]] GameStatus get_game_status() const { return game_status_; }
  [[nodiscard]] PlayerIndex get_executing_player() const { return executing_player_; }
  [[nodiscard]] const CrashHook& get_crash_hook() const { return crash_hook_; }
  void set_crash_hook(CrashHook hook) { crash_hook_ = std::move(hook); }
  // See Match::set_execution_observer.
  void set_execution_observer(std::function<void()> observer) {
    execution_observer_ = std::move(observer);
  }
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
  void kick(PlayerIndex player) override;
  void finish(std::string result) override;

 private:
  void set_executing_player(PlayerIndex player) {
    executing_player_.store(player, std::memory_order_relaxed);
  }
  // Sets the executing player, and calls the observer.
  void announce_executing_player(PlayerIndex player);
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

  // Of the tick in progress.
  bool is_catching_up_ = false;
  bool is_in_backend_command_ = false;
  bool is_primary_ = true;  // Game::start runs on the first primary.
  std::span<const FrameRoundTrip> round_trips_;
  std::bitset<kMaxPlayerCount + kMaxSpectatorCount> is_round_trip_read_;  // By player.
  std::vector<const FrameInput*> inputs_with_entered_objects_;
  Frame outputs_;
  std::vector<PlayerIndex> kicked_players_;
  Status error_;
  std::atomic<PlayerIndex> executing_player_ = kNoPlayer;
  CrashHook crash_hook_;
  std::function<void()> execution_observer_;
};

}  // namespace tickwire
