#pragma once

#include "runtime/process/node_config.h"
#include "tickwire/game.h"

namespace tickwire {

// Runs a node on the calling thread, which must be the only one of the process. Returns after:
//   SIGTERM   a drain, or its timeout, which is an error.
//   SIGINT    flushing the journal. The node's matches fail over.
//   a cordon, when the last match has ended.
// SIGHUP reloads the key directory and the API's certificate.
Status run_node(NodeConfig config, const GameDefinition& game);

}  // namespace tickwire
