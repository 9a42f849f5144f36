#include "node/voting/witness_placer.h"

#include <xxhash.h>

#include <algorithm>
#include <set>

namespace tickwire {
namespace {

constexpr std::size_t kMaxCandidateCount = 3;
constexpr Duration kMinCallTimeout = 100ms;
// A failed node stays in the list for minutes. After a failed call it is skipped at first, and then
// tried after the others.
constexpr Duration kExclusionDuration = 500ms;
constexpr Duration kDemotionDuration = 30s;

std::uint64_t hash_names(std::string_view match_id, std::string_view name) {
  return XXH3_64bits_withSeed(name.data(), name.size(),
                              XXH3_64bits(match_id.data(), match_id.size()));
}

}  // namespace

NodeList::Nodes rank_nodes(const NodeList& nodes, std::string_view match_id) {
  std::vector<std::tuple<std::uint64_t, std::uint64_t, std::size_t>> ranks;
  for (const auto& node : nodes.get_nodes()) {
    ranks.emplace_back(hash_names(match_id, node->get_machine()),
                       hash_names(match_id, node->get_name()), ranks.size());
  }
  std::ranges::sort(ranks, std::greater());
  NodeList::Nodes ranked_nodes;
  for (const auto& [machine_hash, node_hash, index] : ranks) {
    ranked_nodes.push_back(nodes.get_nodes()[index]);
  }
  return ranked_nodes;
}

ZoneSizes count_machines_by_zone(const NodeList& nodes) {
  ZoneSizes sizes;
  std::set<std::string_view> machines;
  for (const auto& node : nodes.get_nodes()) {
    if (node->state != MembershipState::kDraining && machines.insert(node->get_machine()).second) {
      ++sizes[node->get_zone()];
    }
  }
  return sizes;
}

void WitnessPlacer::find_witness(const std::string& match_id, const WitnessRequest& request,
                                 Callback<const Result<VoterEndpoint>&> callback) {
  const TimePoint now = context_.get_now();
  std::erase_if(failure_times_,
                [&](const auto& failure) { return now - failure.second > kDemotionDuration; });
  NodeList::Nodes nodes = rank_nodes(*context_.nodes, match_id);
  std::erase_if(nodes, [&](const auto& node) {
    const auto failure = failure_times_.find(node->get_name());
    return node->state == MembershipState::kDraining ||
           (failure != failure_times_.end() && now - failure->second < kExclusionDuration) ||
           std::ranges::count(request.excluded_machines, node->get_machine()) > 0 ||
           std::ranges::count(request.excluded_zones, node->get_zone()) > 0;
  });
  std::ranges::stable_partition(nodes, [&](const auto& node) {
    return node->is_active() && !failure_times_.contains(node->get_name());
  });
  nodes.resize(std::min(nodes.size(), kMaxCandidateCount));
  std::vector<WorkerEndpoint> candidates;
  for (const auto& node : nodes) {
    candidates.push_back(node->workers[hash_names(match_id, {}) % node->workers.size()].endpoint);
  }
  create_witness({match_id, request.record}, std::move(candidates), std::move(callback));
}

void WitnessPlacer::create_witness(const CreateWitnessRequest& request,
                                   std::vector<WorkerEndpoint> candidates,
                                   Callback<const Result<VoterEndpoint>&> callback) {
  if (candidates.empty()) {
    context_.scheduler.run_after({}, [callback = std::move(callback)] {
      callback(Status(StatusCode::kUnavailable, "no eligible machine has accepted a witness"));
    });
    return;
  }
  const WorkerEndpoint worker = candidates.front();
  candidates.erase(candidates.begin());
  context_.rpc.call(worker, request,
                    {.timeout = std::max(kMinCallTimeout, context_.options.failure_timeout),
                     .is_idempotent = false},
                    [this, request, worker, candidates = std::move(candidates),
                     callback = std::move(callback)](const Result<VoterId>& id) {
                      if (id.is_ok() && *id != 0) {
                        failure_times_.erase(worker.node);
                        callback(VoterEndpoint{*id, worker});
                      } else {
                        failure_times_[worker.node] = context_.get_now();
                        create_witness(request, candidates, callback);
                      }
                    });
}

const ZoneSizes& WitnessPlacer::get_zone_sizes() {
  if (counted_nodes_ != context_.nodes) {
    counted_nodes_ = context_.nodes;
    zone_sizes_ = count_machines_by_zone(*counted_nodes_);
  }
  return zone_sizes_;
}

}  // namespace tickwire
