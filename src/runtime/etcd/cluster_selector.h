// Decides which etcd cluster a node uses, if its endpoints do not all belong to one.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace tickwire {

// Selects the cluster id that a majority of the endpoints has last reported. Without a majority,
// the selection stays. The first selection needs none if every endpoint has been tried and all that
// answered agree. Not thread-safe.
class ClusterSelector {
 public:
  explicit ClusterSelector(std::size_t member_count) : members_(member_count) {}

  // `cluster_id` is nullopt if the member did not answer.
  void record_outcome(std::size_t member_index, std::optional<std::uint64_t> cluster_id);

  // True until there is a selection or every member has an outcome.
  [[nodiscard]] bool is_pending() const;
  // True if the member's last answer was not from the selected cluster.
  [[nodiscard]] bool is_foreign(std::size_t member_index) const;

 private:
  struct Member {
    bool has_outcome = false;
    std::optional<std::uint64_t> cluster_id;
  };

  std::vector<Member> members_;
  std::optional<std::uint64_t> selected_id_;
};

}  // namespace tickwire
