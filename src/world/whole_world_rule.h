#pragma once

#include "tickwire/relevance.h"

namespace tickwire {

// True for the result of make_whole_world_rule, which hides no object from any viewer.
[[nodiscard]] bool is_whole_world_rule(const RelevanceRule& rule);

}  // namespace tickwire
