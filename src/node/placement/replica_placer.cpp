#include <algorithm>
#include <cmath>
#include <memory>

#include "node/control/placement.h"
#include "node/control/worker_health.h"

namespace tickwire {
namespace {

constexpr std::size_t kProbesPerRound = 8;
// The last round probes the rest of the sample, so that a lost zone cannot hide the live workers.
constexpr int kRoundsPerSample = 3;
constexpr int kUrgentRoundsPerSample = 2;
constexpr Duration kProbeTimeout = 150ms;
// How long the other probes may take once one worker has offered its capacity.
constexpr Duration kProbeGracePeriod = 8ms;
// The same, if that worker shares a zone and one of another zone, which is further away, may
// answer.
constexpr Duration kZoneGracePeriod = 50ms;
// A zone has probably failed if this many of its workers are silent.
constexpr int kMaxSilentZoneProbeCount = 4;
// A creation searches once for each replica, and must be answered within 4.5 s.
constexpr Duration kCapacityScanTimeout = 1200ms;
constexpr Duration kStandbyCallTimeout = 200ms;
constexpr Duration kCreationTimeout = 3s;
// After this many nodes have failed to load the game, the match's parameters are assumed invalid.
constexpr std::size_t kMaxLoadFailureCount = 5;
// Relative, and less than one replica adds, so that workers take turns. It grows with every
// attempt, so that a placement ends however many others compete.
constexpr double kScoreTolerance = 0.01;
// The weight of a worker's own traffic. The rest is that of its machine's mean.
constexpr double kOwnTrafficWeight = 0.25;
// Below this CPU load, a fast machine gets no more matches than a slow one, because its network is
// no faster. Above it, the load decides.
constexpr double kMaxIgnoredLoad = 0.6;
constexpr double kScorePerExcessLoad = 200;

class Placement : public std::enable_shared_from_this<Placement> {
 public:
  Placement(WorkerContext& context, WorkerDirectory& directory, ReplicaDescription replica,
            StandbyRequest constraints, Callback<Result<ReplicaEndpoint>> callback,
            std::function<bool()> handle_load_progress,
            Callback<const WorkerEndpoint&> handle_unknown_outcome)
      : context_(context),
        directory_(directory),
        replica_(std::move(replica)),
        constraints_(std::move(constraints)),
        callback_(std::move(callback)),
        handle_load_progress_(std::move(handle_load_progress)),
        handle_unknown_outcome_(std::move(handle_unknown_outcome)) {}

  void start() {
    if (constraints_.is_urgent) {
      request_sample(SampleAge::kAny);
    } else if (constraints_.requires_unused_zone) {
      // Repeated for as long as the match runs, so the cached sample must do.
      context_.scheduler.run_after(0s, [self = shared_from_this()] {
        self->probe_workers(self->directory_.list_cached_workers(self->replica_.spec.build));
      });
    } else {
      request_sample(replica_.is_new_match ? SampleAge::kRecent : SampleAge::kUsable);
    }
  }

 private:
  struct Candidate {
    WorkerEndpoint worker;
    bool lacks_capacity = false;
    bool shares_zone = false;
    double score = 0;

    [[nodiscard]] auto get_class() const { return std::pair(lacks_capacity, shares_zone); }
  };

  [[nodiscard]] bool is_retained(const WorkerEndpoint& worker,
                                 std::string WorkerEndpoint::* domain) const {
    return std::ranges::count(constraints_.retained_workers, worker.*domain, domain) > 0;
  }

  [[nodiscard]] bool is_on_excluded_node(const WorkerEndpoint& worker) const {
    return std::ranges::count(constraints_.excluded_nodes, worker.node) > 0;
  }

  [[nodiscard]] bool accepts_score(double score) const {
    return constraints_.is_urgent || score < kLeavingScore;
  }

  void request_sample(SampleAge age) {
    sample_age_ = age;
    directory_.get_sample(
        replica_.spec.build, age,
        [self = shared_from_this()](WorkerDirectory::Sample sample) {
          self->probe_workers(std::move(sample));
        },
        constraints_.is_urgent ? StorePriority::kFailover : StorePriority::kInteractive);
  }

  void probe_workers(WorkerDirectory::Sample sample) {
    std::erase_if(sample, [&](const WorkerEndpoint& worker) {
      return is_retained(worker, &WorkerEndpoint::machine) || is_on_excluded_node(worker) ||
             std::ranges::count(constraints_.excluded_workers, worker.id) > 0 ||
             (constraints_.requires_unused_zone && is_retained(worker, &WorkerEndpoint::zone));
    });
    // Workers are probed from the back.
    std::ranges::stable_partition(sample, [&](const WorkerEndpoint& worker) {
      return is_retained(worker, &WorkerEndpoint::zone);
    });
    unprobed_workers_ = std::move(sample);
    // A page of a scan is probed at once.
    remaining_round_count_ = constraints_.is_urgent ? kUrgentRoundsPerSample : kRoundsPerSample;
    remaining_round_count_ = capacity_scan_ ? 1 : remaining_round_count_;
    unprobed_workers_.empty() ? try_best_candidate() : start_round();
  }

  // A sample of a large fleet may have no live worker of a small or restarted zone.
  [[nodiscard]] bool needs_zone_sample() const {
    return !has_zone_sample_ && !constraints_.is_urgent && !constraints_.retained_workers.empty() &&
           silent_zone_probe_count_ < kMaxSilentZoneProbeCount && !capacity_scan_ &&
           directory_.is_sample_partial(replica_.spec.build);
  }

  void request_zone_sample() {
    has_zone_sample_ = true;
    directory_.get_zone_sampler().get_sample([self = shared_from_this()](
                                                 WorkerDirectory::Sample sample) {
      std::erase_if(sample, [&](const WorkerEndpoint& worker) {
        return self->is_retained(worker, &WorkerEndpoint::zone);
      });
      if (sample.empty()) {
        self->try_best_candidate();
        return;
      }
      // The workers that are left to probe must remain available if these fail.
      sample.insert(sample.begin(), self->unprobed_workers_.begin(), self->unprobed_workers_.end());
      self->probe_workers(std::move(sample));
    });
  }

  // A refusal says that no worker has room, which a sample of a large fleet does not show.
  void scan_for_capacity() {
    const std::string& build = replica_.spec.build;
    if (!capacity_scan_ && replica_.is_new_match && directory_.is_sample_partial(build)) {
      capacity_scan_ = directory_.start_capacity_scan(build);
      scan_deadline_ = context_.get_now() + kCapacityScanTimeout;
    }
    if (capacity_scan_ && !capacity_scan_->is_finished() && context_.get_now() < scan_deadline_) {
      capacity_scan_->read_page(std::bind_front(&Placement::probe_workers, shared_from_this()));
      return;
    }
    if (capacity_scan_) {
      directory_.record_failed_capacity_scan();
    } else if (!replica_.is_new_match && directory_.is_sample_partial(build)) {
      directory_.expire_sample(build);  // The search is repeated, with other workers.
    }
    callback_(failure_);
  }

  void handle_exhausted_sample() {
    if (constraints_.requires_unused_zone && has_found_restart_ &&
        sample_age_ != SampleAge::kUsable) {
      request_sample(SampleAge::kUsable);  // The zone has returned, with new workers.
    } else if (constraints_.requires_unused_zone) {
      needs_zone_sample() ? request_zone_sample() : report_no_candidate();
    } else if (!failure_.is_ok()) {
      scan_for_capacity();
    } else if (sample_age_ != SampleAge::kAny && sample_age_ != SampleAge::kCurrent) {
      request_sample(SampleAge::kCurrent);  // A node that has just started may be eligible.
    } else if (!load_failure_.is_ok()) {
      callback_(load_failure_);
    } else {
      if (sample_age_ == SampleAge::kAny) {
        directory_.expire_sample(replica_.spec.build);  // For the same reason, in the next search.
      }
      report_no_candidate();
    }
  }

  void report_no_candidate() {
    const auto report = [self = shared_from_this()](const std::string& reason) {
      const std::string& build = self->replica_.spec.build;
      self->callback_(
          reason.empty()
              ? make_error(StatusCode::kUnavailable, R"(no eligible node of build "{}" answered)",
                           build)
              : make_error(StatusCode::kUnavailable,
                           R"(no node of build "{}" takes the match; node "{}" says: {})", build,
                           self->ineligible_worker_->node, reason));
    };
    if (replica_.is_new_match && ineligible_worker_) {
      fetch_unready_reason(context_, *ineligible_worker_, report);
    } else {
      report("");
    }
  }

  void start_round() {
    if (unprobed_workers_.empty()) {
      handle_exhausted_sample();
      return;
    }
    ++round_;
    pending_probe_count_ = --remaining_round_count_ > 0
                               ? std::min(kProbesPerRound, unprobed_workers_.size())
                               : unprobed_workers_.size();
    has_probed_unused_zone_ = !is_retained(unprobed_workers_.back(), &WorkerEndpoint::zone);
    for (std::size_t index = 0; index < pending_probe_count_; ++index) {
      probe_worker(unprobed_workers_.back());
      constraints_.excluded_workers.push_back(unprobed_workers_.back().id);
      unprobed_workers_.pop_back();
    }
  }

  void probe_worker(const WorkerEndpoint& worker) {
    context_.rpc.call(
        worker, ProbeLoadRequest{replica_}, {kProbeTimeout},
        [self = shared_from_this(), worker, round = round_](const Result<LoadReport>& report) {
          self->handle_report(worker, round, report);
        });
  }

  void handle_report(const WorkerEndpoint& worker, int round, const Result<LoadReport>& report) {
    directory_.record_call_outcome(replica_.spec.build, worker.id, report.get_status().get_code());
    const bool shares_zone = is_retained(worker, &WorkerEndpoint::zone);
    const bool requires_capacity = capacity_scan_ || constraints_.requires_unused_zone;
    const bool is_candidate =
        report.is_ok() && report->is_eligible && (report->has_capacity || !requires_capacity) &&
        (constraints_.accepts_last_resort || report->score < kLastResortScore) &&
        accepts_score(report->score);
    if (is_candidate) {
      candidates_.push_back({worker, !report->has_capacity, shares_zone, report->score});
    }
    if (!shares_zone && report.get_status().get_code() == StatusCode::kUnavailable) {
      ++silent_zone_probe_count_;
    }
    has_found_restart_ |= report.get_status().get_code() == StatusCode::kNotFound;
    if (report.is_ok() && !report->is_eligible) {
      ineligible_worker_ = worker;
    }
    if (round != round_ || pending_probe_count_ == 0) {
      return;
    }
    if (--pending_probe_count_ == 0) {
      try_best_candidate();
    } else if (is_candidate && report->has_capacity) {
      const bool awaits_zone = shares_zone && has_probed_unused_zone_ && !constraints_.is_urgent;
      context_.scheduler.run_after(
          awaits_zone ? kZoneGracePeriod : kProbeGracePeriod, [self = shared_from_this(), round] {
            if (round == self->round_ && std::exchange(self->pending_probe_count_, 0) > 0) {
              self->try_best_candidate();
            }
          });
    }
  }

  void try_best_candidate() {
    std::erase_if(candidates_, [&](const Candidate& candidate) {
      return is_on_excluded_node(candidate.worker);
    });
    std::ranges::stable_sort(candidates_, {}, [](const Candidate& candidate) {
      return std::pair(candidate.get_class(), candidate.score);
    });
    // A full worker lowers its rates when it refuses, so it is asked only if no other is left.
    if (candidates_.empty() || (candidates_.front().lacks_capacity && !unprobed_workers_.empty())) {
      start_round();
      return;
    }
    if (candidates_.front().shares_zone && needs_zone_sample()) {
      request_zone_sample();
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
        candidate.worker, request,
        {replica_.is_primary ? kCreationTimeout : kStandbyCallTimeout, /*is_idempotent=*/false},
        [self = shared_from_this(), candidate](const Result<HostReplicaResponse>& response) {
          self->handle_response(candidate, response);
        });
  }

  void handle_response(Candidate candidate, const Result<HostReplicaResponse>& response) {
    using Outcome = HostReplicaResponse::Outcome;
    if (!response.is_ok() && replica_.is_primary) {
      if (handle_unknown_outcome_) {
        handle_unknown_outcome_(candidate.worker);
      }
      callback_(Status(StatusCode::kUnavailable, response.get_status().get_message()));
      return;
    }
    switch (response.is_ok() ? response->outcome : Outcome::kDeclined) {
      case Outcome::kHosted:
        callback_(ReplicaEndpoint{response->replica_id, candidate.worker});
        return;
      case Outcome::kFailed:
        callback_(get_error(*response));
        return;
      case Outcome::kOverloaded:
        failure_ = get_error(*response);
        // One refusal confirms the probes. Each further one would cost a full worker more time.
        if (replica_.is_primary) {
          std::erase_if(candidates_, [](const Candidate& other) { return other.lacks_capacity; });
        }
        break;
      case Outcome::kScoreChanged:
        ++score_change_count_;
        candidate.score = response->score;
        if (accepts_score(candidate.score)) {
          candidates_.push_back(std::move(candidate));
        }
        break;
      case Outcome::kDeclined:
        break;
      case Outcome::kLoading:
        if (handle_load_progress_ && handle_load_progress_()) {
          send_host_request(candidate, {replica_});
        } else {
          callback_(Status(StatusCode::kUnavailable, "the game is still loading"));
        }
        return;
      case Outcome::kLoadFailed:
        load_failure_ = get_error(*response);
        constraints_.excluded_nodes.push_back(candidate.worker.node);
        if (constraints_.excluded_nodes.size() >= kMaxLoadFailureCount) {
          callback_(load_failure_);
          return;
        }
        break;
    }
    try_best_candidate();
  }

  static Status get_error(const HostReplicaResponse& response) {
    return response.status.is_ok()
               ? Status(StatusCode::kInternal, "a worker refused with no reason")
               : response.status;
  }

  WorkerContext& context_;
  WorkerDirectory& directory_;
  ReplicaDescription replica_;
  StandbyRequest constraints_;
  Callback<Result<ReplicaEndpoint>> callback_;
  std::function<bool()> handle_load_progress_;
  Callback<const WorkerEndpoint&> handle_unknown_outcome_;
  WorkerDirectory::Sample unprobed_workers_;
  std::vector<Candidate> candidates_;
  std::optional<WorkerEndpoint> ineligible_worker_;
  SampleAge sample_age_{};
  int round_ = 0;
  int remaining_round_count_ = 0;        // For the current sample.
  bool has_probed_unused_zone_ = false;  // In the current round.
  int silent_zone_probe_count_ = 0;      // Of workers in unused zones.
  bool has_zone_sample_ = false;
  bool has_found_restart_ = false;  // Of a probed worker.
  std::shared_ptr<WorkerScan> capacity_scan_;
  TimePoint scan_deadline_;
  std::size_t pending_probe_count_ = 0;
  int score_change_count_ = 0;
  Status failure_;
  Status load_failure_;
};

}  // namespace

// A match without players still sends frames to its standbys.
double estimate_traffic(const MatchSpec& spec, std::size_t seat_count) {
  return static_cast<double>(seat_count + 1) * std::max(spec.tick_rate, kMinTickRate);
}

double compute_placement_score(const ReplicaDescription& replica, const MachineTraffic& traffic,
                               double correlated_traffic, double load) {
  const auto role = replica.is_primary ? &HostedTraffic::as_primary : &HostedTraffic::as_standby;
  const double hosted_traffic = std::lerp(traffic.get_mean_traffic().*role,
                                          traffic.get_own_traffic().*role, kOwnTrafficWeight);
  return (hosted_traffic + correlated_traffic) /
             estimate_traffic(replica.spec, replica.spec.player_capacity) +
         kScorePerExcessLoad * std::max(load - kMaxIgnoredLoad, 0.0);
}

void place_replica(WorkerContext& context, WorkerDirectory& directory, ReplicaDescription replica,
                   StandbyRequest constraints, Callback<Result<ReplicaEndpoint>> callback,
                   std::function<bool()> handle_load_progress,
                   Callback<const WorkerEndpoint&> handle_unknown_outcome) {
  std::make_shared<Placement>(context, directory, std::move(replica), std::move(constraints),
                              std::move(callback), std::move(handle_load_progress),
                              std::move(handle_unknown_outcome))
      ->start();
}

}  // namespace tickwire
