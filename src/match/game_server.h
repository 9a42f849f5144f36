// The game's side of the protocol of match/game_protocol.h.
#pragma once

#include "match/game_protocol.h"
#include "match/simulation.h"

namespace tickwire {

// The bytes of a response are the concatenation of these.
using GameResponseParts = std::array<ByteSpan, 8>;

// Runs one instance of a game for a worker. Performs no I/O and reads no clock. Any thread may call
// it, but only one at a time.
class GameServer {
 public:
  // Both references must outlive the server. `executing_player` always holds the player whose join,
  // input or command the game is handling, or kNoPlayer.
  GameServer(const GameDefinition& game, std::atomic<PlayerIndex>& executing_player,
             FaultHook fault_hook = {})
      : game_(game), executing_player_(executing_player), fault_hook_(std::move(fault_hook)) {}

  // Call it before the first request.
  void set_level_load_starter(LevelLoadStarter starter) {
    level_load_starter_ = std::move(starter);
  }
  // Times some ticks and the custom relevance rule. Without a clock, their durations are zero.
  void set_clock(std::function<TimePoint()> read_clock) { read_clock_ = std::move(read_clock); }
  // Adds a message to the response that is being made, for a call that has no TickContext.
  void add_log_message(LogLevel level, std::string_view text);

  // Returns the response, which is valid until the next call. An exception of the game is the
  // response's error.
  GameResponseParts handle_request(const GameRequest& request);
  // Also true if only the relevance rule has failed.
  [[nodiscard]] bool has_request_failed() const {
    return !header_.status.is_ok() || !selection_.error.empty();
  }

 private:
  Status serve(const LoadGameRequest& request);
  Status serve(const StartGameRequest& request);
  Status serve(const RestoreGameRequest& request);
  Status serve(const RunTickRequest& request);
  Status serve(const SaveGameRequest& request);
  Status serve(const SelectObjectsRequest& request);
  Status serve(const LoadLevelRequest& request);
  static Status serve(const HeartbeatRequest& /*request*/) { return {}; }

  [[nodiscard]] Status require_status(GameStatus status) const;
  void write_outputs(bool needs_saved_state, const ViewerMask& viewers, Duration duration);
  void select_objects(const World& world, const ViewerMask& viewers);

  const GameDefinition& game_;
  std::atomic<PlayerIndex>& executing_player_;
  FaultHook fault_hook_;
  LevelLoadStarter level_load_starter_;
  std::function<TimePoint()> read_clock_ = [] { return TimePoint(); };
  std::optional<MatchState> state_;  // Without events, commands and hashes.
  std::optional<Simulation> simulation_;
  std::optional<ObjectMask> mask_;  // Only with a custom relevance rule.
  Frame frame_;
  Selection selection_;
  GameResponseHeader header_;
  Bytes body_;
  Bytes header_bytes_;
  Bytes saved_state_;
  GameResponseParts parts_;  // The first two are `header_bytes_` and `body_`.
};

}  // namespace tickwire
