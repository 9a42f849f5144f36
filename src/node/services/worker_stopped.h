#pragma once

#include <cstddef>

namespace tickwire {

// A worker sends this to its control plane when its drain or cordon is complete: it has no
// replica and no voter, has written all its outbox files, and accepts no further one until it
// gets a WorkerReopening.
struct WorkerStopped {
  std::size_t worker_index = 0;
  std::size_t uncordon_count = 0;  // The message is obsolete after a further uncordon.
};

// The control plane sends this to its stopped workers while a match requires this node's vote. That
// match may be unable to continue without a standby here, so they accept the standbys of stalled
// matches again. After a message without `is_open`, each worker sends a new WorkerStopped.
struct WorkerReopening {
  bool is_open = false;
  std::size_t uncordon_count = 0;  // As in WorkerStopped.
};

}  // namespace tickwire
