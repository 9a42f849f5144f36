// The messages between a worker and the process of one game instance. The worker sends one request
// at a time. See docs/game-processes.md.
#pragma once

#include <variant>

#include "match/ai_players.h"
#include "match/frame.h"
#include "match/game_log.h"
#include "match/match_spec.h"
#include "match/private_state.h"

namespace tickwire {

inline constexpr std::uint32_t kGameProtocolVersion = 3;
inline constexpr std::size_t kMaxGameMessageBytes = std::size_t{512} << 20;

// The first request. Creates the instance, and is answered with GameTraits.
struct LoadGameRequest {
  MatchSpec spec;
  TICKWIRE_FIELDS(spec)
};

// Runs Game::start on an unused instance, and is answered with the TickOutputs of tick 0.
struct StartGameRequest {};

// Runs Game::restore on an unused instance. The response has no body.
struct RestoreGameRequest {
  Tick tick = 0;
  ByteSpan state_section;             // See MatchState::save_section.
  bool requires_equal_bytes = false;  // See restore_game_instance.
  TICKWIRE_FIELDS(tick, state_section, requires_equal_bytes)
};

// Runs the next tick, and is answered with TickOutputs.
struct RunTickRequest {
  ByteSpan frame;  // Encoded. Its outputs are ignored, except `first_event`.
  bool is_primary = false;
  bool needs_saved_state = false;
  // No client gets a snapshot of this tick, unless it is the last, so no custom relevance rule
  // runs.
  bool skips_selection = false;
  std::uint64_t previous_state_hash = 0;  // For a SavedStateDigest.
  TICKWIRE_FIELDS(frame, is_primary, needs_saved_state, skips_selection, previous_state_hash)
};

// Answered with the output of Game::save.
struct SaveGameRequest {};

// Evaluates a custom relevance rule on any world, and is answered with a Selection.
struct SelectObjectsRequest {
  ViewerMask viewers{};
  ByteSpan world;  // From WorldAccess::save.
  TICKWIRE_FIELDS(viewers, world)
};

// Drops the levels that `levels` lacks, and is answered with a std::optional<LevelOutcome>. If
// `waits`, it loads the current level. Otherwise it starts or continues the load of the requested
// one.
struct LoadLevelRequest {
  LevelState levels;
  bool waits = false;
  TICKWIRE_FIELDS(levels, waits)
};

// Shows that the process of an unused instance still serves requests. It does not call the game.
struct HeartbeatRequest {};

using GameRequest =
    std::variant<LoadGameRequest, StartGameRequest, RestoreGameRequest, RunTickRequest,
                 SaveGameRequest, SelectObjectsRequest, LoadLevelRequest, HeartbeatRequest>;

// Starts each response. The body follows it if `status` is OK.
struct GameResponseHeader {
  Status status;
  std::vector<GameLogMessage> log_messages;
  TICKWIRE_FIELDS(status, log_messages)
};

// What a worker needs of a MatchSetup.
struct GameTraits {
  enum class Relevance : std::uint8_t { kWholeWorld, kRadius, kCustom };

  std::uint64_t schema_hash = 0;
  std::map<std::uint8_t, std::size_t> capacities;  // By type index.
  bool is_deterministic = false;
  Relevance relevance = Relevance::kWholeWorld;
  double radius = 0;

  [[nodiscard]] std::map<TypeId, std::size_t> get_capacities() const;
  // Returns a setup without a game. `custom_rule` is its rule for Relevance::kCustom.
  [[nodiscard]] MatchSetup to_setup(std::shared_ptr<const RelevanceRule> custom_rule) const;
  TICKWIRE_FIELDS(schema_hash, capacities, is_deterministic, relevance, radius)
};

[[nodiscard]] GameTraits get_game_traits(const MatchSetup& setup, const Schema& schema);

// The results of a custom relevance rule for one world.
struct Selection {
  ViewerMask viewers{};
  Bytes masks;          // The words of an ObjectMask for each of `viewers`, in order.
  std::string error;    // The first exception of the rule. `viewers` lacks those that caused one.
  Duration duration{};  // Of the rule's calls.
  TICKWIRE_FIELDS(viewers, masks, error, duration)
};

// What a game has done in one tick.
struct TickOutputs {
  // Has only the events, the end, the result, the requested level, the replies, and of
  // `state_change` the random state, the kicks and the prior event counts.
  Frame frame;
  ViewerMask read_round_trips{};           // The players whose round trip the game has read.
  Bytes saved_state;                       // The output of Game::save, if it was requested.
  std::optional<SavedStateDigest> digest;  // Replaces a large `saved_state`, except in tick 0.
  Selection selection;  // On a primary with a custom rule, for the occupied seats.
  AiRequests ai_requests;
  Duration duration{};  // Of Simulation::run_tick. Zero if this tick was not timed.
  ByteSpan world;       // The arrays of WorldAccess::get_arrays, concatenated.
};

// Appends the start of the encoding of TickOutputs. The saved state, the masks of `selection` and
// the world must follow it, so that the sender copies each only once.
void write_tick_outputs(ByteWriter& writer, const Frame& frame, const ViewerMask& read_round_trips,
                        std::size_t saved_state_size, const std::optional<SavedStateDigest>& digest,
                        const Selection& selection, const AiRequests& ai_requests,
                        Duration duration);
// Returns kInternal if `body` is malformed or exceeds a limit. `outputs.world` points into it.
Status read_tick_outputs(ByteSpan body, TickOutputs& outputs);

// Returns the kInternal error for a `part` of a response that no correct game process sends.
[[nodiscard]] Status make_invalid_response_error(std::string_view part);

}  // namespace tickwire
