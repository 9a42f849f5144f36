#pragma once

#include <tickwire/relevance.h>

#include "map.h"

namespace shooter {

// Selects the bodies that no wall hides from the viewer's avatar, with a margin of a tile at both
// ends, so that a body is in the view before it comes around a corner. Spectators receive all.
std::shared_ptr<const tickwire::RelevanceRule> make_line_of_sight_rule(const Map& map);

}  // namespace shooter
