#include "node/worker/peer_prober.h"

#include <algorithm>

#include "node/services/node_list.h"

namespace tickwire {
namespace {

// Each wait is 0.5 to 1.5 times one of these, so that rounds meet every phase of a periodic stall.
constexpr Duration kRoundInterval = 200ms;
constexpr Duration kRoundIntervalWhenSuspected = 35ms;
constexpr std::size_t kMaxOtherPeerCount = 32;
constexpr int kMeanSampleCount = 16;
// For this long, an answer shows that its sender is running.
constexpr Duration kAnswerLifetime = 2s;

}  // namespace

struct PeerProber::ProbeResponse {
  std::optional<Duration> last_latency;
  std::optional<Duration> snapshot_cost;
  TICKWIRE_FIELDS(last_latency, snapshot_cost)
};

struct PeerProber::Probe {
  using Response = ProbeResponse;
  static constexpr RpcMethod kMethod = RpcMethod::kProbeLatency;
};

struct PeerProber::Round {
  TimePoint start_time;
  Duration start_work_time{};
  bool is_first = false;  // Since the worker was last without a match.
  bool is_finished = false;
  bool has_response = false;
};

PeerProber::PeerProber(WorkerContext& context, const HostedMatches& matches, CostModel& costs)
    : context_(context),
      matches_(matches),
      costs_(costs),
      random_(context.options.endpoint.id),
      round_time_(context.get_now()) {
  context_.rpc.serve<Probe>([this](const Probe&, const Callback<Probe::Response>& respond) {
    const std::optional<double> cost = costs_.find_measured_snapshot_cost(context_.get_now());
    // Frames show a new delay sooner than the next round of probes.
    const Duration queue_delay = context_.peer_delay.get_queue_delay(context_.get_now());
    respond({reported_latency_ ? std::optional(std::max(*reported_latency_, queue_delay))
                               : std::nullopt,
             cost ? std::optional(from_seconds(*cost)) : std::nullopt});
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
  if (peers.size() == 1 || matches_.empty()) {
    const NodeList::Nodes& nodes = context_.nodes->get_nodes();
    const std::uint64_t offset = random_.draw_bits() >> 1;
    std::vector<const WorkerEndpoint*> others;
    for (std::size_t index = 0; index < nodes.size() && others.size() < kMaxOtherPeerCount;
         ++index) {
      const NodeRecord& node = *nodes[(offset + index) % nodes.size()];
      if (node.can_host_build(context_.game.build)) {
        others.push_back(&node.workers[random_.draw_bits() % node.workers.size()].endpoint);
      }
    }
    if (peers.empty()) {
      draw_peer(others);
    }
    draw_peer(std::move(others));
  }
  return peers;
}

void PeerProber::start_round() {
  // Without a match, no other timer shows a stall.
  if (matches_.empty() && context_.get_now() - round_time_ > context_.options.failure_timeout) {
    context_.peer_delay.record_long_stall_once(round_time_, context_.get_now());
  }
  const auto round = std::make_shared<Round>(Round{round_time_, round_work_time_,
                                                   /*is_first=*/mean_latency_ == Duration()});
  for (const WorkerEndpoint& peer : select_peers()) {
    context_.rpc.call(peer, Probe(), {kProbeCallTimeout},
                      [this, round, machine = peer.machine](const Result<ProbeResponse>& response) {
                        handle_response(*round, machine, response);
                      });
  }
  schedule_round();
}

void PeerProber::handle_response(Round& round, const std::string& machine,
                                 const Result<ProbeResponse>& response) {
  const TimePoint now = context_.get_now();
  if (response.is_ok() && response->snapshot_cost) {
    const double cost = to_seconds(*response->snapshot_cost);
    snapshot_costs_.add_report(cost, now);
    if (round.is_first) {
      costs_.assume_snapshot_cost(cost);
    }
  }
  if (response.is_ok() && !std::exchange(round.has_response, true) && response->last_latency) {
    peer_latency_ = response->last_latency;
  }
  // A worker that has restarted answers kNotFound, which measures the path to its machine as well.
  const bool is_answered =
      response.is_ok() || response.get_status().get_code() == StatusCode::kNotFound;
  if (is_answered) {
    context_.peer_delay.record_answer(machine, now);
  }
  if (std::exchange(round.is_finished, true)) {
    return;
  }
  were_rounds_overlapping_ = now - round.start_time > kRoundIntervalWhenSuspected;
  if (is_answered) {
    record_sample(round);
  } else if (has_two_answering_peers()) {
    context_.peer_delay.add_probe_timeout(kProbeCallTimeout, now);
  }
  if (!is_suspected_ && needs_frequent_rounds()) {
    schedule_round();
  }
}

bool PeerProber::has_two_answering_peers() const {
  return context_.peer_delay.have_two_peers_answered_since(context_.get_now() - kAnswerLifetime);
}

// Once the slowness is confirmed, overlapping rounds would only fill a throttled link.
bool PeerProber::needs_frequent_rounds() const {
  return has_two_answering_peers() &&
         !(context_.peer_delay.is_slow() && were_rounds_overlapping_) &&
         context_.peer_delay.needs_probes(context_.get_now());
}

void PeerProber::record_match_work(Duration duration) {
  work_time_ += duration;
  round_work_time_ += duration - std::clamp(context_.get_now() - round_time_, Duration(), duration);
}

// Peers are sent the whole latency, while PeerDelay gets it minus this worker's work for its
// matches. So a difference in load makes neither side look slow.
void PeerProber::record_sample(const Round& round) {
  const Duration elapsed = context_.get_now() - round.start_time;
  const Duration latency = std::min(elapsed, kProbeCallTimeout);
  mean_latency_ += (latency - mean_latency_) / (mean_latency_ > Duration() ? kMeanSampleCount : 1);
  reported_latency_ = has_two_answering_peers() ? std::optional(latency) : std::nullopt;
  if (peer_latency_ && has_two_answering_peers()) {
    context_.peer_delay.add_probe_sample(elapsed - (work_time_ - round.start_work_time),
                                         std::clamp(*peer_latency_, Duration(), kProbeCallTimeout),
                                         context_.get_now());
  }
}

void PeerProber::schedule_round() {
  round_work_time_ = work_time_;
  is_suspected_ = needs_frequent_rounds();
  // Most stalls of an empty worker would fall between two rounds of the long interval.
  const bool awaits_stall = matches_.empty() && !were_rounds_overlapping_ &&
                            context_.peer_delay.needs_observation(context_.get_now());
  const Duration interval =
      is_suspected_ || awaits_stall ? kRoundIntervalWhenSuspected : kRoundInterval;
  round_time_ =
      context_.get_now() + from_seconds(to_seconds(interval) * random_.draw_real(0.5, 1.5));
}

}  // namespace tickwire
