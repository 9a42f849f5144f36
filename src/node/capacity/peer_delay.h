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
  // Reports an answer to a probe. An acknowledged frame counts as one.
  void record_answer(std::string_view machine, TimePoint now);
  // `latency` is the time until the first answer to a round of probes. `peer_latency` is the same
  // measurement by the peer that answered.
  void add_probe_sample(Duration latency, Duration peer_latency, TimePoint now);
  // Reports a round of probes without an answer within `timeout`.
  void add_probe_timeout(Duration timeout, TimePoint now);
  // Halves the slowness score, so that the next handover needs new samples.
  void record_handover();
  // A takeover has replaced one of this worker's primaries. The stalls that cause this are too
  // rare for the probes, and the worker then looks idle, so load would move straight back. It
  // counts as slow only briefly unless it stalls again, because the other workers may need its
  // capacity.
  void record_takeover(TimePoint now);
  // This worker has not run for about as long as causes a takeover.
  void record_stall(TimePoint now);
  // This worker has not run for so long that its standbys have been removed. If that repeats, it
  // counts as slow, or it would look idle and get them back.
  void record_long_stall(TimePoint now);
  // The same, unless a stall has already been recorded since `start_time`.
  void record_long_stall_once(TimePoint start_time, TimePoint now);
  // Call about ten times a second.
  void update(TimePoint now);

  // The queueing delay in this machine's own network. It decays exponentially after the queue has
  // drained, so that the snapshot rate rises gradually.
  [[nodiscard]] Duration get_queue_delay(TimePoint now) const;
  // True during a local queue, and also before it is confirmed, while all acknowledged frames are
  // late. Message loss in that time does not indicate a peer's failure.
  [[nodiscard]] bool has_queue(TimePoint now) const;
  // True during a local queue and for a time that grows with the frequency of queues.
  [[nodiscard]] bool is_congested(TimePoint now) const {
    return queue_time_ > now - congestion_hold_;
  }
  [[nodiscard]] std::uint64_t get_queue_count() const { return queue_count_; }
  // With one answering machine, a latency or a timeout may be that machine's own slowness.
  [[nodiscard]] bool have_two_peers_answered_since(TimePoint time) const {
    return second_answer_time_ > time;
  }
  // True once a probe has been slow, and two machines have answered since.
  [[nodiscard]] bool is_suspected() const;
  [[nodiscard]] bool is_slow() const;
  // Stays true for a while after `is_slow` or a takeover, so that a worker that has recovered by
  // handing matches over does not accept the same load again.
  [[nodiscard]] bool was_slow_recently(TimePoint now) const;
  // True until the shortest such time has passed since the last evidence.
  [[nodiscard]] bool was_slow_just_now(TimePoint now) const;
  // True if `was_slow_recently` will outlast that time, because the fault has lasted or returned.
  [[nodiscard]] bool is_persistently_slow(TimePoint now) const;
  // True while further evidence would prolong or start the mark of `was_slow_recently`.
  [[nodiscard]] bool needs_observation(TimePoint now) const;
  // True while more probes are needed to confirm or refute a suspicion of slowness.
  [[nodiscard]] bool needs_probes(TimePoint now) const {
    return slowness_score_ > 0 || has_queue(now);
  }

 private:
  // Tracks the minimum delay in a window of samples, as CoDel does, so that a single stall or loss
  // does not count as a queue.
  struct Peer {
    Duration base_round_trip = Duration::max();
    // The minimum excess over `base_round_trip` since the start of the last window.
    Duration standing_delay{};
    TimePoint sample_time;
    TimePoint last_undelayed_time;
    TimePoint window_start_time;
    Duration window_min_delay{};
    int window_sample_count = 0;
  };

  // Returns the lowest standing delay of all peers, or zero with fewer than two.
  [[nodiscard]] Duration get_shared_delay() const;
  void record_queue(Duration delay, TimePoint now);
  void update_slowness_score(Duration latency, TimePoint now);
  void mark_slow(TimePoint max_end_time, TimePoint now);

  std::map<std::string, Peer, std::less<>> peers_;  // By machine.

  bool is_queue_standing_ = false;
  TimePoint queue_time_ = TimePoint::min();  // When a queue was last detected.
  Duration peak_queue_delay_{};              // At `queue_time_`.
  Duration congestion_hold_{};
  std::uint64_t queue_count_ = 0;

  std::string answering_machine_;  // The last one.
  TimePoint answer_time_ = TimePoint::min();
  TimePoint second_answer_time_ = TimePoint::min();  // The last one of any other machine.

  TimePoint suspicion_start_time_;           // When the score rose from zero.
  double slowness_score_ = 0;                // The cumulative excess latency above the limit.
  TimePoint score_time_ = TimePoint::min();  // The time of the score's last sample.
  Duration last_peer_latency_{};
  Duration mean_peer_latency_{};
  int probe_sample_count_ = 0;                    // Up to the length of the mean.
  TimePoint mark_time_ = TimePoint::min();        // The last call of `mark_slow`.
  TimePoint slow_start_time_ = TimePoint::min();  // Of the current series of marks.
  TimePoint slow_end_time_ = TimePoint::min();    // Of `was_slow_recently`.
  TimePoint takeover_time_ = TimePoint::min();    // The last one.
  TimePoint long_stall_time_ = TimePoint::min();  // The last one.
};

}  // namespace tickwire
