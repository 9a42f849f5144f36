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
    TICKWIRE_FIELDS(last_latency)
  };

  static constexpr RpcMethod kMethod = RpcMethod::kProbeLatency;
};

PeerProber::PeerProber(WorkerContext& context, const HostedMatches& matches)
    : context_(context),
      matches_(matches),
      random_(context.options.endpoint.id),
      round_time_(context.get_now()) {
  context_.rpc.serve<Probe>([this](const Probe&, const Callback<Probe::Response>& respond) {
    respond({reported_latency_});
  });
}

void PeerProber::restart_schedule() {
  mean_latency_ = {};
  reported_latency_.reset();
  schedule_round();
}

std::vector<const WorkerEndpoint*> PeerProber::list_peers() const {
  std::vector<const WorkerEndpoint*> peers;
  for (const auto& match : matches_) {
    if (const Replica& replica = match->get_replica();
        match->is_active() && replica.get_revision() != 0) {
      peers.push_back(&replica.get_config().primary.worker);
      for (const ReplicaEndpoint& standby : replica.get_config().standbys) {
        peers.push_back(&standby.worker);
      }
    }
  }
  return peers;
}

void PeerProber::start_round() {
  ++round_count_;
  std::vector<const WorkerEndpoint*> peers = list_peers();
  const std::string* used_machine = &context_.options.endpoint.machine;
  for (int probe = 0; probe < 2; ++probe) {
    std::erase_if(peers,
                  [&](const WorkerEndpoint* peer) { return peer->machine == *used_machine; });
    if (peers.empty()) {
      break;
    }
    const WorkerEndpoint& peer = *peers[random_.draw_bits() % peers.size()];
    used_machine = &peer.machine;
    is_probing_ = true;
    has_two_peers_ = probe > 0;
    send_probe(peer);
  }
  if (!is_probing_) {
    schedule_round();
  }
}

void PeerProber::send_probe(const WorkerEndpoint& peer) {
  context_.rpc.call(peer, Probe(), {kProbeTimeout},
                    [this, round = round_count_](const Result<Probe::Response>& response) {
                      if (!is_probing_ || round != round_count_) {
                        return;
                      }
                      if (response.is_ok()) {
                        record_sample(response->last_latency);
                      } else {
                        context_.peer_delay.add_probe_timeout(kProbeTimeout, context_.get_now());
                      }
                      schedule_round();
                    });
}

void PeerProber::record_simulation(Duration duration) {
  simulation_time_ += std::clamp(context_.get_now() - round_time_, Duration(), duration);
}

// Peers are sent the whole latency, while PeerDelay gets it minus this worker's simulation time. So
// a difference in load makes neither side look slow.
void PeerProber::record_sample(std::optional<Duration> peer_latency) {
  const Duration elapsed = context_.get_now() - round_time_;
  const Duration latency = std::min(elapsed, kProbeTimeout);
  mean_latency_ += (latency - mean_latency_) / (mean_latency_ > Duration() ? kMeanSampleCount : 1);
  // With one peer, the latency may be that peer's own slowness.
  reported_latency_ = has_two_peers_ ? latency : reported_latency_;
  if (peer_latency) {
    context_.peer_delay.add_probe_sample(elapsed - simulation_time_,
                                         std::clamp(*peer_latency, Duration(), kProbeTimeout),
                                         context_.get_now());
  }
}

void PeerProber::schedule_round() {
  is_probing_ = false;
  simulation_time_ = {};
  const Duration interval = context_.peer_delay.needs_probes(context_.get_now())
                                ? kRoundIntervalWhenSuspected
                                : kRoundInterval;
  round_time_ =
      context_.get_now() + from_seconds(to_seconds(interval) * random_.draw_real(0.5, 1.5));
}

}  // namespace tickwire
