#include "node/directory/node_table.h"

#include <utility>

namespace tickwire {

void NodeTable::merge_record(NodeRecord record, TimePoint alive_time, bool is_expired) {
  if (is_expired) {
    for (WorkerRecord& worker : record.workers) {
      worker.load = LoadLevel::kUnavailable;
    }
  }
  Entry& entry = entries_[record.get_name()];
  const bool is_same_run =
      entry.record && entry.record->control_plane.id == record.control_plane.id;
  if (is_same_run ? record.sequence >= entry.record->sequence && record != *entry.record
                  : !entry.record || alive_time > entry.alive_time) {
    has_changed_ = true;
    membership_version_ += is_same_run && record.state == entry.record->state ? 0 : 1;
    entry.record = std::make_shared<const NodeRecord>(std::move(record));
  }
  entry.alive_time = std::max(entry.alive_time, alive_time);
}

void NodeTable::remove_nodes_silent_since(TimePoint time) {
  if (std::erase_if(entries_, [&](const auto& entry) { return entry.second.alive_time < time; }) >
      0) {
    has_changed_ = true;
    ++membership_version_;
  }
}

std::shared_ptr<const NodeList> NodeTable::build_list() {
  has_changed_ = false;
  NodeList::Nodes nodes;
  for (const auto& [name, entry] : entries_) {
    if (entry.record->state != MembershipState::kDeregistered) {
      nodes.push_back(entry.record);
    }
  }
  return std::make_shared<const NodeList>(std::move(nodes));
}

}  // namespace tickwire
