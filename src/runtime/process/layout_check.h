// Which failures a cluster's machines and zones let its matches survive.
#pragma once

#include "node/services/node_list.h"
#include "runtime/process/diagnostics.h"

namespace tickwire {

[[nodiscard]] Finding describe_cluster_layout(const NodeList& nodes);

// Describes the nodes that are registered in the store. Blocks.
Finding check_cluster_layout(const StoreOptions& store);

}  // namespace tickwire
