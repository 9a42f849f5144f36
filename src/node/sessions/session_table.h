// Keeps the sessions of one replica in step with the match's seats, and on a primary proposes the
// seat changes: joins, rejoins, disconnects, reconnects and leaves.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "node/sessions/session.h"

namespace tickwire {

// A client sends to each replica more often than this.
inline constexpr Duration kMaxKeepAliveSilence = 3s;

inline bool has_seat_change(const Frame& frame, PlayerIndex player) {
  return std::ranges::find(frame.seat_changes, player, &SeatChange::player) !=
         frame.seat_changes.end();
}

class SessionTable {
 public:
  // Registers with the gateway of `context`, which must outlive the table.
  SessionTable(SessionContext& context, TimePoint now);
  SessionTable(const SessionTable&) = delete;
  SessionTable& operator=(const SessionTable&) = delete;
  ~SessionTable();

  void handle_join_request(JoinRequest request, TimePoint now);
  // See MatchSessions.
  void fill_frame(Frame& frame, TimePoint now);
  [[nodiscard]] double get_probing_share(TimePoint now) const;
  [[nodiscard]] bool is_missing_clients(TimePoint now) const;
  [[nodiscard]] bool reaches_most_clients(TimePoint now) const;
  // Ignores the sessions whose last datagram arrived before `min_receive_time`.
  [[nodiscard]] EventSequence find_acknowledged_end(TimePoint min_receive_time) const;
  // Call after every tick.
  void follow_seats(TimePoint now);
  // Requires that the context is a primary's. Notifies the clients that have waited for one.
  void start_leading(TimePoint now);

  // Refuses further joins with `reason`.
  void refuse_joins(DisconnectReason reason) { closed_reason_ = reason; }
  // Drops the join of `identity`, and answers its repeats with `reason`.
  void refuse_join(const SessionIdentity& identity, DisconnectReason reason);
  // Ends every session that has a seat.
  void end_sessions(DisconnectReason reason, bool is_abandoned, TimePoint now);
  // Lets the ended sessions tell their clients, and deletes those that are finished.
  void serve_ended_sessions(TimePoint now);

  // By PlayerIndex, up to the last seat that has had a session. Null where there is none.
  [[nodiscard]] std::span<const std::unique_ptr<Session>> get_sessions() const { return sessions_; }
  // The term and the tick of the last simulated frame.
  [[nodiscard]] std::pair<Term, Tick> get_progress() const {
    return {context_.match.get_term(), context_.match.get_tick()};
  }
  [[nodiscard]] bool has_ended_sessions() const { return !ended_sessions_.empty(); }

 private:
  // A client that probes a standby sends to it more often than this.
  static constexpr Duration kRecentTime = 300ms;

  struct PendingJoin {
    JoinRequest request;
    bool is_rejoin = false;
    bool is_considered = false;  // False if it has arrived since the last `fill_frame`.
  };

  // A client that asks this standby to join, which it does until it hears the primary.
  struct WaitingJoin {
    JoinRequest request;
    TimePoint time;
  };

  // Outlives the session and its seat, for a client that was not listening when they ended.
  struct EndRecord {
    SessionIdentity identity;
    DisconnectReason reason = DisconnectReason::kNone;
    Tick tick = 0;  // The end is final once this is replicated.
  };

  // Returns whether a tick that ran after a recent call has been replicated.
  [[nodiscard]] bool poll_leadership(TimePoint now);
  void cancel_join(const SessionIdentity& identity);
  void record_waiting_join(JoinRequest request, TimePoint now);
  [[nodiscard]] bool is_connected(std::size_t player) const;
  [[nodiscard]] bool is_waiting(const WaitingJoin& join, TimePoint now) const;
  void create_sessions(TimePoint now);
  // Includes the ended sessions. Returns null if there is none.
  [[nodiscard]] Session* find_session(const SessionIdentity& identity) const;
  // Returns why the session of `identity` is over, or kNone if it is not or that is unknown.
  [[nodiscard]] DisconnectReason find_end_reason(const SessionIdentity& identity) const;
  // True if a later session of the same player has the seat. It needs no record of the earlier one.
  [[nodiscard]] bool is_replaced(const JoinRequest& request) const;
  [[nodiscard]] DisconnectReason check_token(const JoinRequest& request) const;
  [[nodiscard]] DisconnectReason check_seat(const JoinRequest& request) const;
  void send_reply(JoinRequest& request, DisconnectReason refusal);
  void add_joins(Frame& frame);
  [[nodiscard]] std::optional<SeatChange> plan_seat_change(PlayerIndex player, TimePoint now);
  void retire_session(PlayerIndex player, TimePoint now);
  void sample_links(TimePoint now);
  // Call just before an ended session is deleted.
  void record_end(Session& session);

  SessionContext& context_;
  std::vector<std::unique_ptr<Session>> sessions_;
  std::vector<std::unique_ptr<Session>> ended_sessions_;
  std::vector<EndRecord> end_records_;      // The oldest first.
  std::vector<PendingJoin> pending_joins_;  // Until the next tick.
  std::vector<WaitingJoin> waiting_joins_;
  // By PlayerIndex: the join tick of the seat's last session. None is ever created twice.
  std::vector<std::optional<Tick>> join_ticks_;
  std::vector<std::string> player_ids_;  // Of `sessions_`. A seat may have its next player already.
  std::uint64_t seat_change_count_ = 0;
  TimePoint leadership_check_time_ = TimePoint::min();
  Tick leadership_check_tick_ = 0;
  DisconnectReason closed_reason_ = DisconnectReason::kNone;
};

}  // namespace tickwire
