#include "node/placement/replica_placer.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <memory>

#include "node/directory/node_health.h"
#include "node/placement/probe_order.h"

namespace tickwire {
namespace {

// Each later round has three times as many probes as all earlier ones.
constexpr std::size_t kFirstRoundProbeCount = 8;
// After this many answers, the list is trusted about the workers that it reports as full.
constexpr std::size_t kMinAnswerCountForRefusal = 24;
// How long the other probes may take once one worker has offered its capacity.
constexpr Duration kProbeGracePeriod = 8ms;
// The same, if that worker shares a zone and one of another zone, which is further away, may
// answer, or if its machine has failed.
constexpr Duration kFallbackGracePeriod = 50ms;
constexpr Duration kCreationTimeout = 3s;
constexpr Duration kMachineFailureLifetime = 10s;
// After this many nodes have failed to load the game, the match's parameters are assumed invalid.
constexpr std::size_t kMaxLoadFailureCount = 5;
// Relative, and less than one replica adds, so that workers take turns. It grows with every
// attempt, so that a placement ends however many others compete.
constexpr double kScoreTolerance = 0.01;

ReplicaPurpose get_purpose(const StandbyRequest& request) {
  if (request.is_new_match) {
    return ReplicaPurpose::kNewMatch;
  }
  return request.is_urgent ? ReplicaPurpose::kStalledMatch : ReplicaPurpose::kRedundancy;
}

}  // namespace

class ReplicaPlacer::Placement : public std::enable_shared_from_this<Placement> {
 public:
  Placement(ReplicaPlacer& placer, ReplicaDescription replica, PlacementConstraints constraints,
            std::function<bool()> handle_load_progress, Callback<PlacementResult> callback)
      : placer_(placer),
        context_(placer.context_),
        replica_(std::move(replica)),
        constraints_(std::move(constraints)),
        handle_load_progress_(std::move(handle_load_progress)),
        callback_(std::move(callback)) {}

  void start_probing() {
    std::erase_if(placer_.failure_expiry_times_,
                  [&](const auto& entry) { return entry.second <= context_.get_now(); });
    for (const auto& [machine, expiry_time] : placer_.failure_expiry_times_) {
      constraints_.failed_machines.insert(machine);
    }
    nodes_ = context_.nodes;
    targets_ = order_probe_targets(*nodes_, constraints_, context_.io.get_entropy().draw_id());
    if (constraints_.is_optional()) {  // Repeated for as long as the match runs.
      targets_.resize(
          std::min(targets_.size(), (constraints_.max_load ? 1 : 4) * kFirstRoundProbeCount));
    }
    start_round();
  }

 private:
  using Outcome = PlacementResult::Outcome;

  struct Candidate {
    ProbeTarget target;
    bool lacks_capacity = false;
    double score = 0;
    bool is_loaded = false;
    bool is_slow = false;

    [[nodiscard]] auto get_class() const {
      return std::tuple(lacks_capacity, target.has_machine_failed && score != kCreatorScore,
                        target.zone_overlap);
    }
  };

  [[nodiscard]] bool has_unprobed_target() const {
    return probe_count_ < targets_.size() && (answer_count_ < kMinAnswerCountForRefusal ||
                                              !targets_[probe_count_].is_reported_full());
  }

  [[nodiscard]] bool accepts_score(double score) const {
    return (constraints_.is_urgent || score < kLeavingScore) &&
           (constraints_.allows_cordoned_workers || score < kLastResortScore);
  }

  [[nodiscard]] bool accepts_rank(StandbyRank rank) const {
    return !constraints_.max_load ||
           (!rank.is_degraded() && rank.get_load() <= *constraints_.max_load);
  }

  void start_round() {
    if (!has_unprobed_target()) {
      report_failure();
      return;
    }
    ++round_;
    best_zone_overlap_ = targets_[probe_count_].zone_overlap;
    const std::size_t end_count = targets_[probe_count_].is_preferred
                                      ? static_cast<std::size_t>(std::ranges::count(
                                            targets_, true, &ProbeTarget::is_preferred))
                                      : std::max(kFirstRoundProbeCount, 4 * probe_count_);
    for (; probe_count_ < end_count && has_unprobed_target(); ++probe_count_) {
      ++pending_probe_count_;
      context_.rpc.call(*targets_[probe_count_].worker, ProbeLoadRequest{replica_},
                        {kProbeCallTimeout},
                        std::bind_front(&Placement::handle_report, shared_from_this(),
                                        targets_[probe_count_], round_));
    }
  }

  void handle_report(const ProbeTarget& target, int round, const Result<LoadReport>& report) {
    const bool is_candidate = report.is_ok() && report->is_eligible &&
                              (report->has_capacity || !constraints_.is_optional()) &&
                              accepts_rank(report->rank) && accepts_score(report->score);
    if (is_candidate) {
      candidates_.push_back({target, !report->has_capacity, report->score,
                             report->rank.get_load() > kMaxIgnoredLoad, report->rank.is_slow});
    } else if (report.is_ok() && !report->is_eligible) {
      ineligible_node_ = nodes_->find_node(target.worker->node);
    } else if (report.get_status().get_code() == StatusCode::kNotFound) {
      context_.messages.send_to_control_plane(NodeListRefreshRequested{target.worker->node});
    }
    answer_count_ += report.is_ok() ? 1 : 0;
    if (round != round_ || pending_probe_count_ == 0) {
      return;
    }
    if (--pending_probe_count_ == 0) {
      try_best_candidate();
    } else if (is_candidate && report->has_capacity) {
      const bool is_fallback =
          target.has_machine_failed || target.zone_overlap > best_zone_overlap_;
      context_.scheduler.run_after(
          is_fallback && !constraints_.is_urgent ? kFallbackGracePeriod : kProbeGracePeriod,
          [self = shared_from_this(), round] {
            if (round == self->round_ && std::exchange(self->pending_probe_count_, 0) > 0) {
              self->try_best_candidate();
            }
          });
    }
  }

  // Slow machines have given their matches away, so in a busy cluster they take all first probes. A
  // worker that is too full for a new match may still have room for a standby. Returns whether
  // such workers are the next targets, because `best` is slow and has no better zone.
  bool prefer_full_targets(const Candidate& best) {
    if (!best.is_slow || replica_.is_primary) {
      return false;
    }
    const auto unprobed = std::span(targets_).subspan(probe_count_);
    const auto others = std::ranges::stable_partition(unprobed, [&](const ProbeTarget& target) {
      return target.load == LoadLevel::kFull && !target.has_machine_failed &&
             target.zone_overlap <= best.target.zone_overlap;
    });
    return others.size() < unprobed.size() && has_unprobed_target();
  }

  void try_best_candidate() {
    std::erase_if(candidates_, [&](const Candidate& candidate) {
      return constraints_.is_node_excluded(candidate.target.worker->node);
    });
    for (Candidate& candidate : candidates_) {
      candidate.target.has_machine_failed |=
          placer_.has_machine_failed(candidate.target.worker->machine);
    }
    // A failed machine that answers again has lost its replicas, and the others need its capacity.
    if (!replica_.is_new_match() &&
        std::ranges::all_of(candidates_, [](const Candidate& candidate) {
          return candidate.target.has_machine_failed || candidate.is_loaded;
        })) {
      for (Candidate& candidate : candidates_) {
        candidate.target.has_machine_failed = false;
      }
    }
    std::ranges::stable_sort(candidates_, {}, [](const Candidate& candidate) {
      return std::pair(candidate.get_class(), candidate.score);
    });
    // A full worker lowers its rates when it refuses, so it is asked only if no other is left.
    if (candidates_.empty() || (candidates_.front().lacks_capacity && has_unprobed_target()) ||
        (round_ == 1 && prefer_full_targets(candidates_.front()))) {
      start_round();
      return;
    }
    const Candidate best = candidates_.front();
    candidates_.erase(candidates_.begin());
    HostReplicaRequest request{replica_};
    if (!candidates_.empty() && candidates_.front().get_class() == best.get_class()) {
      const double next_score = candidates_.front().score;
      request.score_limit =
          next_score + kScoreTolerance * (1 + next_score) * (score_change_count_ + 1);
    }
    send_host_request(best, request);
  }

  void send_host_request(const Candidate& candidate, const HostReplicaRequest& request) {
    context_.rpc.call(
        *candidate.target.worker, request,
        {replica_.is_primary ? kCreationTimeout : kPeerCallTimeout, /*is_idempotent=*/false},
        std::bind_front(&Placement::handle_response, shared_from_this(), candidate));
  }

  void handle_call_error(const WorkerEndpoint& worker, const Status& error) {
    if (error.get_code() == StatusCode::kUnavailable) {
      placer_.record_machine_failure(worker.machine);
    }
    if (replica_.is_primary) {
      callback_({Outcome::kUnknown, {StatusCode::kUnavailable, error.get_message()}, {0, worker}});
    } else {
      try_best_candidate();
    }
  }

  void handle_response(Candidate candidate, const Result<HostReplicaResponse>& response) {
    using enum HostReplicaResponse::Outcome;
    const WorkerEndpoint& worker = *candidate.target.worker;
    if (!response.is_ok()) {
      handle_call_error(worker, response.get_status());
      return;
    }
    switch (response->outcome) {
      case kHosted:
        callback_({Outcome::kHosted, {}, {response->replica_id, worker}, response->record});
        return;
      case kFailed:
        callback_({.status = get_error(*response)});
        return;
      case kOverloaded:
        overload_error_ = get_error(*response);
        // One refusal confirms the probes. Each further one would cost a full worker more time.
        if (replica_.is_primary) {
          std::erase_if(candidates_, [](const Candidate& other) { return other.lacks_capacity; });
        }
        break;
      case kScoreChanged:
        ++score_change_count_;
        candidate.score = response->score;
        if (accepts_score(candidate.score)) {
          candidates_.push_back(candidate);
        }
        break;
      case kDeclined:
        break;
      case kLoading:
        if (handle_load_progress_ && handle_load_progress_()) {
          send_host_request(candidate, {replica_});
        } else {
          callback_({Outcome::kUnknown,
                     {StatusCode::kUnavailable, "the game is still loading"},
                     {0, worker}});
        }
        return;
      case kRegistering:
        callback_(
            {Outcome::kRegistering,
             make_error(StatusCode::kUnavailable,
                        R"(the store has not confirmed the match id to node "{}")", worker.node),
             {0, worker}});
        return;
      case kLoadFailed:
        load_error_ = get_error(*response);
        constraints_.excluded_nodes.push_back(worker.node);
        if (constraints_.excluded_nodes.size() >= kMaxLoadFailureCount) {
          callback_({.status = load_error_});
          return;
        }
        break;
    }
    try_best_candidate();
  }

  void report_failure() {
    if (!constraints_.is_optional()) {
      context_.messages.send_to_control_plane(NodeListRefreshRequested{});
    }
    const std::vector<std::string> builds = nodes_->list_builds();
    if (!overload_error_.is_ok() || !load_error_.is_ok()) {
      callback_({.status = overload_error_.is_ok() ? load_error_ : overload_error_});
    } else if (constraints_.build != context_.game.build &&
               std::ranges::count(builds, constraints_.build) == 0) {
      callback_({Outcome::kUnknownBuild,
                 make_error(StatusCode::kFailedPrecondition,
                            R"(no node runs build "{}"; the running builds are {})",
                            constraints_.build, builds)});
    } else if (replica_.is_new_match() && ineligible_node_ != nullptr) {
      fetch_worker_statuses(context_, *ineligible_node_,
                            [self = shared_from_this()](const std::vector<WorkerStatus>& workers) {
                              self->report_no_candidate(
                                  workers.front().health.value_or(WorkerHealth{}).unready_reason);
                            });
    } else {
      report_no_candidate("");
    }
  }

  void report_no_candidate(const std::string& unready_reason) {
    callback_(
        {.status =
             unready_reason.empty()
                 ? make_error(StatusCode::kUnavailable,
                              R"(no eligible node of build "{}" answered)", constraints_.build)
                 : make_error(StatusCode::kUnavailable,
                              R"(no node of build "{}" takes the match; node "{}" says: {})",
                              constraints_.build, ineligible_node_->get_name(), unready_reason)});
  }

  static Status get_error(const HostReplicaResponse& response) {
    return response.status.is_ok()
               ? Status(StatusCode::kInternal, "a worker refused with no reason")
               : response.status;
  }

  ReplicaPlacer& placer_;
  ServiceContext& context_;
  ReplicaDescription replica_;
  PlacementConstraints constraints_;
  std::function<bool()> handle_load_progress_;
  Callback<PlacementResult> callback_;
  std::shared_ptr<const NodeList> nodes_;  // Owns the targets' endpoints.
  std::vector<ProbeTarget> targets_;       // The first `probe_count_` have been probed.
  std::vector<Candidate> candidates_;
  const NodeRecord* ineligible_node_ = nullptr;
  std::size_t probe_count_ = 0;
  std::size_t answer_count_ = 0;
  int round_ = 0;
  std::size_t pending_probe_count_ = 0;                 // Of the current round.
  ZoneOverlap best_zone_overlap_ = ZoneOverlap::kNone;  // Of the current round.
  int score_change_count_ = 0;
  Status overload_error_;
  Status load_error_;
};

void ReplicaPlacer::place_primary(PrimaryRequest request, Callback<PlacementResult> callback) {
  PlacementConstraints constraints{
      {},
      request.spec.build,
      {request.excluded_machines.begin(), request.excluded_machines.end()},
      request.preferred_node};
  ReplicaDescription replica;
  replica.spec = std::move(request.spec);
  replica.is_primary = true;
  replica.purpose = ReplicaPurpose::kNewMatch;
  replica.spec_hash = request.spec_hash;
  context_.scheduler.run_after(
      0s, std::bind_front(&Placement::start_probing,
                          std::make_shared<Placement>(
                              *this, std::move(replica), std::move(constraints),
                              std::move(request.handle_load_progress), std::move(callback))));
}

void ReplicaPlacer::place_standby(const MatchSpec& spec, const StandbyRequest& request,
                                  Callback<Result<ReplicaEndpoint>> callback) {
  for (const std::string& machine : request.excluded_machines) {
    record_machine_failure(machine);
  }
  const auto placement = std::make_shared<Placement>(
      *this,
      ReplicaDescription{.spec = spec,
                         .purpose = get_purpose(request),
                         .primary_machine = context_.options.endpoint.machine},
      PlacementConstraints{request, spec.build, {}}, nullptr,
      [callback = std::move(callback)](const PlacementResult& result) {
        result.status.is_ok() ? callback(result.replica) : callback(result.status);
      });
  context_.scheduler.run_after(0s, [placement] { placement->start_probing(); });
}

void ReplicaPlacer::record_machine_failure(const std::string& machine) {
  failure_expiry_times_[machine] = context_.get_now() + kMachineFailureLifetime;
}

bool ReplicaPlacer::has_machine_failed(const std::string& machine) const {
  const auto entry = failure_expiry_times_.find(machine);
  return entry != failure_expiry_times_.end() && context_.get_now() < entry->second;
}

}  // namespace tickwire
