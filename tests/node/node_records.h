#pragma once

#include <fmt/format.h>

#include "node/services/node_list.h"

namespace tickwire::test {

// Returns "node-<index>" of build "test", on a machine of its own and in one of three zones.
inline NodeRecord make_node_record(int index, int worker_count = 1) {
  NodeRecord record;
  record.control_plane.id = static_cast<WorkerId>(index + 1) * 1000;
  record.control_plane.node = fmt::format("node-{}", index);
  record.control_plane.machine = fmt::format("machine-{}", index);
  record.control_plane.zone = fmt::format("zone-{}", index % 3);
  record.sequence = 1;
  record.build = "test";
  for (int count = 1; count <= worker_count; ++count) {
    record.workers.push_back({record.control_plane});
    record.workers.back().endpoint.id += count;
  }
  return record;
}

inline NodeList make_node_list(const std::vector<NodeRecord>& records) {
  NodeList::Nodes nodes;
  for (const NodeRecord& record : records) {
    nodes.push_back(std::make_shared<const NodeRecord>(record));
  }
  return NodeList(std::move(nodes));
}

}  // namespace tickwire::test
