// Chooses the machines of witnesses by rendezvous hashing, so that any node can guess them.
#pragma once

#include "node/services/node_list.h"
#include "node/services/service_context.h"
#include "node/voting/voting_messages.h"
#include "replication/replica_host.h"

namespace tickwire {

// Returns all of `nodes`, by descending hash of `match_id` and their machine.
[[nodiscard]] NodeList::Nodes rank_nodes(const NodeList& nodes, std::string_view match_id);

// One per worker. Implements the functions of ReplicaHost that have the same names.
class WitnessPlacer {
 public:
  explicit WitnessPlacer(ServiceContext& context) : context_(context) {}

  void find_witness(const std::string& match_id, const WitnessRequest& request,
                    Callback<const Result<VoterEndpoint>&> callback);

 private:
  // Tries `candidates` in order.
  void create_witness(const CreateWitnessRequest& request, std::vector<WorkerEndpoint> candidates,
                      Callback<const Result<VoterEndpoint>&> callback);
  void dismiss_witness(const VoterEndpoint& witness, Incarnation incarnation);

  ServiceContext& context_;
  std::map<std::string, TimePoint> failure_times_;  // By node.
  // By node, for those whose last answer took longer than half the usual timeout.
  std::map<std::string, Duration> long_round_trips_;
};

}  // namespace tickwire
