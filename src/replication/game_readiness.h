// What a replica reports of its game.
#pragma once

#include <cstdint>

#include "tickwire/types.h"

namespace tickwire {

// What the game of a replica needs before it can run the next tick. Takeovers, handovers, the list
// of ready standbys and the abort all depend on it.
enum class GameReadiness : std::uint8_t {
  kUnused,    // Only a call of Game::restore.
  kCurrent,   // Nothing.
  kOutdated,  // The end of a load or a restore.
  kLost,      // A frame with the saved state, because its process has ended after an input frame.
};

[[nodiscard]] constexpr bool is_outdated(GameReadiness readiness) {
  return readiness >= GameReadiness::kOutdated;
}

// What the receivers of a primary have asked for with Replica::request_full_state.
struct FullStateRequest {
  Tick tick = 0;              // The latest at which one has failed, or 0 if none is waiting.
  bool has_diverged = false;  // False if they have only lost their games.
};

}  // namespace tickwire
