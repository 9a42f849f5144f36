// The role of a seeded replica that follows a primary.
#pragma once

#include <map>

#include "replication/catch_up_tracker.h"
#include "replication/schedule_tracker.h"
#include "replication/takeover.h"

namespace tickwire::replication {

// The replica that seeded this one, and the newest revision that it knew at that time.
struct Seeder {
  ReplicaEndpoint endpoint;
  Revision revision = 0;
};

class Standby {
 public:
  // `initial_checkpointer` is absent for a former primary. Both references must outlive the role.
  Standby(ReplicaState& state, StreamSet& learners, std::optional<Seeder> seeder, TimePoint now);

  // Continues under `state.config`, which follows `previous`.
  void handle_config(const MatchConfig& previous, TimePoint now);
  void handle_stream(const ReplicaEndpoint& sender, Revision revision, const StreamMessage& stream,
                     TimePoint now);
  // These three require a message of the known revision.
  void handle_query(const ReplicaEndpoint& sender, const TakeoverQuery& query, TimePoint now);
  void handle_reply(ReplicaId sender, const TakeoverReply& reply, TimePoint now);
  void handle_stall_notice(ReplicaId sender, const StallNotice& notice, TimePoint now);
  void handle_creation_notice(ReplicaId sender, const CreationNotice& notice);
  // See Replica::abort_match.
  void request_abort(AbortRequest request);
  void handle_replica_gone(ReplicaId id);
  // Sends the primary the current durable tick and health, without waiting for its next message.
  void send_report(TimePoint now);
  // False if the primary needs a new durable tick only with the acknowledgement of its next frame.
  [[nodiscard]] bool is_durable_report_useful() const {
    return !primary_defers_events_ || state_.log.get_last_position().is_final;
  }

  void update(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  // Requires that this replica's takeover has won.
  void append_fetched_frames() { takeover_->append_fetched_frames(); }
  // Returns TimePoint::min() if the primary is gone.
  [[nodiscard]] bool is_taking_over() const { return takeover_.has_value(); }
  [[nodiscard]] bool may_lack_frames() const { return takeover_ && takeover_->may_lack_frames(); }
  [[nodiscard]] bool is_candidate() const { return takeover_ && takeover_->is_candidate(); }
  // Returns the seeder while this replica is a learner, which no known revision has listed.
  [[nodiscard]] const Seeder* get_seeder() const { return seeder_ ? &*seeder_ : nullptr; }
  // True if this is a learner whose seeder has been silent for too long.
  [[nodiscard]] bool is_abandoned(TimePoint now) const;

 private:
  AckMessage accept_stream(const StreamMessage& stream, TimePoint now);
  void propose_end_if_overdue(TimePoint now);
  void repeat_config_notice(TimePoint now);
  [[nodiscard]] Duration get_notice_interval() const;
  void follow_schedule(const StreamMessage& stream, TimePoint now);
  [[nodiscard]] AckMessage make_ack(Term term, TimePoint now);
  [[nodiscard]] bool is_receiving_large_frame() const;
  // In bytes per second, for the partial frame. A slower transfer counts as a stall.
  [[nodiscard]] double compute_min_transfer_rate() const;
  [[nodiscard]] bool is_log_full() const;
  void poll_seeder(TimePoint now);
  [[nodiscard]] bool is_takeover_cheap() const;
  [[nodiscard]] bool has_lost_primary(TimePoint now) const;
  [[nodiscard]] TimePoint get_suspicion_time() const;

  ReplicaState& state_;
  StreamSet& learners_;
  std::optional<Seeder> seeder_;
  PrimaryMonitor primary_;
  TimePoint replication_time_;  // When `reported_replicated_tick_` last advanced.
  TimePoint notice_time_;       // kNever unless this former primary has not heard its successor.
  std::optional<Takeover> takeover_;
  ScheduleTracker schedule_;
  CatchUpTracker catch_up_;
  SlowDiskDetector slow_disk_;
  std::pair<Term, std::uint64_t> newest_message_;  // Term and sequence.
  Tick reported_replicated_tick_ = 0;              // It may be past the end of this log.
  bool is_takeover_requested_ = false;             // By the newest message of the primary.
  bool primary_defers_events_ = false;             // The same.
  std::unique_ptr<MatchConfig> first_config_;      // From a CreationNotice.
  TimePoint update_time_;
  TimePoint end_saved_time_ = kNever;
  TimePoint learner_poll_time_ = TimePoint::min();
};

}  // namespace tickwire::replication
