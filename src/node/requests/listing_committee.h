// The nodes that hold the records of new matches while the store does not confirm them.
#pragma once

#include "node/services/service_context.h"

namespace tickwire {

// Long enough for a member in another region.
inline constexpr Duration kCommitteeCallTimeout = 1s;

// Up to nine machines, spread over the zones. A creation without the store needs the answers of all
// nodes of a quorum, and a list fails if all nodes of a quorum are silent. So a list reaches a
// holder of each confirmed record.
class ListingCommittee {
 public:
  // Must call its second argument once, with whether the node has answered.
  using MemberCall = std::function<void(const WorkerEndpoint&, Callback<bool>)>;

  explicit ListingCommittee(const ServiceContext& context);

  // Both call `callback` once, as soon as the answers suffice, or with false after the last call.
  void call_quorum(const MemberCall& call, Callback<bool> callback) const;
  void call_member_of_each_quorum(const MemberCall& call, Callback<bool> callback) const;

 private:
  using MemberSet = std::vector<bool>;  // By index in `members_`.

  // A majority that is not within one of several zones, so that no zone's loss stops the lists.
  [[nodiscard]] bool is_quorum(const MemberSet& members) const;
  // A member has answered once all of its nodes have, or any one without `requires_all_nodes`.
  void call_members(const MemberCall& call, bool requires_all_nodes,
                    const std::function<bool(const MemberSet&)>& is_sufficient,
                    Callback<bool> callback) const;

  std::vector<std::vector<WorkerEndpoint>> members_;  // The control planes of each machine.
};

}  // namespace tickwire
