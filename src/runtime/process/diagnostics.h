// Checks of a node's machine, store and cluster, for `doctor`.
#pragma once

#include <string>
#include <vector>

#include "runtime/process/node_config.h"

namespace tickwire {

// An error keeps a node from working. A warning costs a promise or performance.
enum class Severity : std::uint8_t { kOk, kWarning, kError };

std::string_view to_string(Severity severity);

struct Finding {
  Severity severity = Severity::kOk;
  std::string check;  // A fixed name, such as "disk_space".
  std::string message;
};

// Checks the connection, the schema and the replication settings. Blocks.
std::vector<Finding> diagnose_store(const StoreOptions& options);

// Checks the store, the cluster's layout, the keys, the API's certificate, the addresses, socket
// buffers, UDP GSO, the cores and the data directory's fsync. Changes nothing that a running node
// uses.
std::vector<Finding> diagnose_node(const NodeConfig& config);

}  // namespace tickwire
