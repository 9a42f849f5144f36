#pragma once

#include <cstddef>

namespace tickwire {

// A worker sends this to its control plane when its drain or cordon is complete: it has no
// replica and no voter, has written all its outbox files, and accepts no further one.
struct WorkerStopped {
  std::size_t worker_index = 0;
  std::size_t uncordon_count = 0;  // The message is obsolete after a further uncordon.
};

}  // namespace tickwire
