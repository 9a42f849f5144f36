// The state of a match, and the calls into the game that advance it. Match is the interface.
#pragma once

#include <atomic>
#include <bitset>
#include <memory>
#include <vector>

#include "match/checkpoint.h"
#include "match/fault_injection.h"
#include "match/game_log.h"
#include "match/rewind_history.h"
#include "match/seat_table.h"

namespace tickwire {

// Functions that call the game pass its exceptions on. One tick is: begin_tick, apply_seat_change
// for each change, complete_tick and commit_tick.
class Simulation final : public TickContext {
 public:
  // Calls GameDefinition::create_match. Follow it with `start` or `load`.
  static Result<std::unique_ptr<Simulation>> create(const GameDefinition& game, MatchSpec spec);
  Simulation(const GameDefinition& game, MatchSpec spec, MatchSetup setup,
             const std::shared_ptr<const WorldLayout>& layout);

  Status start();
  Status load(const Checkpoint& checkpoint);
  // As `load`, for a simulation that has run: the checkpoint has only the events that it lacks.
  Status load_update(const GameDefinition& game, const Checkpoint& checkpoint);
  [[nodiscard]] Bytes save(const EventLog& events) const;
  [[nodiscard]] Bytes save_private_state() const;

  // `frame.round_trips` must stay unchanged until `complete_tick` has returned.
  void begin_tick(const Frame& frame, bool is_primary);
  // Returns false, and does nothing, if `change` does not fit its seat.
  bool apply_seat_change(const SeatChange& change);
  // Runs the frame's commands and inputs, and the game's step.
  Status complete_tick(const Frame& frame);
  // Makes the tick the match's last. A tick that failed or diverged is never committed.
  void commit_tick(const Frame& frame);
  // Removes the round trips that the game has not read since `begin_tick`.
  void remove_unread_round_trips(Frame& frame) const;

  [[nodiscard]] const CheckpointHeader& get_header() const { return header_; }
  [[nodiscard]] const SeatTable& get_seat_table() const { return seats_; }
  [[nodiscard]] const EventLog& get_event_log() const { return events_; }
  [[nodiscard]] const RewindHistory& get_rewind_history() const { return rewind_history_; }
  [[nodiscard]] const std::shared_ptr<const RelevanceRule>& get_relevance_rule() const {
    return setup_.relevance;
  }
  [[nodiscard]] PlayerIndex get_executing_player() const { return executing_player_; }
  void set_crash_hook(CrashHook hook) { crash_hook_ = std::move(hook); }
  void set_log_handler(GameLogHandler handler) { log_.set_handler(std::move(handler)); }

  World& get_world() override { return world_; }
  Random& get_random() override { return random_; }
  [[nodiscard]] bool is_catching_up() const override { return is_catching_up_; }
  [[nodiscard]] bool is_primary() const override { return is_primary_; }
  std::optional<std::chrono::milliseconds> get_round_trip_time(PlayerIndex player) override;
  void log(LogLevel level, std::string_view message) override;
  void emit_event(EventType type, ByteSpan payload, Audience audience) override;
  [[nodiscard]] std::optional<std::int32_t> rewind(ViewTime time, ObjectId id,
                                                   IntField field) const override;
  [[nodiscard]] std::optional<float> rewind(ViewTime time, ObjectId id,
                                            FloatField field) const override;
  void kick(PlayerIndex player) override;
  void finish(std::string result) override;

 private:
  void set_executing_player(PlayerIndex player) {
    executing_player_.store(player, std::memory_order_relaxed);
  }
  void run_backend_command(std::string_view command);
  void run_inputs(std::span<const FrameInput> inputs);
  void run_input(const FrameInput& entry);
  void append_event(EventType type, ByteSpan payload, Audience audience);
  // Ends the tick: records the rewind history and computes the state hash.
  void seal_state();
  // Keeps the first error, which the tick then returns.
  void record_error(std::string_view message);

  CheckpointHeader header_;
  MatchSetup setup_;
  World world_;
  Random random_;
  SeatTable seats_;
  EventLog events_;
  RewindHistory rewind_history_;
  Tick next_private_hash_tick_ = 0;
  GameLog log_;

  // Of the tick in progress.
  bool is_catching_up_ = false;
  bool is_primary_ = true;  // Game::start runs on the first primary.
  bool is_finishing_ = false;
  std::span<const FrameRoundTrip> round_trips_;
  std::bitset<kMaxPlayerCount + kMaxSpectatorCount> is_round_trip_read_;  // By player.
  EventSequence first_event_ = 1;
  std::vector<PlayerIndex> kicked_players_;
  Bytes hash_input_;
  Status error_;
  std::atomic<PlayerIndex> executing_player_ = kNoPlayer;
  CrashHook crash_hook_ = raise_segmentation_fault;
};

}  // namespace tickwire
