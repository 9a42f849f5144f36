#pragma once

#include <string>

#include "common/serialization.h"
#include "tickwire/game.h"

namespace tickwire {

// Everything that is fixed when a match is created.
struct MatchSpec {
  std::string match_id;
  std::string build;       // GameDefinition::build. Empty in a request means the node's own.
  std::uint64_t seed = 0;  // 0 in a request means a random one.
  std::size_t player_capacity = 64;
  std::size_t spectator_capacity = kMaxSpectatorCount;
  int tick_rate = 60;
  int standby_count = 2;
  ParameterValues parameters;
  // Enables the commands of match/fault_injection.h. Production nodes refuse such a match.
  bool allows_fault_injection = false;

  TICKWIRE_FIELDS(match_id, build, seed, player_capacity, spectator_capacity, tick_rate,
                  standby_count, parameters, allows_fault_injection)
  bool operator==(const MatchSpec&) const = default;
};

// Match ids and player ids have 1 to kMaxIdentifierBytes characters from A-Z, a-z, 0-9, and "-_.:".
// `label` names the value in the error.
Status validate_identifier(std::string_view label, std::string_view value);

// Checks the limits of `spec`, and its parameters against `game`.
Status validate_match_spec(const MatchSpec& spec, const GameDefinition& game);

}  // namespace tickwire
