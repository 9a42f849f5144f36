// The role of the primary.
#pragma once

#include "replication/handover.h"
#include "replication/reconfiguration.h"
#include "replication/witness_selector.h"

namespace tickwire::replication {

class Primary {
 public:
  // Starts to lead in the term of `state.config`, which follows `previous`. `state` and `streams`
  // must outlive the role.
  Primary(ReplicaState& state, StreamSet& streams, const MatchConfig& previous, TimePoint now);

  // Continues under `state.config`, which names this primary again and follows `previous`.
  void handle_config(const MatchConfig& previous, TimePoint now);
  void update(TimePoint now);
  // Extends the standbys' timeout until `end_time`, before a transfer can fill this primary's link.
  void announce_transfer(TimePoint end_time, TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  [[nodiscard]] bool can_append_frame() const;
  void append_frame(ByteSpan frame, FrameFlags flags, ByteSpan hints, TimePoint now);
  void request_abort(AbortRequest request);
  Reconfiguration& get_reconfiguration() { return reconfiguration_; }
  Handover& get_handover() { return handover_; }
  [[nodiscard]] bool has_ready_standby() const;
  [[nodiscard]] bool has_possible_successor() const;
  [[nodiscard]] std::vector<ReplicaEndpoint> list_ready_standbys() const;
  // Returns a ready standby whose game is unused, or 0.
  [[nodiscard]] ReplicaId find_unused_standby() const;
  [[nodiscard]] int count_live_voters() const;
  [[nodiscard]] int get_desired_voter_count() const { return witnesses_.get_desired_voter_count(); }
  [[nodiscard]] bool has_layout_deficit() const { return witnesses_.has_layout_deficit(); }
  [[nodiscard]] bool is_stepping_down() const {
    return is_fenced_by_seal() && reconfiguration_.is_stepping_down();
  }
  [[nodiscard]] Tick get_acknowledged_tick(ReplicaId standby_id) const {
    const ReplicationStream* const stream = streams_.find(standby_id);
    return stream == nullptr ? 0 : stream->get_progress().acknowledged_tick;
  }
  // Makes `update` report kStandbySetComplete once no standby is missing or lacks its history.
  void record_standby_change() { is_completion_unreported_ = true; }
  [[nodiscard]] bool has_durable_standby(EventSequence first_event) const;
  [[nodiscard]] FullStateRequest get_full_state_request() const;

 private:
  [[nodiscard]] bool has_promotable_standby() const;
  [[nodiscard]] bool has_following_standby() const;
  [[nodiscard]] bool is_fenced_by_seal() const;
  [[nodiscard]] bool may_be_aborted_elsewhere() const;
  [[nodiscard]] bool are_all_receivers_unreachable() const;
  [[nodiscard]] bool has_sealed_standby() const;
  void record_member_changes(const MatchConfig& previous, TimePoint now);
  void detect_stragglers(TimePoint now);
  void propose_finish_if_due(TimePoint now);
  void check_for_successor(TimePoint now);
  void report_protection();

  ReplicaState& state_;
  StreamSet& streams_;
  Reconfiguration reconfiguration_;
  Handover handover_;
  WitnessSelector witnesses_;
  std::optional<AbortRequest> abort_request_;
  bool is_completion_unreported_ = false;
  bool is_suspended_ = false;  // By rule L8, at the last update.
  bool was_protected_ = true;
  TimePoint start_time_;
  TimePoint update_time_;
};

}  // namespace tickwire::replication
