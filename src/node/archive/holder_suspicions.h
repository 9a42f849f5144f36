// A silent holder may be serving its copies on the other side of a partition. So it stays listed
// while it vetoes, which it does as long as it reaches the store.
#pragma once

#include <map>

#include "node/services/worker_context.h"
#include "replication/store/worker_suspicion.h"

namespace tickwire {

// All copies of a worker share one suspicion per silent holder.
class HolderSuspicions {
 public:
  explicit HolderSuspicions(WorkerContext& context) : context_(context) {}

  // Returns those of `nodes` that are not in `silent_holders`, or have failed to veto within the
  // last `verdict_lifetime`. Starts a suspicion for each other node that has none.
  std::vector<std::string> select_unvetoed_nodes(std::vector<std::string> nodes,
                                                 const std::vector<WorkerEndpoint>& silent_holders,
                                                 Duration verdict_lifetime);

 private:
  struct Entry {
    WorkerSuspicion suspicion;
    bool is_confirmed = false;
  };

  void poll_suspicion(WorkerId worker_id, Duration verdict_lifetime);

  WorkerContext& context_;
  std::map<WorkerId, Entry> entries_;
};

}  // namespace tickwire
