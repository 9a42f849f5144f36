// An instance of the game that has not run: the result of GameDefinition::create_match.
#pragma once

#include "match/match_spec.h"
#include "tickwire/game.h"

namespace tickwire {

// Calls GameDefinition::create_match, which may take seconds. Requires a valid `spec`. Returns an
// exception of the game as kInternal.
Result<MatchSetup> create_match_setup(const GameDefinition& game, const MatchSpec& spec);

// Returns a copy of `game` for one call of Match::create or Match::load, which then uses `setup`
// instead of a new instance.
[[nodiscard]] GameDefinition bind_match_setup(GameDefinition game, MatchSetup setup);

}  // namespace tickwire
