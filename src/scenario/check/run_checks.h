// The checks of every run that need no journal: aborts, refusals, disconnects, resumption and the
// minimum snapshot rate. Each is judged after the run, when all faults are known.
#pragma once

#include "scenario/runner/run_state.h"

namespace tickwire {

// True if faults took more replicas of `match` at once during `interval` than it tolerates.
[[nodiscard]] bool has_lost_too_many_replicas(const RunState& state, const TrackedMatch& match,
                                              const TimeInterval& interval);

// Returns one message per check that failed.
[[nodiscard]] std::vector<std::string> list_run_failures(const RunState& state);

}  // namespace tickwire
