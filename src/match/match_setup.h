// Creates an instance of the game.
#pragma once

#include "match/match_spec.h"

namespace tickwire {

// Returns kInvalidArgument if no match of `game` could be created.
Status validate_game_definition(const GameDefinition& game);

// Returns kFailedPrecondition if `spec` names another build than that of `game`.
Status validate_match_build(const MatchSpec& spec, const GameDefinition& game);

// `overrides` is MatchSetup::capacities.
Result<std::shared_ptr<const WorldLayout>> create_match_layout(
    const GameDefinition& game, const MatchSpec& spec,
    const std::map<TypeId, std::size_t>& overrides);

// Validates `spec` and calls GameDefinition::create_match, which may take seconds. Returns the
// game's exception as kInternal. Safe on any thread.
Result<MatchSetup> create_match_setup(const GameDefinition& game, const MatchSpec& spec);

}  // namespace tickwire
