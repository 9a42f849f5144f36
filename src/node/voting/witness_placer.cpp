#include "node/voting/witness_placer.h"

#include <xxhash.h>

#include <algorithm>

#include "replication/consensus/voter_monitor.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxCandidateCount = 3;
constexpr Duration kMinCallTimeout = 100ms;
// The first call to a node may have to repeat its request.
constexpr Duration kMaxAnswerDelay = 3 * replication::kMaxWitnessRoundTrip;
// A failed node stays in the list for minutes. After a failed call it is skipped at first, and then
// tried after the others.
constexpr Duration kExclusionDuration = 500ms;
constexpr Duration kDemotionDuration = 30s;

std::uint64_t hash_names(std::string_view match_id, std::string_view name) {
  return XXH3_64bits_withSeed(name.data(), name.size(),
                              XXH3_64bits(match_id.data(), match_id.size()));
}

// A higher rank is preferred. The last element is the node's index in `nodes`.
using Rank = std::tuple<std::uint64_t, std::uint64_t, std::size_t>;

Rank compute_rank(const NodeList& nodes, std::size_t index, std::string_view match_id) {
  const NodeRecord& node = *nodes.get_nodes()[index];
  return {hash_names(match_id, node.get_machine()), hash_names(match_id, node.get_name()), index};
}

}  // namespace

NodeList::Nodes rank_nodes(const NodeList& nodes, std::string_view match_id) {
  std::vector<Rank> ranks;
  ranks.reserve(nodes.get_nodes().size());
  for (std::size_t index = 0; index < nodes.get_nodes().size(); ++index) {
    ranks.push_back(compute_rank(nodes, index, match_id));
  }
  std::ranges::sort(ranks, std::greater());
  NodeList::Nodes ranked_nodes;
  for (const auto& [machine_hash, node_hash, index] : ranks) {
    ranked_nodes.push_back(nodes.get_nodes()[index]);
  }
  return ranked_nodes;
}

void WitnessPlacer::find_witness(const std::string& match_id, const WitnessRequest& request,
                                 Callback<const Result<VoterEndpoint>&> callback) {
  const TimePoint now = context_.get_now();
  std::erase_if(failure_times_,
                [&](const auto& failure) { return now - failure.second > kDemotionDuration; });
  const NodeList::Nodes& nodes = context_.nodes->get_nodes();
  std::vector<std::pair<bool, Rank>> ranks;  // The flag is false for a demoted node.
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const NodeRecord& node = *nodes[index];
    const auto failure = failure_times_.find(node.get_name());
    const bool has_failed = failure != failure_times_.end();
    if (node.state != MembershipState::kDraining &&
        (!has_failed || now - failure->second >= kExclusionDuration) &&
        std::ranges::count(request.excluded_machines, node.get_machine()) == 0 &&
        std::ranges::count(request.excluded_zones, node.get_zone()) == 0) {
      ranks.emplace_back(node.is_active() && !has_failed,
                         compute_rank(*context_.nodes, index, match_id));
    }
  }
  const auto best_ranks = std::span(ranks).first(std::min(ranks.size(), kMaxCandidateCount));
  std::ranges::partial_sort(ranks, ranks.begin() + std::ssize(best_ranks), std::greater());
  std::vector<WorkerEndpoint> candidates;
  for (const auto& [is_preferred, rank] : best_ranks) {
    const auto& node = nodes[std::get<2>(rank)];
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
  const TimePoint start_time = context_.get_now();
  const Duration usual_timeout = std::max(kMinCallTimeout, context_.options.failure_timeout);
  const auto round_trip = long_round_trips_.find(worker.node);
  const Duration timeout =
      round_trip == long_round_trips_.end() ? usual_timeout : 2 * round_trip->second;
  const auto is_finished = std::make_shared<bool>(false);
  const auto try_next_candidate = [=, this, candidates = std::move(candidates)] {
    if (!std::exchange(*is_finished, true)) {
      failure_times_[worker.node] = context_.get_now();
      create_witness(request, candidates, callback);
    }
  };
  context_.scheduler.run_after(timeout, try_next_candidate);
  // The call outlasts `timeout`, so that a distant node is told from a failed one.
  context_.rpc.call(
      worker, request, {.timeout = usual_timeout + kMaxAnswerDelay, .is_idempotent = false},
      [=, this, incarnation = request.record.config.incarnation](const Result<VoterId>& id) {
        if (!id.is_ok() || *id == 0) {
          try_next_candidate();
          return;
        }
        failure_times_.erase(worker.node);
        long_round_trips_.erase(worker.node);
        if (const Duration elapsed = context_.get_now() - start_time; 2 * elapsed > usual_timeout) {
          long_round_trips_[worker.node] = elapsed;
        }
        std::exchange(*is_finished, true) ? dismiss_witness({*id, worker}, incarnation)
                                          : callback(VoterEndpoint{*id, worker});
      });
}

void WitnessPlacer::dismiss_witness(const VoterEndpoint& witness, Incarnation incarnation) {
  const Bytes message = encode_voter_message({.incarnation = incarnation,
                                              .receiver = witness.id,
                                              .config = std::nullopt,
                                              .body = RecordNotice{.is_dismissal = true}});
  context_.sender.send(to_peer(witness.worker), VoterEnvelope{message});
}

}  // namespace tickwire
