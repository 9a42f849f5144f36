// A client's connection from its admission on.
#pragma once

#include "client/closing_schedule.h"
#include "client/connection.h"
#include "client/event_lane.h"
#include "client/input_acknowledgements.h"
#include "client/input_lane.h"
#include "client/replica_set.h"
#include "client/server_clock.h"
#include "client/snapshot_reorder_buffer.h"

namespace tickwire {

// The functions are those of ClientConnection.
class ClientSession {
 public:
  // `schema` must outlive the session. Requires `reply.admission`.
  ClientSession(const Schema& schema, const SessionKeys& keys, const ConnectReply& reply,
                TimePoint now);

  // Sets `snapshot` if the datagram completes a newer one.
  DatagramFault handle_datagram(const Address& source, ByteSpan datagram, TimePoint now,
                                std::optional<ReceivedSnapshot>& snapshot);
  std::optional<ReceivedSnapshot> poll_held_snapshot();
  void defer_snapshot(const ReceivedSnapshot& snapshot);
  void handle_referral(const ConnectReply& referral, TimePoint now);
  void acknowledge_baseline(std::optional<Tick> tick, std::uint8_t snapshot_depth) {
    baseline_tick_ = tick;
    snapshot_depth_ = snapshot_depth;
  }
  void send_datagrams(PathSinks sinks, TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;
  void prefetch() const;
  // Does nothing if the session has ended.
  void end(DisconnectReason reason);

  [[nodiscard]] InputLane& get_inputs() { return inputs_; }
  // All ticks of an ended match are saved, but a standby reports the end without a saved tick.
  [[nodiscard]] InputSequence get_saved_input() const {
    return end_reason_ == DisconnectReason::kMatchEnded ? inputs_.get_acknowledged()
                                                        : acknowledgements_.get_saved_input();
  }
  [[nodiscard]] EventLane& get_events() { return events_; }
  [[nodiscard]] const ReplicaSet& get_replicas() const { return replicas_; }
  [[nodiscard]] const ServerClock& get_clock() const { return clock_; }
  [[nodiscard]] const Admission& get_admission() const { return admission_; }
  [[nodiscard]] DisconnectReason get_end_reason() const { return end_reason_; }
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  // True if the client is stalled, unless its primary hears it and is ending the session.
  [[nodiscard]] bool needs_search(TimePoint now) const;
  [[nodiscard]] bool is_event_lane_blocked() const { return is_event_lane_blocked_; }
  // Fills all but the counters.
  void describe_link(ConnectionStats& stats) const;

 private:
  void handle_standby_message(ReplicaChannel& channel, const ServerMessage& message, TimePoint now);
  void handle_indirect_reason(DisconnectReason reason, TimePoint now);
  void handle_primary_message(const ServerMessage& message, TimePoint now);
  void record_snapshot(const ServerMessage& message, TimePoint now);

  [[nodiscard]] ClientMessage make_message() const;
  void send_with_inputs(ReplicaChannel& channel, ClientMessage message, PathSinks sinks,
                        TimePoint now);
  void send_closing_messages(PathSinks sinks, TimePoint now);
  // Returns when the lack of snapshots or acknowledgements starts the probing of the standbys.
  [[nodiscard]] TimePoint get_probe_start_time() const;
  [[nodiscard]] TimePoint get_timeout_time() const;
  [[nodiscard]] Duration get_min_input_interval() const;
  // Returns the longest time between two datagrams to the primary, for a client that runs on time.
  [[nodiscard]] Duration get_max_send_interval() const;
  [[nodiscard]] TimePoint get_send_time(const ReplicaChannel& channel) const;

  Admission admission_;
  Duration tick_period_;
  ReplicaSet replicas_;
  InputLane inputs_;
  InputAcknowledgements acknowledgements_;
  EventLane events_;
  ServerClock clock_;
  SnapshotReorderBuffer early_snapshots_;
  Bytes input_block_;
  InputSequence sent_input_;     // The newest that has been sent to the primary.
  int inputs_per_datagram_ = 1;  // New ones.

  // Of the newest snapshot that has arrived after its baseline, even if it was deferred.
  std::optional<Tick> newest_tick_;
  // Of the last two snapshots that were returned and not deferred.
  std::optional<Tick> view_tick_;
  std::optional<Tick> previous_view_tick_;
  std::optional<Tick> baseline_tick_;
  std::uint8_t snapshot_depth_ = 0;
  Tick newest_message_tick_ = 0;
  // Of the last message that was a reply, or had a link status.
  TimePoint receive_time_;
  TimePoint poll_time_;      // Of the last call of `send_datagrams`.
  TimePoint snapshot_time_;  // Of the last newer snapshot.
  Duration snapshot_gap_;    // Smoothed.
  bool is_stalled_ = false;
  TimePoint newest_tick_time_;  // When `newest_message_tick_` last advanced.
  // Inferred, because only the replica of an ending session sends without ticks or as a standby.
  bool is_ending_ = false;
  bool is_event_lane_blocked_ = false;
  LinkStatus link_status_;
  // A primary sends the status only while it hears the client.
  TimePoint link_status_time_ = TimePoint::min();  // Of the last one with a new tick.
  TimePoint any_link_status_time_ = TimePoint::min();

  DisconnectReason end_reason_ = DisconnectReason::kNone;
  ClosingSchedule closing_schedule_;
};

}  // namespace tickwire
