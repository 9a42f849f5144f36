// The server side of a game: what a studio implements, and what it may call during a tick.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tickwire/event.h"
#include "tickwire/input.h"
#include "tickwire/log_level.h"
#include "tickwire/parameters.h"
#include "tickwire/random.h"
#include "tickwire/relevance.h"
#include "tickwire/world.h"

namespace tickwire {

// The limits of one tick of a game that is not deterministic: the output of Game::save, and the
// encoded change of the World. Exceeding either ends the match with an error.
inline constexpr std::size_t kMaxSavedStateBytes = std::size_t{1} << 20;
inline constexpr std::size_t kMaxWorldDeltaBytes = std::size_t{1} << 20;
inline constexpr std::size_t kMaxCommandReplyBytes = 4096;
inline constexpr std::size_t kMaxLogMessageBytes = 1024;
inline constexpr int kMaxLogMessagesPerSecond = 10;  // Per match, after an initial burst.

inline constexpr std::size_t kMaxLevelNameBytes = 256;

// The base of whatever MatchSetup::load_level returns.
class Level {
 public:
  virtual ~Level() = default;
};

// Valid during one call into the Game.
class TickContext {
 public:
  virtual ~TickContext() = default;

  // `get_world().get_tick()` is the tick that is being produced.
  virtual World& get_world() = 0;
  // Seeded per match, and saved in checkpoints.
  virtual Random& get_random() = 0;
  // True for ticks that run late, in a batch, after a failover. The same on every replica.
  [[nodiscard]] virtual bool is_catching_up() const = 0;
  // False on a standby and in a replay. Use it for effects outside the match, such as telemetry: a
  // deterministic game's state and events must not depend on it. If the primary fails before a tick
  // is replicated, the next primary runs that tick number again.
  [[nodiscard]] virtual bool is_primary() const = 0;

  // Returns the primary's smoothed estimate, or nullopt if `player` is not connected or has not
  // been measured yet. The frame records each value that is read, so the state may depend on it.
  virtual std::optional<std::chrono::milliseconds> get_round_trip_time(PlayerIndex player) = 0;

  // Writes `message` to the node's log with the match id and the tick, on the primary only. Never
  // blocks. The message is escaped, so it may contain players' text. It is truncated to
  // kMaxLogMessageBytes, and dropped and counted above kMaxLogMessagesPerSecond.
  virtual void log(LogLevel level, std::string_view message) = 0;

  // Exceeding kMaxEventBytes or kMaxEventsPerTick ends the match with an error.
  virtual void emit_event(EventType type, ByteSpan payload, Audience audience) = 0;
  template <EventPayload Payload>
  void emit(EventType type, const Payload& payload, Audience audience = {}) {
    emit_event(type, std::as_bytes(std::span(&payload, 1)), audience);
  }

  // Returns the field as a player saw it at `time`, interpolated, or nullopt if `id` did not exist
  // then. Requires TypeOptions::rewindable.
  [[nodiscard]] virtual std::optional<std::int32_t> rewind(ViewTime time, ObjectId id,
                                                           IntField field) const = 0;
  [[nodiscard]] virtual std::optional<float> rewind(ViewTime time, ObjectId id,
                                                    FloatField field) const = 0;

  // Sets the backend's reply to the command that Game::handle_backend_command is handling, and does
  // nothing in any other call. Exceeding kMaxCommandReplyBytes ends the match with an error.
  virtual void set_command_reply(std::string_view /*reply*/) {}

  // Makes every replica load the level `name` in the background, after which the game gets
  // Game::handle_level_load. Returns false, and does nothing, until that call for an earlier
  // request. An empty name, or one above kMaxLevelNameBytes, ends the match with an error.
  virtual bool request_level(std::string_view /*name*/) { return false; }

  // Asks for `count` AI players from the next tick on. They get `handle_join`, `apply_input` and
  // `handle_leave` as clients do. They take only free player seats, and a client that finds no free
  // seat replaces one. Call it in every `step`, because a failover can lose one tick's call.
  virtual void set_ai_player_count(std::size_t /*count*/) {}
  // Sets the input of the AI player `player` for the next tick, and does nothing for another seat.
  // The frame records it as a client's input, so choosing it need not be deterministic.
  virtual void set_ai_input(PlayerIndex /*player*/, const Input& /*input*/) {}
  [[nodiscard]] virtual bool is_ai_player(PlayerIndex /*player*/) const { return false; }

  // Removes a player or spectator at the end of this tick, and invalidates its existing tokens.
  virtual void kick(PlayerIndex player) = 0;
  // Ends the match with this tick. The backend fetches `result`, of at most kMaxResultBytes.
  virtual void finish(std::string result) = 0;
};

struct JoinInfo {
  PlayerIndex player = 0;
  std::string_view player_id;
  std::string_view player_data;  // From the connect token, as the backend issued it.
  bool is_spectator = false;
  bool is_ai = false;  // An AI player has an empty id and no data.
};

enum class LeaveReason : std::uint8_t {
  kQuit,
  kTimedOut,  // The grace period after a disconnect has passed.
  kKicked,
  kCrashedGame,  // The player's input has crashed the game.
};

// One match. The primary runs it, and the standbys receive the World and the output of `save` after
// every tick, so the game need not be deterministic. Within a tick the order is: seat changes,
// backend commands, each player's inputs and commands, then `step`. On a node, each instance has a
// process of its own, so an exception, a crash or an endless loop affects this match only.
class Game {
 public:
  virtual ~Game() = default;

  // Populates the world of a new match. An instance that continues a match gets `restore` instead.
  virtual void start(TickContext& context) = 0;

  virtual void handle_join(TickContext& context, const JoinInfo& join) = 0;
  // The seat is kept for a grace period after a disconnect.
  virtual void handle_disconnect(TickContext& /*context*/, PlayerIndex /*player*/) {}
  virtual void handle_reconnect(TickContext& /*context*/, PlayerIndex /*player*/) {}
  virtual void handle_leave(TickContext& context, PlayerIndex player, LeaveReason reason) = 0;

  // Called exactly once per input, in sequence order: usually once per tick and player, and more
  // often while a backlog drains. Call the function that client prediction uses from here.
  virtual void apply_input(TickContext& context, InputContext& input) = 0;
  // Called for a connected player for whom this tick has no input.
  virtual void handle_missing_input(TickContext& /*context*/, PlayerIndex /*player*/) {}
  // `command` comes from an untrusted client, in order with its inputs.
  virtual void handle_player_command(TickContext& /*context*/, PlayerIndex /*player*/,
                                     ByteSpan /*command*/) {}
  // Called once per `command_id`. Answer with `context.set_command_reply`.
  virtual void handle_backend_command(TickContext& /*context*/, std::string_view /*command*/) {}
  // The backend has ended the match with this tick. Called after `step`, unless the game has
  // already called `context.finish`. Call that here to supply a result.
  virtual void handle_end_request(TickContext& /*context*/) {}

  // Passes the level that replaces the current one. Called just before `handle_level_load` reports
  // a success, and before `restore` if the match has changed its level.
  virtual void set_level(std::unique_ptr<Level> /*level*/) {}
  // The outcome of TickContext::request_level, as the first call of a tick. Unless `status` is OK,
  // a replica has failed to load the level, and the current one stays.
  virtual void handle_level_load(TickContext& /*context*/, std::string_view /*name*/,
                                 const Status& /*status*/) {}

  virtual void step(TickContext& context) = 0;

  // Appends all state that is not in the World to `output`. It may run after every tick, and the
  // bytes that have changed go to each standby.
  virtual void save(Bytes& /*output*/) const {}
  // Continues the match from the World and the output of `save` at one tick. Called once, on an
  // instance that has not run. Both arguments are valid only
  // during the call. Players may be waiting for it after a failover, so load the level in
  // GameDefinition::create_match. An error ends the match.
  virtual Status restore(const World& /*world*/, ByteSpan saved) { return load(saved); }
  // Override this instead of `restore` if the saved bytes suffice.
  virtual Status load(ByteSpan /*saved*/) { return {}; }
};

struct MatchInfo {
  MatchParameters parameters;
  std::size_t player_capacity = 0;
  int tick_rate = 0;
  std::string match_id{};
};

struct MatchSetup {
  std::unique_ptr<Game> game;
  std::shared_ptr<const RelevanceRule> relevance = make_whole_world_rule();
  std::map<TypeId, std::size_t> capacities{};  // Overrides TypeOptions::capacity.
  // Promises that the same calls give bit-identical state in every instance, also after `restore`:
  // the game reads no clock, file or address, and iterates over no unordered container. Standbys
  // then repeat the simulation whenever that costs less than receiving the state.
  bool is_deterministic = false;
  // For TickContext::request_level. It runs on a thread of its own while the match ticks, and may
  // outlast the Game, so it must not use that.
  std::function<Result<std::unique_ptr<Level>>(const std::string& name)> load_level{};
};

struct GameDefinition {
  std::string name;
  // Change it with every change of the simulation. A match runs only on nodes of one build.
  std::string build;
  std::shared_ptr<const Schema> schema;
  std::vector<ParameterSpec> parameters{};
  // Called on every replica, from any thread. After an error, up to four other nodes are tried.
  std::function<Result<MatchSetup>(const MatchInfo&)> create_match;
  // Optional. A node calls it once at its start, and all its game processes share the memory that
  // it fills. It must leave no thread running. An error stops the node. Replays and simulations do
  // not call it, so have it fill a cache that `create_match` would otherwise fill.
  std::function<Status()> load_shared_assets{};
};

}  // namespace tickwire
