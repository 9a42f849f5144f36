// One client on one replica.
#pragma once

#include "node/services/player_link.h"
#include "node/sessions/client_link.h"
#include "node/sessions/input_buffer.h"
#include "node/sessions/send_policy.h"

namespace tickwire {

// One client's share of a replicated tick.
struct TickUpdate {
  Tick tick = 0;
  InputSequence applied_input = 0;
  const SendPlan& plan;
  ByteSpan snapshot;
};

class alignas(kCacheLineBytes) Session {
 public:
  // Starts the session that the seat of `player` names, and registers it with the gateway.
  Session(SessionContext& context, PlayerIndex player, TimePoint now);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  // A loop over sessions prefetches each in two steps: first the object, and then what the object
  // points to and the loop uses.
  void prefetch() const {
    const auto* const end =
        reinterpret_cast<const std::byte*>(&link_ + 1) - LinkEstimator::kSentLogBytes;
    prefetch_bytes(this, static_cast<std::size_t>(end - reinterpret_cast<const std::byte*>(this)));
  }
  void prefetch_for_receive(std::size_t datagram_size) const;
  // The first step for `take_inputs`, which needs only a few fields.
  void prefetch_for_frame() const {
    prefetch_bytes(this, 3 * kCacheLineBytes);
    link_.get_estimator().prefetch_round_trip_time();
  }
  void prefetch_inputs() const { inputs_.prefetch_entries(); }
  void prefetch_for_hints() const {
    policy_.prefetch_baseline();
    prefetch_bytes(&events_, kCacheLineBytes);
    prefetch_bytes(&link_.get_budget(), 2 * sizeof(double));
    prefetch_bytes(&link_.get_path_mtu(), 1);
  }
  void prefetch_for_plan() const { policy_.prefetch_chain(); }
  void prefetch_for_send() const;

  DatagramFault handle_datagram(const Address& source, std::span<std::byte> datagram,
                                TimePoint receive_time, TimePoint now);
  // Takes the first or a repeated connect request of this session.
  void handle_join_request(JoinRequest request, TimePoint now);
  void record_client_close() { has_client_closed_ = true; }

  // Call when the replica becomes the primary.
  void start_leading(TimePoint now);
  void assume_progress(std::optional<Tick> baseline, EventSequence next_event);
  void assume_send_rate(double rate) { link_.get_budget().assume_rate(rate); }
  void assume_datagram_size_index(std::size_t index) {
    link_.get_path_mtu().assume_size_index(index);
  }

  // The next six are for the primary, and a session that has not ended.
  void take_inputs(std::vector<FrameInput>& output) { inputs_.take_inputs(player_, output); }
  SendPlan plan_tick(const TickHistory& history, TimePoint now);
  void allow_repeated_snapshot() { policy_.reset_sent_tick(); }
  void send_update(const TickUpdate& update, TimePoint now);
  void send_new_events(TimePoint now);
  void repeat_recent_events(TimePoint now);  // If the last update has planned that.
  // Sends the saved events that the client lacks. For use after the match's last tick.
  void repeat_saved_events(TimePoint now);

  // Ends the session with the tick in which it lost its seat, or else the match's current tick. The
  // client is told once that tick is replicated and it has all its events up to there, or just the
  // saved ones if the tick `is_abandoned`. Replaces an earlier end only if that is never released.
  void end(DisconnectReason reason, bool is_abandoned, TimePoint now);
  // Repeats the remaining events or the disconnect, if that is due.
  void send_ending(TimePoint now);
  // True if an ended session can be deleted.
  [[nodiscard]] bool is_finished(TimePoint now) const;

  [[nodiscard]] const SessionIdentity& get_identity() const { return identity_; }
  [[nodiscard]] Tick get_join_tick() const { return join_tick_; }
  // Returns the tick of the last snapshot that this replica has sent, or 0.
  [[nodiscard]] Tick get_snapshot_tick() const { return snapshot_tick_; }
  [[nodiscard]] bool can_send_at_once(std::size_t snapshot_size, TimePoint now) {
    return link_.can_send_at_once(snapshot_size, now);
  }
  [[nodiscard]] TimePoint get_receive_time() const { return receive_time_; }
  // True if the client has sent a message since this replica's promotion.
  [[nodiscard]] bool is_progress_current() const { return is_progress_current_; }
  // The client has proved that it receives at an address.
  [[nodiscard]] bool has_address() const { return link_.get_address().has_value(); }
  [[nodiscard]] bool has_ended() const { return ending_ != nullptr; }
  // Requires `has_ended`.
  [[nodiscard]] DisconnectReason get_end_reason() const { return ending_->reason; }
  // Returns the reason to give the client after this ended session is deleted.
  DisconnectReason find_final_reason();
  [[nodiscard]] bool has_client_closed() const { return has_client_closed_; }
  [[nodiscard]] bool is_client_stalled() const { return is_client_stalled_; }
  // On a standby: the last message had inputs, which only a probe has.
  [[nodiscard]] bool is_client_probing() const { return is_client_probing_; }
  [[nodiscard]] std::optional<Tick> get_baseline() const { return policy_.get_baseline(); }
  [[nodiscard]] double get_send_rate() const { return link_.get_budget().get_mean_rate(); }
  // Zero until it is measured.
  [[nodiscard]] Duration get_round_trip_time() const {
    return link_.get_estimator().get_round_trip_time();
  }
  [[nodiscard]] const LinkEstimator& get_estimator() const { return link_.get_estimator(); }
  [[nodiscard]] PlayerLink describe_link(TimePoint now) const;
  [[nodiscard]] std::size_t get_datagram_size_index() const {
    return link_.get_path_mtu().get_size_index();
  }
  [[nodiscard]] EventSequence get_acknowledged_event() const { return events_.get_acknowledged(); }
  // Returns a sequence number below which the client needs no event.
  EventSequence find_needed_event();
  // True if the client lacks an event that has been sent for kMaxEventBacklogAge. False until the
  // client has reported to this primary: a newly seeded one knows only its first event.
  bool has_overdue_event();

 private:
  static constexpr Duration kLinkStatusInterval = 250ms;

  using TailMode = EventSender::TailMode;
  // What a message of a primary says about the match.
  struct Position {
    Tick tick = 0;
    InputSequence applied_input = 0;
  };
  struct Ending {
    DisconnectReason reason = DisconnectReason::kNone;
    std::optional<Position> position;  // Nullopt if the last tick was abandoned.
    EventSequence event_end = 0;
    TimePoint start_time;          // Of the end, or of the last wait for this replica.
    TimePoint progress_time;       // `start_time`, or that of a later acknowledgement of events.
    TimePoint standby_start_time;  // Until then, a standby sends no events.
  };

  [[nodiscard]] bool is_consistent_with_match(const ClientMessage& message) const;
  // Fills `entries` with the new entries of `input_block`. Returns false if it is malformed.
  bool read_inputs(ByteSpan input_block, std::vector<InputEntry>& entries) const;
  void check_input_gap(ByteSpan input_block, TimePoint now);
  void handle_progress(const ClientMessage& message, TimePoint now);
  void answer_on_standby(const ClientMessage& message, ClientLink& link, TimePoint now);
  void send_admission();
  // Requires `can_send`.
  SendPlan plan_update(const TickHistory& history, TimePoint now);
  [[nodiscard]] bool can_send() const {
    return link_.get_address() && !has_client_closed_ &&
           (ending_ || context_.seats.get_seat(player_).state == SeatState::kConnected);
  }
  [[nodiscard]] bool is_link_status_due(const TickUpdate& update, Duration interval) const;
  [[nodiscard]] LinkState get_link_state(TimePoint now) const;
  [[nodiscard]] ServerMessage make_message() const;
  [[nodiscard]] EventSequence get_event_end() const;
  void send_tick_message(ServerMessage& message, const TickUpdate& update, bool has_snapshot,
                         ClientLink& link, TimePoint now);
  // Stores a deferred snapshot, and sends the next one if the link is ready for it.
  void advance_backlog(SnapshotBacklog& backlog, const TickUpdate& update, TimePoint now);
  // The result is valid until the next call of this function or of `send_event_blocks`.
  // The tail is to share the datagrams of `snapshot`, unless that is empty.
  ByteSpan write_event_tail(const EventPlan& plan, ByteSpan snapshot = {});
  // Returns the bytes sent.
  std::size_t send_events(ByteSpan event_block, TimePoint now,
                          std::optional<LinkStatus> link_status = std::nullopt);
  // Sends what the budget allows until the next call, which is due after `interval`. If `plan`
  // repeats events, the budget that the backlog leaves goes to the blocks in flight.
  void send_event_blocks(const EventPlan& plan, Duration interval, TimePoint now);
  [[nodiscard]] bool is_ending_replicated() const;
  [[nodiscard]] bool is_ending_released() const;
  void send_ending_messages(TimePoint now);
  void send_final_events(TimePoint now);

  [[nodiscard]] SessionKeys derive_keys(const SessionIdentity& identity) const;
  ClientLink& find_or_create_link(std::size_t path_index);
  // True if the secondary link has a validated address, which the client still uses.
  [[nodiscard]] bool is_secondary_link_active(TimePoint now) const;
  [[nodiscard]] LinkState get_secondary_link_state(TimePoint now) const;
  // True if the main link's transfer is to start again on the secondary link.
  [[nodiscard]] bool should_restart_transfer(const LinkState& main_state, TimePoint now) const;
  // True if the secondary link is good enough for snapshots.
  [[nodiscard]] bool is_alternating(const LinkState& main_state, TimePoint now) const;
  // Exchanges the two links if the main one is much worse.
  void choose_main_link(TimePoint now);
  // Call once for each snapshot that is sent.
  ClientLink& choose_snapshot_link(const SendPlan& plan, TimePoint now);
  void send_secondary_probes(bool allows_path_search, TimePoint now);

  // A frame needs only the members up to the start of `events_`, which fill three cache lines.
  SessionContext& context_;
  PlayerIndex player_;
  bool has_received_datagram_ = false;  // A datagram under the session's keys has arrived.
  bool is_progress_current_ = false;    // The client has reported since this replica's promotion.
  bool has_client_closed_ = false;
  bool is_client_stalled_ = false;
  bool is_client_probing_ = false;
  bool is_event_repeat_due_ = false;
  bool is_secondary_turn_ = false;  // The last snapshot took the secondary link.
  std::uint16_t client_list_hash_ = 0;
  TimePoint receive_time_;
  std::unique_ptr<Ending> ending_;
  InputBuffer inputs_;
  EventSender events_;
  // Twice what the client library can send. It bounds the time spent on decoding one client.
  RateLimiter<1000, 512> datagram_limiter_;
  Tick join_tick_;
  // Nullopt until this replica has released a tick to the session since its promotion.
  std::optional<Position> released_position_;
  int input_gap_count_ = 0;    // Consecutive input blocks that started after the next input.
  Tick stall_start_tick_ = 0;  // Valid while `is_client_stalled_`.
  Tick status_tick_ = 0;       // Of the last LinkStatus.
  Tick snapshot_tick_ = 0;
  std::bitset<kMaxTickRate> snapshot_ticks_;  // Bit N is for tick `snapshot_tick_ - N`.
  Tick list_tick_ = 0;                        // Of the last replica list.
  SendPolicy policy_;
  std::optional<Aead> handshake_cipher_;  // Until the client has spoken.
  // Null until the client uses a second path. Either link can be that of path 0.
  std::unique_ptr<ClientLink> secondary_link_;
  ClientLink link_;  // The main link. `prefetch` ends within it, so later members must be cold.
  // Set from a transfer's restart on the other path until the client has caught up.
  struct TransferRestart {
    Tick tick;               // Of the last restart.
    std::size_t path_index;  // Of the link that the first restart left.
  };
  std::optional<TransferRestart> restart_;

  // The seat's `tick - next_input_sequence` when this replica first saw it. Its growth is the
  // number of ticks that had no input.
  std::int64_t initial_input_offset_;
  SessionIdentity identity_;
  // Copied from the seat, which an ended session can outlive.
  InputSequence first_input_;
  EventSequence first_event_;
};

// Call in each step of a loop over `sessions`, which are pointers that may be null. Prefetches the
// next sessions, and calls `prefetch_details` with the index of each once it has arrived.
template <class Sessions, class Function>
void prefetch_ahead(const Sessions& sessions, std::size_t index, Function prefetch_details) {
  const auto visit_ahead = [&](std::size_t distance, auto visit) {
    const std::size_t end = std::min(index + distance + 1, sessions.size());
    for (std::size_t next = index == 0 ? 0 : index + distance; next < end; ++next) {
      if (sessions[next]) {
        visit(next);
      }
    }
  };
  visit_ahead(5, [&](std::size_t next) { sessions[next]->prefetch(); });
  visit_ahead(2, prefetch_details);
}

}  // namespace tickwire
