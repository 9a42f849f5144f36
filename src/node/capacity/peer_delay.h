// Decides from the round trips to other machines which side causes a delay.
#pragma once

#include <map>
#include <string>

#include "common/time.h"

namespace tickwire {

// A round trip passes this machine and one peer, so one peer's delay says nothing about the cause.
//
// | Observation                                                      | Cause                  |
// | ---------------------------------------------------------------- | ---------------------- |
// | Frames to one machine are late                                   | That peer; no action   |
// | Frames to all machines, and at least two, are late               | A local queue          |
// | Probes of the fastest peer take longer than the peers' probes do | This machine is slow   |
//
// Reads no clock. `now` must not decrease between calls.
class PeerDelay {
 public:
  // Takes the time until a standby on `machine` acknowledged a frame. Up to `read_delay` of it
  // passed while the acknowledgement waited for this worker to finish a task.
  void add_frame_sample(std::string_view machine, Duration round_trip, Duration read_delay,
                        TimePoint now);
  // Takes the time until the first answer to a round of probes, and the answering peer's latest
  // such time.
  void add_probe_sample(Duration latency, Duration peer_latency, TimePoint now);
  // Reports a round of probes without an answer within `timeout`.
  void add_probe_timeout(Duration timeout, TimePoint now);
  // After a handover, the slowness must show again before the next one.
  void record_handover();
  // Call about ten times a second.
  void update(TimePoint now);

  // The delay in this machine's own network. It decays after a queue has drained, so that whatever
  // has drained it is withdrawn gradually.
  [[nodiscard]] Duration get_queue_delay(TimePoint now) const;
  // True during a local queue, and before one is confirmed: while all frames that are acknowledged
  // are late. Messages that are lost then say nothing about a peer.
  [[nodiscard]] bool has_queue(TimePoint now) const;
  // True during a local queue and for a time that grows with the frequency of queues.
  [[nodiscard]] bool is_congested(TimePoint now) const {
    return queue_time_ > now - congestion_hold_;
  }
  [[nodiscard]] std::uint64_t get_queue_count() const { return queue_count_; }
  [[nodiscard]] bool is_slow() const { return is_slow_; }
  // Outlasts `is_slow`, so that a worker that has recovered by handing matches over does not take
  // the same load again.
  [[nodiscard]] bool was_slow_recently(TimePoint now) const;
  // True while more probes are needed to confirm or refute a suspicion of slowness.
  [[nodiscard]] bool needs_probes(TimePoint now) const {
    return slowness_score_ > 0 || has_queue(now);
  }

 private:
  // The minimum of a window of samples, as in CoDel, so that a stall or a loss is no queue.
  struct Peer {
    Duration base_round_trip = Duration::max();
    Duration standing_delay{};  // Above the base, throughout the last window and since.
    TimePoint sample_time;
    TimePoint last_undelayed_time;
    TimePoint window_start_time;
    Duration window_min_delay{};
    int window_sample_count = 0;
  };

  // Returns the peer with the lowest standing delay if every peer has one, and else null.
  [[nodiscard]] const Peer* find_least_delayed_peer() const;
  void record_queue(Duration delay, TimePoint now);
  void update_slowness_score(Duration latency, TimePoint now);

  std::map<std::string, Peer, std::less<>> peers_;  // By machine.

  bool is_queue_standing_ = false;
  TimePoint queue_time_ = TimePoint::min();  // When a queue last stood.
  Duration peak_queue_delay_{};              // At `queue_time_`.
  Duration congestion_hold_{};
  std::uint64_t queue_count_ = 0;

  double slowness_score_ = 0;                // Of slowness, in units of the latency limit.
  TimePoint score_time_ = TimePoint::min();  // Of the last sample.
  Duration last_peer_latency_{};
  Duration mean_peer_latency_{};
  int probe_sample_count_ = 0;  // Up to the length of the mean.
  bool is_slow_ = false;
  TimePoint slow_time_ = TimePoint::min();  // Of the last sample with enough evidence.
};

}  // namespace tickwire
