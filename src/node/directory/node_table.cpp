#include "node/directory/node_table.h"

#include <algorithm>
#include <utility>

#include "node/directory/node_record_pool.h"

namespace tickwire {

void NodeTable::merge_record(NodeRecord record, TimePoint alive_time, bool is_expired) {
  if (is_expired) {
    for (WorkerRecord& worker : record.workers) {
      worker.load = LoadLevel::kUnavailable;
    }
  }
  auto position =
      std::ranges::lower_bound(entries_, std::string_view(record.get_name()), {}, &Entry::get_name);
  if (position == entries_.end() || position->get_name() != record.get_name()) {
    position = entries_.emplace(position);
  }
  Entry& entry = *position;
  const bool is_same_run =
      entry.record && entry.record->control_plane.id == record.control_plane.id;
  if (is_same_run ? record.sequence >= entry.record->sequence && record != *entry.record
                  : !entry.record || alive_time > entry.alive_time) {
    has_changed_ = true;
    membership_version_ += is_same_run && record.state == entry.record->state ? 0 : 1;
    entry.record = share_record(std::move(record));
  }
  entry.alive_time = std::max(entry.alive_time, alive_time);
}

void NodeTable::remove_nodes_silent_since(TimePoint time) {
  if (std::erase_if(entries_, [&](const Entry& entry) { return entry.alive_time < time; }) > 0) {
    has_changed_ = true;
    ++membership_version_;
  }
}

bool NodeTable::contains_node(std::string_view name) const {
  return std::ranges::binary_search(entries_, name, {}, &Entry::get_name);
}

std::shared_ptr<const NodeList> NodeTable::build_list() {
  has_changed_ = false;
  NodeList::Nodes nodes;
  nodes.reserve(entries_.size());
  for (const Entry& entry : entries_) {
    if (entry.record->state != MembershipState::kDeregistered) {
      nodes.push_back(entry.record);
    }
  }
  const bool has_same_members =
      std::exchange(listed_membership_version_, membership_version_) == membership_version_;
  list_ = list_ && has_same_members ? std::make_shared<const NodeList>(std::move(nodes), *list_)
                                    : std::make_shared<const NodeList>(std::move(nodes));
  return list_;
}

std::shared_ptr<const NodeRecord> NodeTable::share_record(NodeRecord record) const {
  return pool_ != nullptr ? pool_->intern_record(std::move(record))
                          : std::make_shared<const NodeRecord>(std::move(record));
}

}  // namespace tickwire
