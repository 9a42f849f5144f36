// Plays a match back from the journals of its nodes. It applies the recorded state, and simulates
// only the ticks of a deterministic game that were recorded as inputs.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tickwire/game.h"

namespace tickwire {

// Both ends are included.
struct TickRange {
  Tick first_tick = 0;
  Tick last_tick = 0;
  bool operator==(const TickRange&) const = default;
};

struct ReplayInfo {
  std::string match_id;
  MatchInfo match;
  // The first tick is 0 unless the journals of the match's first replicas are missing.
  Tick first_tick = 0;
  Tick last_tick = 0;
  Tick saved_tick = 0;  // Events of later ticks may never have reached a client.
  // Each names a file and an offset. The replay uses only data that is intact.
  std::vector<std::string> corruptions;
  // The ticks that the match is known to have run, and whose frames are in none of the directories.
  std::vector<TickRange> missing_ticks;
};

struct ReplayPlayer {
  PlayerIndex player = 0;
  std::string player_id;
  bool is_spectator = false;
  bool is_connected = false;
  bool is_ai = false;
};

// A command if `command` is set, and otherwise an input.
struct ReplayInput {
  PlayerIndex player = 0;
  InputSequence sequence = 0;
  Input input;
  ViewTime view_time;  // As the hit tests used it.
  std::optional<Bytes> command;
};

struct ReplayEvent {
  Event event;
  Audience audience;
};

// The bytes that a tick cost each standby and each journal.
struct ReplayFrameSize {
  bool is_state_frame = false;
  std::size_t total_bytes = 0;
  // The parts of a state frame for the change of the World and of the output of Game::save.
  std::size_t world_bytes = 0;
  std::size_t saved_state_bytes = 0;
};

// Part of tickwire::node and tickwire::server. Not thread-safe.
//
//   auto replay = Replay::open(game, {"/var/lib/tickwire"}, "match-1");
//   while (!replay->is_at_end() && replay->advance().is_ok()) { draw replay->get_world() }
class Replay {
 public:
  // Searches `directories` for journals: pass the data directories of any of the match's nodes, or
  // a directory above them. The replay starts at the first tick. `game` must outlive it, and be
  // the build that played the match.
  static Result<Replay> open(const GameDefinition& game,
                             const std::vector<std::filesystem::path>& directories,
                             const std::string& match_id);
  Replay(Replay&& other) noexcept;
  Replay& operator=(Replay&& other) noexcept;
  ~Replay();

  // Both verify the state hash of every tick that they pass, and return kDataLoss if the game
  // does not reproduce it. After such an error, the replay is at the last tick that it verified.
  //
  // Goes to `tick`, in either direction. Returns kNotFound, and stays, if the journals lack it. It
  // skips a divergence if the match had changed to state frames by `tick`.
  Status seek(Tick tick);
  // Goes to the next tick that the journals have. Returns kFailedPrecondition at the end.
  Status advance();
  [[nodiscard]] bool is_at_end() const;

  [[nodiscard]] const ReplayInfo& get_info() const;
  // These describe the current tick. The reference is valid until the next `seek` or `advance`.
  [[nodiscard]] const World& get_world() const;
  [[nodiscard]] std::uint64_t get_state_hash() const;
  [[nodiscard]] std::shared_ptr<const RelevanceRule> get_relevance_rule() const;
  // Returns what the server sent to `viewer`, which must be the index of a player or spectator.
  [[nodiscard]] World project_view(PlayerIndex viewer) const;
  [[nodiscard]] std::vector<ReplayPlayer> list_players() const;
  // The inputs and backend commands are empty at the first tick, and at the first after a gap.
  [[nodiscard]] std::vector<ReplayInput> list_inputs() const;
  [[nodiscard]] std::vector<std::string> list_backend_commands() const;
  // With `viewer`, only the events whose audience included it, and none from before its join.
  [[nodiscard]] std::vector<ReplayEvent> list_events(
      std::optional<PlayerIndex> viewer = std::nullopt) const;
  // Returns nullopt at the first tick, and at the first after a gap.
  [[nodiscard]] std::optional<ReplayFrameSize> get_frame_size() const;
  // The argument of TickContext::finish, at the last tick of a match that ended.
  [[nodiscard]] std::optional<std::string> get_result() const;

 private:
  struct State;
  explicit Replay(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace tickwire
