#pragma once

#include "cli/command_line.h"
#include "match/match_spec.h"

namespace tickwire {

// Adds --set NAME=VALUE, which fills `spec.parameters`. `game` and `spec` must outlive `command`.
CLI::Option* add_parameter_option(CLI::App& command, const GameDefinition& game, MatchSpec& spec);

}  // namespace tickwire
