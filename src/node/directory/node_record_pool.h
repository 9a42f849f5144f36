// Lets the nodes of one process share equal records. Otherwise the memory of a simulation would be
// dominated by each node's copy of every other node's record.
#pragma once

#include <mutex>
#include <unordered_map>

#include "node/services/node_list.h"

namespace tickwire {

// Thread-safe.
class NodeRecordPool {
 public:
  // Returns a record that equals `record`.
  [[nodiscard]] std::shared_ptr<const NodeRecord> intern_record(NodeRecord record) {
    const std::scoped_lock lock(mutex_);
    auto& versions = records_[record.control_plane.id];
    std::erase_if(versions, [](const auto& version) { return version.use_count() == 1; });
    for (const auto& version : versions) {
      if (*version == record) {
        return version;
      }
    }
    return versions.emplace_back(std::make_shared<const NodeRecord>(std::move(record)));
  }

 private:
  std::mutex mutex_;
  std::unordered_map<WorkerId, NodeList::Nodes> records_;  // By run.
};

}  // namespace tickwire
