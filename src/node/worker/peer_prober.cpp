#include "node/worker/peer_prober.h"

#include <algorithm>

namespace tickwire {
namespace {

// Each wait is 0.5 to 1.5 times one of these, so that rounds meet every phase of a periodic stall.
constexpr Duration kRoundInterval = 200ms;
constexpr Duration kRoundIntervalWhenSuspected = 35ms;
constexpr Duration kProbeTimeout = 150ms;
constexpr int kMeanSampleCount = 16;

}  // namespace

struct PeerProber::Probe {
  struct Response {
    std::optional<Duration> last_latency;
    std::optional<Duration> snapshot_cost;
    TICKWIRE_FIELDS(last_latency, snapshot_cost)
  };

  static constexpr RpcMethod kMethod = RpcMethod::kProbeLatency;
};

struct PeerProber::Round {
  TimePoint start_time;
  Duration start_simulation_time{};
  bool has_two_peers = false;
  bool is_first = false;  // Since the worker was last without a match.
  bool is_finished = false;
};

PeerProber::PeerProber(WorkerContext& context, const HostedMatches& matches,
                       const WorkerDirectory& directory, CostModel& costs)
    : context_(context),
      matches_(matches),
      directory_(directory),
      costs_(costs),
      random_(context.options.endpoint.id),
      round_time_(context.get_now()) {
  context_.rpc.serve<Probe>([this](const Probe&, const Callback<Probe::Response>& respond) {
    const std::optional<double> cost = costs_.find_measured_snapshot_cost();
    respond({reported_latency_, cost ? std::optional(from_seconds(*cost)) : std::nullopt});
  });
}

void PeerProber::restart_schedule() {
  mean_latency_ = {};
  reported_latency_.reset();
  peer_latency_.reset();
  schedule_round();
}

std::vector<WorkerEndpoint> PeerProber::select_peers() {
  std::vector<WorkerEndpoint> peers;
  const auto draw_peer = [&](std::vector<const WorkerEndpoint*> candidates) {
    std::erase_if(candidates, [&](const WorkerEndpoint* candidate) {
      return candidate->machine == context_.options.endpoint.machine ||
             (!peers.empty() && candidate->machine == peers.front().machine);
    });
    if (!candidates.empty()) {
      peers.push_back(*candidates[random_.draw_bits() % candidates.size()]);
    }
  };
  std::vector<const WorkerEndpoint*> members;
  for (const auto& match : matches_) {
    if (const Replica& replica = match->get_replica();
        match->is_active() && replica.get_revision() != 0) {
      members.push_back(&replica.get_config().primary.worker);
      for (const ReplicaEndpoint& standby : replica.get_config().standbys) {
        members.push_back(&standby.worker);
      }
    }
  }
  draw_peer(members);
  draw_peer(members);
  // With only one peer, probes cannot show which of the two machines is slow.
  if (peers.size() == 1) {
    const WorkerDirectory::Sample workers = directory_.list_cached_workers(context_.game.build);
    std::vector<const WorkerEndpoint*> others;
    std::ranges::transform(workers, std::back_inserter(others),
                           [](const WorkerEndpoint& worker) { return &worker; });
    draw_peer(std::move(others));
  }
  return peers;
}

void PeerProber::start_round() {
  const std::vector<WorkerEndpoint> peers = select_peers();
  const auto round = std::make_shared<Round>(Round{round_time_, round_simulation_time_,
                                                   /*has_two_peers=*/peers.size() == 2,
                                                   /*is_first=*/mean_latency_ == Duration()});
  const auto handle_response = [this, round](const Result<Probe::Response>& response) {
    if (round->is_first && response.is_ok() && response->snapshot_cost) {
      costs_.assume_snapshot_cost(to_seconds(*response->snapshot_cost));
    }
    // kNotFound comes at once from a worker that has restarted, and is no timeout.
    if (response.get_status().get_code() == StatusCode::kNotFound ||
        std::exchange(round->is_finished, true)) {
      return;
    }
    if (response.is_ok()) {
      record_sample(*round, response->last_latency);
    } else {
      context_.peer_delay.add_probe_timeout(kProbeTimeout, context_.get_now());
    }
    if (!is_suspected_ && context_.peer_delay.needs_probes(context_.get_now())) {
      schedule_round();
    }
  };
  for (const WorkerEndpoint& peer : peers) {
    context_.rpc.call(peer, Probe(), {kProbeTimeout}, handle_response);
  }
  schedule_round();
}

void PeerProber::record_simulation(Duration duration) {
  simulation_time_ += duration;
  round_simulation_time_ +=
      duration - std::clamp(context_.get_now() - round_time_, Duration(), duration);
}

// Peers are sent the whole latency, while PeerDelay gets it minus this worker's simulation time. So
// a difference in load makes neither side look slow.
void PeerProber::record_sample(const Round& round, std::optional<Duration> peer_latency) {
  const Duration elapsed = context_.get_now() - round.start_time;
  const Duration latency = std::min(elapsed, kProbeTimeout);
  mean_latency_ += (latency - mean_latency_) / (mean_latency_ > Duration() ? kMeanSampleCount : 1);
  // With one peer, the latency may be that peer's own slowness.
  reported_latency_ = round.has_two_peers ? latency : reported_latency_;
  peer_latency_ = peer_latency ? peer_latency : peer_latency_;
  if (peer_latency_) {
    context_.peer_delay.add_probe_sample(elapsed - (simulation_time_ - round.start_simulation_time),
                                         std::clamp(*peer_latency_, Duration(), kProbeTimeout),
                                         context_.get_now());
  }
}

void PeerProber::schedule_round() {
  round_simulation_time_ = simulation_time_;
  is_suspected_ = context_.peer_delay.needs_probes(context_.get_now());
  const Duration interval = is_suspected_ ? kRoundIntervalWhenSuspected : kRoundInterval;
  round_time_ =
      context_.get_now() + from_seconds(to_seconds(interval) * random_.draw_real(0.5, 1.5));
}

}  // namespace tickwire
