#pragma once

#include "runtime/game/fork_server.h"
#include "runtime/process/node_config.h"
#include "tickwire/game.h"

namespace tickwire {

// The exit status of a drain or cordon that has left replicas or results behind. Unlike after a
// crash, a service manager must not restart the node.
inline constexpr int kExitIncompleteStop = 3;

struct NodeOutcome {
  Status status;        // An error if the node could not start. Later errors go to its log.
  int exit_status = 0;  // Valid if `status` is OK.
};

// Runs a node on the calling thread, which must be the only one of the process. Returns after:
//   SIGTERM   a drain, or its timeout, which is an error.
//   SIGINT    flushing the journal. The node's matches fail over.
//   a cordon, when the last match has ended.
// SIGHUP reloads the key directory and the API's certificate.
NodeOutcome run_node(NodeConfig config, const GameDefinition& game, const ForkServer& fork_server);

}  // namespace tickwire
