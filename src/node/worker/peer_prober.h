// Measures for PeerDelay how long this worker takes to get an answer from other machines, and what
// they measure. CPU steal, a starved thread and a full or lossy network all show in it.
#pragma once

#include "node/replica/replica_list.h"

namespace tickwire {

// A round probes two workers that share a match with this one, on distinct machines. Its sample is
// the time from its scheduled start to the first answer, as a tick waits for the first standby, so
// one slow peer does not raise it. A round without an answer yields no sample: silence is for the
// failure detection to judge.
class PeerProber {
 public:
  // Serves the probes of other workers. Both arguments must outlive the prober.
  PeerProber(WorkerContext& context, const HostedMatches& matches);

  // Returns when `start_round` is due: never during a round, or without a match.
  [[nodiscard]] TimePoint get_next_round_time() const {
    return is_probing_ || matches_.empty() ? kNever : round_time_;
  }
  // Call before the first match is added, so that the time without rounds is no sample.
  void restart_schedule();
  void start_round();
  // Reports a simulation step that has just ended. The game's cost is load, not slowness.
  void record_simulation(Duration duration);

  // Of the last second or few; zero before the first sample.
  [[nodiscard]] Duration get_mean_latency() const { return mean_latency_; }

 private:
  struct Probe;

  [[nodiscard]] std::vector<const WorkerEndpoint*> list_peers() const;
  void send_probe(const WorkerEndpoint& peer);
  void record_sample(std::optional<Duration> peer_latency);
  void schedule_round();

  WorkerContext& context_;
  const HostedMatches& matches_;
  Random random_;
  TimePoint round_time_;        // The scheduled start of the current or next round.
  Duration simulation_time_{};  // Since `round_time_`.
  std::uint64_t round_count_ = 0;
  bool is_probing_ = false;
  bool has_two_peers_ = false;  // In the current round.
  std::optional<Duration> reported_latency_;
  Duration mean_latency_{};
};

}  // namespace tickwire
