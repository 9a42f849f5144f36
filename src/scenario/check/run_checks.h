// The checks of every run that need no journal: aborts, refusals, disconnects, resumption and the
// minimum snapshot rate. Each is judged after the run, when all faults are known.
#pragma once

#include "scenario/runner/run_state.h"

namespace tickwire {

// Returns one message per check that failed.
[[nodiscard]] std::vector<std::string> list_run_failures(const RunState& state);

}  // namespace tickwire
