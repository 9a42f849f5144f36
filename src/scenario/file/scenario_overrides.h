// Applies `--set key=value` to a parsed scenario file.
#pragma once

#include <toml++/toml.h>

#include <string_view>

#include "tickwire/status.h"

namespace tickwire {

// The value is TOML, or else a string. In [[link]] and [[fault]], "link.KEY" sets every entry,
// and "link.0.KEY" or "link.NAME.KEY" one of them. The new nodes have no source position.
Status apply_scenario_override(toml::table& root, std::string_view assignment);

}  // namespace tickwire
