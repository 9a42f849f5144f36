// Determines the outcome of matches that have lost their quorum, or marks them as unresolved.
#pragma once

#include "node/voting/voter_registry.h"

namespace tickwire {

// One per control plane. It watches the node's own matches and the store's stale rows, and passes
// each outcome to `registry`. Any number of nodes may recover one match at once.
class OutcomeRecovery {
 public:
  OutcomeRecovery(ServiceContext& context, VoterRegistry& registry);

 private:
  ServiceContext& context_;
  VoterRegistry& registry_;
};

}  // namespace tickwire
