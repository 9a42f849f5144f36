#include "node/requests/listing_committee.h"

#include <algorithm>
#include <set>

#include "node/services/node_list.h"
#include "node/services/scatter_gather.h"
#include "node/voting/quorum_probe.h"

namespace tickwire {
namespace {

// Bounds the calls for one creation, whatever the cluster's size.
constexpr std::size_t kMaxMemberCount = 9;
// A node with an older replication protocol does not serve the committee's calls.
constexpr std::uint8_t kMinReplicationVersion = 8;

}  // namespace

ListingCommittee::ListingCommittee(const ServiceContext& context) {
  std::map<std::string_view, std::vector<const NodeRecord*>> machines;
  std::map<std::string_view, std::size_t> zone_sizes;
  std::multimap<std::size_t, std::string_view> machines_by_index_in_zone;
  for (const auto& node : context.nodes->get_nodes()) {
    if (!node->is_witness_only && node->versions.replication >= kMinReplicationVersion) {
      std::vector<const NodeRecord*>& nodes = machines[node->get_machine()];
      if (nodes.empty()) {
        machines_by_index_in_zone.emplace(zone_sizes[node->get_zone()]++, node->get_machine());
      }
      nodes.push_back(node.get());
    }
  }
  for (const auto& [index, machine] : machines_by_index_in_zone) {
    if (members_.size() < kMaxMemberCount) {
      std::vector<WorkerEndpoint>& member = members_.emplace_back();
      for (const NodeRecord* const node : machines.at(machine)) {
        member.push_back(resolve_control_plane(context, *node));
      }
    }
  }
}

void ListingCommittee::call_quorum(const MemberCall& call, Callback<bool> callback) const {
  call_members(call, /*requires_all_nodes=*/true,
               std::bind_front(&ListingCommittee::is_quorum, *this), std::move(callback));
}

void ListingCommittee::call_member_of_each_quorum(const MemberCall& call,
                                                  Callback<bool> callback) const {
  call_members(
      call, /*requires_all_nodes=*/false,
      [committee = *this](MemberSet members) {
        members.flip();
        return !committee.is_quorum(members);
      },
      std::move(callback));
}

bool ListingCommittee::is_quorum(const MemberSet& members) const {
  std::set<std::string_view> all_zones;
  std::set<std::string_view> zones;
  std::size_t member_count = 0;
  for (std::size_t index = 0; index < members_.size(); ++index) {
    all_zones.insert(members_[index].front().zone);
    if (members[index]) {
      zones.insert(members_[index].front().zone);
      ++member_count;
    }
  }
  return 2 * member_count > members_.size() && (zones.size() > 1 || all_zones.size() == 1);
}

void ListingCommittee::call_members(const MemberCall& call, bool requires_all_nodes,
                                    const std::function<bool(const MemberSet&)>& is_sufficient,
                                    Callback<bool> callback) const {
  const auto answered = std::make_shared<MemberSet>(members_.size());
  std::size_t next_index = 0;
  scatter_gather<bool>(
      members_,
      [&](const std::vector<WorkerEndpoint>& nodes, const Callback<bool>& respond) {
        scatter_gather<bool>(
            nodes, call,
            [=, index = next_index++](const GatheredReplies<bool>& replies) {
              const auto count = std::ranges::count(replies, std::optional(true));
              (*answered)[index] = count >= (requires_all_nodes ? std::ssize(replies) : 1);
              respond((*answered)[index]);
            },
            [=](bool has_answered) { return has_answered != requires_all_nodes; });
      },
      [=, callback = std::move(callback)](const auto& /*replies*/) {
        callback(is_sufficient(*answered));
      },
      [=](bool /*has_answered*/) { return is_sufficient(*answered); });
}

}  // namespace tickwire
