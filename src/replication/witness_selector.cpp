#include "replication/witness_selector.h"

#include <algorithm>
#include <utility>

#include "replication/consensus/voter_placement.h"

namespace tickwire::replication {
namespace {

constexpr Duration kCheckInterval = 250ms;
// For a match with all voters, which only a change of the cluster's zones can improve.
constexpr Duration kCompleteCheckInterval = 15s;
constexpr Duration kMinSearchBackoff = 100ms;
constexpr Duration kMaxSearchBackoff = 1s;
constexpr Duration kExclusionTime = 500ms;

}  // namespace

void WitnessSelector::repair_witnesses(TimePoint now) {
  if (state_.channel.get_proposal() != nullptr || state_.config.standby_count == 0 ||
      now < state_.pause_detector.get_grace_end()) {
    return;
  }
  if (now < check_time_ && checked_revision_ == state_.revision &&
      std::ranges::none_of(
          state_.config.witnesses,
          [&](const VoterEndpoint& witness) { return needs_replacement(witness, now); })) {
    return;
  }
  checked_revision_ = state_.revision;
  MatchConfig proposal = state_.config;
  const bool is_selected = select_witnesses(proposal, now);
  state_.retain_third_voter(proposal, now);
  if (!is_selected) {
    check_time_ = wait_end_time_;
  } else if (proposal.witnesses == state_.config.witnesses) {
    const bool is_complete =
        proposal.count_voters() == kMaxVoterCount && search_backoff_ == Duration::zero();
    check_time_ = now + (is_complete ? kCompleteCheckInterval : kCheckInterval);
  } else {
    check_time_ = now;
    if (state_.channel.poll_quorum(state_.options.failure_timeout, now)) {
      state_.channel.propose(std::move(proposal), now);
    }
  }
}

bool WitnessSelector::needs_replacement(const VoterEndpoint& witness, TimePoint now) const {
  const VoterMonitor& monitor = state_.channel.get_monitor();
  const VoterMonitor::Peer* const peer = monitor.find_peer(witness.id);
  return monitor.get_liveness(witness.id, now) >= PeerLiveness::kSilent ||
         (peer != nullptr && peer->status && peer->status->is_draining);
}

// A list of nodes that is incomplete must not cost the match a working voter.
ClusterLayout WitnessSelector::get_layout(ReplicaConfiguration config) const {
  ClusterLayout layout = state_.host.get_cluster_layout();
  const auto include_voters = [&](ZoneSizes& sizes) {
    for (const auto& [zone, count] : count_voters_by_zone(config)) {
      sizes[zone] = std::max(sizes[zone], count);
    }
  };
  include_voters(layout.voter_machines);
  config.witnesses.clear();
  include_voters(layout.replica_machines);
  return layout;
}

bool WitnessSelector::has_layout_deficit() const {
  const int failure_tolerance = state_.options.failure_tolerance;
  const LayoutTolerance tolerance = compute_layout_tolerance(
      get_layout(state_.config), state_.config.standby_count, failure_tolerance);
  return tolerance.machine_count < failure_tolerance ||
         (tolerance.tolerates_zone_loss && !survives_zone_loss(state_.config, failure_tolerance));
}

bool WitnessSelector::select_witnesses(MatchConfig& config, TimePoint now) {
  std::erase_if(candidates_, [&](const Candidate& candidate) {
    return now >= candidate.expiry_time || config.find_voter(candidate.endpoint.id) != nullptr;
  });
  for (VoterEndpoint& witness : std::exchange(config.witnesses, {})) {
    if (needs_replacement(witness, now)) {
      exclude_machine(witness.worker.machine, now);
    } else {
      config.witnesses.push_back(std::move(witness));
    }
  }
  // If the decision is delayed, the candidates dismiss themselves, so they must be a minority.
  const int max_voter_count = 2 * static_cast<int>(config.count_voters()) - 1;

  const ClusterLayout layout = get_layout(config);
  desired_voter_count_ =
      compute_layout_tolerance(layout, config.standby_count, state_.options.failure_tolerance)
          .voter_count;
  const int voter_count = std::min(desired_voter_count_, max_voter_count);
  for (const Candidate& candidate : candidates_) {
    config.witnesses.push_back(candidate.endpoint);
  }
  remove_surplus_witnesses(config, voter_count);
  dismiss_unused_candidates(config, now);

  const int zone_limit = get_zone_voter_limit(desired_voter_count_, layout.voter_machines);
  const ZoneSizes counts = count_voters_by_zone(config);
  if (std::cmp_greater_equal(config.count_voters(), voter_count) &&
      std::ranges::all_of(config.witnesses, [&](const VoterEndpoint& witness) {
        return counts.at(witness.worker.zone) <= zone_limit;
      })) {
    search_backoff_ = {};
    search_time_ = now;
  } else if (!is_searching_ && now >= search_time_) {
    start_search(config, zone_limit, now);
  }
  wait_end_time_ =
      is_searching_ ? std::min(wait_end_time_, now + state_.options.failure_timeout) : kNever;
  return !is_searching_ || now >= wait_end_time_;
}

void WitnessSelector::exclude_machine(const std::string& machine, TimePoint now) {
  if (exclusion_end_times_.insert_or_assign(machine, now + kExclusionTime).second) {
    search_time_ = now;  // A new failure does not wait for the backoff of an earlier one.
  }
}

void WitnessSelector::dismiss_unused_candidates(const MatchConfig& config, TimePoint now) {
  std::erase_if(candidates_, [&](const Candidate& candidate) {
    const bool is_unused = config.find_voter(candidate.endpoint.id) == nullptr;
    if (is_unused) {
      state_.voter.send(candidate.endpoint, RecordNotice{.is_dismissal = true}, kAnyRevision);
      postpone_search(now);
    }
    return is_unused;
  });
}

void WitnessSelector::start_search(const MatchConfig& config, int zone_limit, TimePoint now) {
  WitnessRequest request;
  request.record = {state_.config, state_.revision};
  static_cast<RecordIdentity&>(request.record.config) = static_cast<const RecordIdentity&>(config);
  for (const VoterEndpoint& voter : config.list_voters()) {
    request.excluded_machines.push_back(voter.worker.machine);
  }
  std::erase_if(exclusion_end_times_, [&](const auto& entry) { return now >= entry.second; });
  for (const auto& [machine, end_time] : exclusion_end_times_) {
    request.excluded_machines.push_back(machine);
  }
  if (!std::exchange(allows_any_zone_, false)) {
    for (const auto& [zone, count] : count_voters_by_zone(config)) {
      if (count >= zone_limit) {
        request.excluded_zones.push_back(zone);
      }
    }
  }
  const bool can_relax_zones =
      !request.excluded_zones.empty() && std::cmp_less(config.count_voters(), desired_voter_count_);
  is_searching_ = true;
  state_.host.find_witness(request, [self = std::weak_ptr(self_), can_relax_zones](
                                        const Result<VoterEndpoint>& result, TimePoint time) {
    if (const auto selector = self.lock()) {
      (*selector)->handle_search_result(result, can_relax_zones, time);
    }
  });
}

void WitnessSelector::handle_search_result(const Result<VoterEndpoint>& result,
                                           bool can_relax_zones, TimePoint now) {
  is_searching_ = false;
  check_time_ = now;
  if (result.is_ok()) {
    candidates_.push_back({*result, now + kDismissalTimeout / 2});
  } else if (can_relax_zones) {
    allows_any_zone_ = true;
  } else {
    postpone_search(now);
  }
  state_.resume(now);
}

void WitnessSelector::postpone_search(TimePoint now) {
  search_backoff_ = std::clamp(2 * search_backoff_, kMinSearchBackoff, kMaxSearchBackoff);
  search_time_ = now + search_backoff_;
}

}  // namespace tickwire::replication
