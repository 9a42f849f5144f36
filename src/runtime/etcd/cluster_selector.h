// Decides which etcd cluster a node uses, if its endpoints do not all belong to one.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace tickwire {

// Selects the cluster id that a majority of the endpoints has last reported. Without a majority,
// the selection stays. Once every endpoint has been tried, the first selection needs only a
// majority of those that answered, and at least `min_answer_count` of them. Not thread-safe.
class ClusterSelector {
 public:
  ClusterSelector(std::size_t member_count, std::size_t min_answer_count)
      : members_(member_count), min_answer_count_(min_answer_count) {}

  // `cluster_id` is nullopt if the member did not answer.
  void record_outcome(std::size_t member_index, std::optional<std::uint64_t> cluster_id);

  [[nodiscard]] bool has_selection() const { return selected_id_.has_value(); }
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
  std::size_t min_answer_count_;
  std::optional<std::uint64_t> selected_id_;
};

}  // namespace tickwire
