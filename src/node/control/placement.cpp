#include "node/control/placement.h"

#include <algorithm>
#include <memory>

namespace tickwire {
namespace {

constexpr std::size_t kProbesPerRound = 6;
constexpr int kMaxRoundCount = 3;
constexpr Duration kProbeTimeout = 150ms;
// How long the other probes may take once one worker has offered its capacity.
constexpr Duration kProbeGracePeriod = 8ms;
constexpr Duration kStandbyCallTimeout = 200ms;
constexpr Duration kCreationTimeout = 3s;
// Less than the load of a match, so that workers take turns. It grows with every attempt, so that
// a placement ends however many others compete.
constexpr double kLoadTolerance = 0.002;

class Placement : public std::enable_shared_from_this<Placement> {
 public:
  Placement(WorkerContext& context, WorkerDirectory& directory, ReplicaDescription replica,
            StandbyRequest constraints, Callback<Result<ReplicaEndpoint>> callback)
      : context_(context),
        directory_(directory),
        replica_(std::move(replica)),
        constraints_(std::move(constraints)),
        callback_(std::move(callback)) {}

  void start() {
    directory_.get_sample(
        replica_.spec.build,
        [self = shared_from_this()](WorkerDirectory::Sample sample) {
          self->select_workers(std::move(sample));
          self->start_round();
        },
        constraints_.is_urgent);
  }

 private:
  struct Candidate {
    WorkerEndpoint worker;
    bool lacks_capacity = false;
    bool shares_zone = false;
    double load = 0;

    [[nodiscard]] auto get_class() const { return std::pair(lacks_capacity, shares_zone); }
  };

  [[nodiscard]] bool is_retained(const WorkerEndpoint& worker,
                                 std::string WorkerEndpoint::* domain) const {
    return std::ranges::count(constraints_.retained_workers, worker.*domain, domain) > 0;
  }

  void select_workers(WorkerDirectory::Sample sample) {
    std::erase_if(sample, [&](const WorkerEndpoint& worker) {
      return is_retained(worker, &WorkerEndpoint::machine) ||
             std::ranges::count(constraints_.excluded_workers, worker.id) > 0;
    });
    // Workers are probed from the back.
    std::ranges::stable_partition(sample, [&](const WorkerEndpoint& worker) {
      return is_retained(worker, &WorkerEndpoint::zone);
    });
    unprobed_workers_ = std::move(sample);
  }

  void start_round() {
    if (unprobed_workers_.empty() || round_ == kMaxRoundCount) {
      callback_(failure_.is_ok()
                    ? make_error(StatusCode::kUnavailable,
                                 R"(no eligible node of build "{}" answered)", replica_.spec.build)
                    : failure_);
      return;
    }
    ++round_;
    pending_probe_count_ = std::min(kProbesPerRound, unprobed_workers_.size());
    for (std::size_t index = 0; index < pending_probe_count_; ++index) {
      probe_worker(unprobed_workers_.back());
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
    if (report.is_ok() && report->is_eligible) {
      candidates_.push_back({worker, !report->has_capacity,
                             is_retained(worker, &WorkerEndpoint::zone), report->load});
    }
    if (round != round_ || pending_probe_count_ == 0) {
      return;
    }
    if (--pending_probe_count_ == 0) {
      ask_best_candidate();
    } else if (report.is_ok() && report->is_eligible && report->has_capacity) {
      context_.scheduler.run_after(kProbeGracePeriod, [self = shared_from_this(), round] {
        if (round == self->round_ && std::exchange(self->pending_probe_count_, 0) > 0) {
          self->ask_best_candidate();
        }
      });
    }
  }

  void ask_best_candidate() {
    std::ranges::stable_sort(candidates_, {}, [](const Candidate& candidate) {
      return std::pair(candidate.get_class(), candidate.load);
    });
    // A full worker lowers its rates when it refuses, so it is asked only if no other is left.
    if (candidates_.empty() || (candidates_.front().lacks_capacity && !unprobed_workers_.empty() &&
                                round_ < kMaxRoundCount)) {
      start_round();
      return;
    }
    const Candidate best = candidates_.front();
    candidates_.erase(candidates_.begin());
    HostReplicaRequest request{replica_};
    if (!candidates_.empty() && candidates_.front().get_class() == best.get_class()) {
      request.load_limit = candidates_.front().load + kLoadTolerance * (load_change_count_ + 1);
    }
    context_.rpc.call(
        best.worker, request,
        {replica_.is_primary ? kCreationTimeout : kStandbyCallTimeout, /*is_idempotent=*/false},
        [self = shared_from_this(), best](const Result<HostReplicaResponse>& response) {
          self->handle_response(best, response);
        });
  }

  void handle_response(Candidate candidate, const Result<HostReplicaResponse>& response) {
    using Outcome = HostReplicaResponse::Outcome;
    if (!response.is_ok() && replica_.is_primary) {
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
        break;
      case Outcome::kLoadChanged:
        ++load_change_count_;
        candidate.load = response->load;
        candidates_.push_back(std::move(candidate));
        break;
      case Outcome::kDeclined:
        break;
    }
    ask_best_candidate();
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
  WorkerDirectory::Sample unprobed_workers_;
  std::vector<Candidate> candidates_;
  int round_ = 0;
  std::size_t pending_probe_count_ = 0;
  int load_change_count_ = 0;
  Status failure_;
};

}  // namespace

void place_replica(WorkerContext& context, WorkerDirectory& directory, ReplicaDescription replica,
                   StandbyRequest constraints, Callback<Result<ReplicaEndpoint>> callback) {
  std::make_shared<Placement>(context, directory, std::move(replica), std::move(constraints),
                              std::move(callback))
      ->start();
}

}  // namespace tickwire
