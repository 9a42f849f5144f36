#include "runtime/etcd/cluster_selector.h"

#include <algorithm>
#include <map>

namespace tickwire {

void ClusterSelector::record_outcome(std::size_t member_index,
                                     std::optional<std::uint64_t> cluster_id) {
  Member& reporter = members_.at(member_index);
  reporter = {true, cluster_id ? cluster_id : reporter.cluster_id};
  const auto answer_count = static_cast<std::size_t>(std::ranges::count_if(
      members_, [](const Member& member) { return member.cluster_id.has_value(); }));
  const std::size_t required_count = selected_id_ || is_pending()
                                         ? (members_.size() / 2) + 1
                                         : std::max((answer_count / 2) + 1, min_answer_count_);
  std::map<std::uint64_t, std::size_t> counts;
  for (const Member& member : members_) {
    if (member.cluster_id && ++counts[*member.cluster_id] >= required_count) {
      selected_id_ = member.cluster_id;
    }
  }
}

bool ClusterSelector::is_pending() const {
  return !selected_id_ && !std::ranges::all_of(members_, &Member::has_outcome);
}

bool ClusterSelector::is_foreign(std::size_t member_index) const {
  const std::optional<std::uint64_t>& cluster_id = members_.at(member_index).cluster_id;
  return cluster_id && cluster_id != selected_id_;
}

}  // namespace tickwire
