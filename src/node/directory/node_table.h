// Merges the node records from the store, from peers and from the disk.
#pragma once

#include "common/time.h"
#include "node/services/node_list.h"

namespace tickwire {

class NodeRecordPool;

// Within one run of a node, the higher sequence wins. Between two runs, the one that was alive
// later wins. So neither a restored store nor a delayed message brings back an older record.
class NodeTable {
 public:
  // `pool` may be null, and must otherwise outlive the table.
  explicit NodeTable(NodeRecordPool* pool = nullptr) : pool_(pool) {}

  // The run of `record` was alive at `alive_time`, on the local clock. While its registration
  // `is_expired`, its workers are listed as LoadLevel::kUnavailable.
  void merge_record(NodeRecord record, TimePoint alive_time, bool is_expired = false);
  void remove_nodes_silent_since(TimePoint time);

  [[nodiscard]] bool contains_node(std::string_view name) const;
  // True if `build_list` would return another list than at its last call.
  [[nodiscard]] bool has_changed() const { return has_changed_; }
  [[nodiscard]] std::shared_ptr<const NodeList> build_list();
  // Increases when a run is added, deregistered or removed, but not with its load.
  [[nodiscard]] std::uint64_t get_membership_version() const { return membership_version_; }

 private:
  struct Entry {
    std::shared_ptr<const NodeRecord> record;
    TimePoint alive_time = TimePoint::min();

    [[nodiscard]] std::string_view get_name() const { return record->get_name(); }
  };

  [[nodiscard]] std::shared_ptr<const NodeRecord> share_record(NodeRecord record) const;

  NodeRecordPool* pool_;
  std::vector<Entry> entries_;            // Sorted by name. Includes deregistered nodes.
  std::shared_ptr<const NodeList> list_;  // The last result of `build_list`.
  std::uint64_t listed_membership_version_ = 0;
  bool has_changed_ = false;
  std::uint64_t membership_version_ = 0;
};

}  // namespace tickwire
