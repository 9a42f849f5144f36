// Checks that a node lowers its snapshot rate to the minimum before it refuses work.
#pragma once

#include "scenario/runner/run_state.h"

namespace tickwire {

// True if the node that refused had reported the minimum rate, and its clients' sockets confirm it.
[[nodiscard]] bool had_minimum_rate(const RunState& state, const NodeRefusal& refusal);

}  // namespace tickwire
