// Detects running workers of a release before 0.4.0. A registration names only the game's build, so
// a worker's release is inferred from the calls that it answers.
#pragma once

#include "node/control/worker_directory.h"

namespace tickwire {

// Probes a sample of the workers of each other build. Calls `handle_detection` for each worker that
// answers a call of all releases, but not a call that 0.4.0 has added.
void probe_older_release(WorkerContext& context, WorkerDirectory& directory,
                         const std::function<void()>& handle_detection);

}  // namespace tickwire
