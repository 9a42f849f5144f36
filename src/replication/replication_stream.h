// The sender's side of the stream to one other replica.
#pragma once

#include "replication/checkpoint_transfer.h"
#include "replication/replica_state.h"
#include "replication/trailing_detector.h"

namespace tickwire::replication {

// What a receiver has reported.
struct StreamProgress {
  Tick held_tick = 0;          // It holds the frames up to this tick.
  Tick acknowledged_tick = 0;  // The same, but acknowledged in the sender's term.
  Tick simulated_tick = 0;
  Tick durable_tick = 0;
  StandbyHealth health;
  std::optional<TimePoint> seal_time;  // When it first refused the sender's term.
  std::optional<TimePoint> ack_time;
  // It has received a message that was sent at this time or later. An answer may be much older than
  // its `ack_time`, after a pause of the sender.
  TimePoint contact_time = TimePoint::min();
};

// Seeds a replica, then streams the log to it and repeats the ranges that it lacks. Slices serve as
// heartbeats. `state` must outlive the stream.
class ReplicationStream {
 public:
  // A standby that already holds a prefix of the log.
  ReplicationStream(ReplicaState& state, ReplicaEndpoint endpoint);

  // Starts from an initial checkpoint instead, which is captured at the simulated tick once both
  // games are loaded.
  void start_seeding() {
    phase_ = Phase::kQuerying;
    progress_.health.is_catching_up = true;
    trailing_detector_.allow_backlog();
  }
  // Has the initial checkpoint cut while the receiver still loads its game, because the match is
  // waiting for it.
  void skip_game_load() { skips_game_load_ = true; }
  // The same, and even if that load fails. Such a standby cannot lead, but stores the frames.
  void allow_missing_game() { skips_game_load_ = allows_missing_game_ = true; }
  // Answers ReplicaHost::create_initial_checkpoint.
  void send_checkpoint(Bytes checkpoint);
  // Forgets what was acknowledged in the previous term. In term 0, only heartbeats are sent.
  void start_term(Term term, TimePoint now);

  // Sends what the window allows. `hints` go with the slice that reaches the end of the log.
  void send_new_slices(ByteSpan hints, TimePoint now);
  // Asks for an acknowledgement, and repeats the oldest unacknowledged slice.
  void send_probe(TimePoint now);
  // Makes the next probe due at once, if the link loses messages and the worker is loaded.
  void schedule_early_repeat(TimePoint now);
  // Under rule D4, call before `update` with the newest tick that any listed standby has.
  void detect_straggling(Tick leading_tick, TimePoint now);
  // Runs the timers. If `is_awaited`, something waits for this receiver's next acknowledgement, so
  // it is probed after a round trip instead of a heartbeat interval.
  void update(bool is_awaited, TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  void handle_ack(const AckMessage& ack, Revision revision, TimePoint now);
  void handle_checkpoint_ack(const CheckpointAckMessage& ack, TimePoint now);
  void handle_learner_status(const LearnerStatus& status, TimePoint now);
  // Spaces the probes by a failure timeout, which leaves a throttled link to other messages.
  void set_probes_reduced(bool are_reduced) { are_probes_reduced_ = are_reduced; }
  // See MovePlan::replaces_standby.
  void set_too_slow(bool is_too_slow) { is_too_slow_ = is_too_slow; }
  // Set while a learner on a less loaded worker prepares to replace this standby.
  void set_replaced(bool is_replaced) { is_replaced_ = is_replaced; }
  void set_terminated() { liveness_ = PeerLiveness::kTerminated; }
  void set_listing_time(TimePoint time) { listing_time_ = time; }
  void record_takeover_query(TimePoint now) { takeover_query_time_ = now; }

  [[nodiscard]] const ReplicaEndpoint& get_endpoint() const { return endpoint_; }
  [[nodiscard]] ReplicaId get_id() const { return endpoint_.id; }
  [[nodiscard]] const StreamProgress& get_progress() const { return progress_; }
  // True while it reports that it loads its game.
  [[nodiscard]] bool is_loading_game() const { return phase_ == Phase::kLoadingGame && !is_lost(); }
  // True while it loads its game or receives its initial checkpoint.
  [[nodiscard]] bool is_preparing() const {
    return is_loading_game() || (phase_ == Phase::kSeeding && !is_lost());
  }
  // False until its initial checkpoint is captured. It needs no frame of the log until then.
  [[nodiscard]] bool has_log_position() const { return phase_ >= Phase::kSeeding; }
  // The error with which its game failed to load.
  [[nodiscard]] const Status& get_load_status() const { return load_status_; }
  // The tick of its initial checkpoint. It cannot serve earlier frames to another standby.
  [[nodiscard]] Tick get_initial_tick() const { return initial_position_.tick; }
  // When this primary added it to the configuration, or the distant past.
  [[nodiscard]] TimePoint get_listing_time() const { return listing_time_; }
  [[nodiscard]] Duration get_round_trip_time() const { return smoothed_round_trip_; }
  [[nodiscard]] PeerLiveness get_liveness() const { return liveness_; }
  [[nodiscard]] bool is_terminated() const { return liveness_ >= PeerLiveness::kTerminated; }
  [[nodiscard]] bool is_silent() const { return liveness_ == PeerLiveness::kSilent; }
  // True if it has just needed more than half a second for a tick that another standby had, or if
  // it is a learner whose delay stays too long for a listing.
  [[nodiscard]] bool is_trailing() const {
    return trailing_detector_.is_trailing() ||
           (trailing_detector_.has_lasting_learner_lag() && is_background_learner());
  }
  // The send time of the first unanswered message. Requires `is_silent`.
  [[nodiscard]] TimePoint get_silence_start() const { return *unanswered_since_; }
  // When its last TakeoverQuery arrived, or the distant past.
  [[nodiscard]] TimePoint get_takeover_query_time() const { return takeover_query_time_; }
  // True if it is gone or silent, trails the other standby, lacks a game that it needs, or needs
  // frames that the log has dropped.
  [[nodiscard]] bool is_lost() const;
  [[nodiscard]] bool is_promotable() const { return !is_lost() && !progress_.health.is_diverged; }
  // True if it is promotable, and waits neither for its game nor for a full state.
  [[nodiscard]] bool can_lead() const {
    return is_promotable() && !is_outdated(progress_.health.game_readiness) &&
           progress_.health.diverged_tick == 0;
  }
  // True if it is a learner with an initial checkpoint that no takeover or stalled match waits for.
  [[nodiscard]] bool is_background_learner() const;
  // True if releases wait for it, and it receives frames too slowly for the match to continue.
  [[nodiscard]] bool is_blocking() const;
  // True if it has sealed itself because the frames did not reach it. Either end of the link may be
  // the cause.
  [[nodiscard]] bool is_sealed_with_backlog() const;
  // True if there is no reason to replace it, except that it may be leaving.
  [[nodiscard]] bool is_healthy() const {
    return is_promotable() && !progress_.health.is_lagging && !is_blocking();
  }
  // True if a match that has no other standby can resume with it.
  [[nodiscard]] bool is_sufficient() const {
    return is_healthy() || (allows_missing_game_ && progress_.health.has_load_failed && !is_lost());
  }
  // True if there is no reason to replace it.
  [[nodiscard]] bool is_eligible() const {
    return is_healthy() && !progress_.health.is_draining && !is_replaced_;
  }
  // True if it has acknowledged its initial checkpoint, and is answering now.
  [[nodiscard]] bool is_responsive(TimePoint now) const;
  // Like `is_responsive`, but ignores an answer that has waited during a pause of this replica. A
  // learner gives up if that pause is long.
  [[nodiscard]] bool is_responsive_after_pause(TimePoint now) const;
  // Says why it is not eligible.
  [[nodiscard]] std::string_view describe_condition() const;

 private:
  // A range that has been repeated, and is not repeated again before `sequence` is answered.
  struct PendingRepair {
    LogRange range;
    std::uint64_t sequence = 0;
  };

  enum class Phase : std::uint8_t {
    kQuerying,
    kLoadingGame,
    kAwaitingCheckpoint,
    kSeeding,
    kStreaming
  };

  void update_seeding(TimePoint now);
  [[nodiscard]] bool should_probe_with_slice() const;
  void update_liveness(TimePoint now);
  void detect_trailing(TimePoint now);
  [[nodiscard]] LogOffset get_window_end() const;
  // A `range` above `max_slice_bytes` is sent in slices of kBulkSliceBytes. Unless `is_last`,
  // another message follows, and the receiver answers only that one.
  void send_range(LogRange range, std::size_t max_slice_bytes, ByteSpan hints, bool is_last,
                  TimePoint now);
  void send_stream_message(LogOffset offset, ByteSpan slice, ByteSpan hints, bool is_last,
                           TimePoint now);
  void repeat_ranges(std::span<const LogRange> ranges, TimePoint now);
  void record_send(TimePoint now);
  void record_answer();
  void record_round_trip(std::uint64_t sequence, TimePoint now);
  void advance_stream(const AckMessage& ack, TimePoint now);
  [[nodiscard]] TimePoint get_probe_time() const;
  [[nodiscard]] bool is_behind_log() const;

  ReplicaState* state_;
  ReplicaEndpoint endpoint_;
  Phase phase_ = Phase::kStreaming;
  bool skips_game_load_ = false;
  bool allows_missing_game_ = false;
  Status load_status_;
  std::optional<CheckpointSender> checkpoint_sender_;
  LogPosition initial_position_;
  Term term_ = 0;
  Revision known_revision_ = 0;
  StreamProgress progress_;
  TimePoint listing_time_ = TimePoint::min();
  TimePoint takeover_query_time_ = TimePoint::min();

  LogOffset sent_offset_ = 0;
  std::optional<LogOffset> acknowledged_offset_;  // Unknown before the term's first answer.
  std::uint64_t sequence_ = 0;
  std::vector<PendingRepair> pending_repairs_;  // Disjoint, by offset.
  std::uint64_t answered_sequence_ = 0;
  TimePoint early_repeat_time_ = kNever;
  TimePoint redundancy_end_time_ = TimePoint::min();

  std::uint64_t timed_sequence_ = 0;  // The message whose round trip is being measured, or 0.
  TimePoint timed_send_time_;
  Duration timed_send_delay_{};
  Duration smoothed_round_trip_{};
  std::optional<Duration> min_round_trip_;  // Without the send delay.

  TimePoint send_time_;
  std::optional<TimePoint> unanswered_since_;
  TimePoint silence_check_time_ = kNever;
  Tick leading_tick_ = 0;  // Another standby had acknowledged it by `leading_time_`.
  TimePoint leading_time_;
  TrailingDetector trailing_detector_;
  TimePoint trailing_check_time_;
  int unanswered_probe_count_ = 0;
  bool is_awaited_ = false;
  bool are_probes_reduced_ = false;
  bool is_too_slow_ = false;
  bool is_replaced_ = false;
  bool is_straggling_ = false;
  // It is kOverdue once an answer is half a failure timeout late.
  PeerLiveness liveness_ = PeerLiveness::kResponsive;
};

}  // namespace tickwire::replication
