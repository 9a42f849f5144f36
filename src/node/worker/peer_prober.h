// Measures, for PeerDelay, the latency of this worker's probes of other machines, and collects
// their own latencies. CPU steal, thread starvation and a congested or lossy network all raise it.
// The answers also tell the CostModel of a new worker what a snapshot costs.
#pragma once

#include "node/capacity/cost_model.h"
#include "node/capacity/peer_cost_window.h"
#include "node/replica/replica_list.h"

namespace tickwire {

// A round probes two workers on distinct machines, preferably ones that share a match with this
// one. Its sample is the time from its scheduled start to the first answer, as a tick waits for the
// first standby, so one slow peer does not raise it. Rounds may overlap, so that a link that drops
// probes yields as many samples as any other.
class PeerProber {
 public:
  // Serves the probes of other workers. All arguments must outlive the prober.
  PeerProber(WorkerContext& context, const HostedMatches& matches, CostModel& costs);

  // Returns when `start_round` is due: never without a match, unless the machine has been slow or
  // has stalled. It would otherwise seem to have recovered, and get matches because it is empty.
  [[nodiscard]] TimePoint get_next_round_time() const {
    return matches_.empty() && !context_.peer_delay.needs_observation(context_.get_now())
               ? kNever
               : round_time_;
  }
  // Call before the first match is added, so that the time without rounds is no sample.
  void restart_schedule();
  void start_round();
  // Reports a tick or an encoding that has just ended. Its cost is load, not slowness.
  void record_match_work(Duration duration);

  // Of the last second or few; zero before the first sample.
  [[nodiscard]] Duration get_mean_latency() const { return mean_latency_; }
  // Returns the highest cost of a snapshot that a peer still measures, or 0.
  [[nodiscard]] double get_peer_snapshot_cost() const {
    return snapshot_costs_.get_max_cost(context_.get_now());
  }

 private:
  struct Probe;
  struct ProbeResponse;
  struct Round;

  [[nodiscard]] std::vector<WorkerEndpoint> select_peers();
  void handle_response(Round& round, const std::string& machine,
                       const Result<ProbeResponse>& response);
  [[nodiscard]] bool has_two_answering_peers() const;
  [[nodiscard]] bool needs_frequent_rounds() const;
  void record_sample(const Round& round);
  void schedule_round();

  WorkerContext& context_;
  const HostedMatches& matches_;
  CostModel& costs_;
  PeerCostWindow snapshot_costs_;
  Random random_;
  TimePoint round_time_;                  // The scheduled start of the next round.
  bool were_rounds_overlapping_ = false;  // The last round took longer than a short interval.
  bool is_suspected_ = false;             // When that round was scheduled.
  Duration work_time_{};                  // Of all ticks and encodings.
  Duration round_work_time_{};            // The part of that before `round_time_`.
  std::optional<Duration> reported_latency_;
  std::optional<Duration> peer_latency_;  // The last one that any peer has reported.
  Duration mean_latency_{};
};

}  // namespace tickwire
