// Checks of a node's machine and etcd, for `doctor` and for the log of a starting node.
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
  std::string check;  // A fixed name, such as "etcd_version".
  std::string message;
};

// Reads each member's state and flags. Blocks for at most 1 s per request.
std::vector<Finding> diagnose_etcd(const EtcdOptions& options);

// Checks etcd, the keys, the API's certificate, the addresses, socket buffers, UDP GSO, the cores
// and the data directory's fsync. Changes nothing that a running node uses.
std::vector<Finding> diagnose_node(const NodeConfig& config);

}  // namespace tickwire
