#include "node/sessions/session_table.h"

#include <algorithm>

#include "node/sessions/match_sessions.h"

namespace tickwire {
namespace {

using Kind = SeatChange::Kind;

constexpr std::size_t kMaxEndedSessionCount = 2 * (kMaxPlayerCount + kMaxSpectatorCount);

// Returns the reason for the last holder of `seat`, which is free.
DisconnectReason get_end_reason(const Seat& seat) {
  switch (seat.leave_reason) {
    case LeaveReason::kQuit:
      return DisconnectReason::kClosedByClient;
    case LeaveReason::kTimedOut:
      return DisconnectReason::kTimedOut;
    case LeaveReason::kCrashedGame:
      return DisconnectReason::kCrashedGame;
    case LeaveReason::kKicked:
      break;
  }
  return DisconnectReason::kKicked;
}

}  // namespace

SessionTable::SessionTable(SessionContext& context, TimePoint now)
    : context_(context), join_ticks_(context.seats.get_seats().size()) {
  const MatchSpec& spec = context_.match.get_spec();
  context_.gateway.matches.emplace(TokenMatchKey{spec.match_id, spec.identity.incarnation}, this);
  create_sessions(now);
}

SessionTable::~SessionTable() {
  std::erase_if(context_.gateway.matches, [&](const auto& entry) { return entry.second == this; });
}

bool SessionTable::is_connected(std::size_t player) const {
  return player < sessions_.size() && sessions_[player] &&
         context_.seats.get_seats()[player].state == SeatState::kConnected;
}

EventSequence SessionTable::find_acknowledged_end(TimePoint min_receive_time) const {
  EventSequence end = context_.event_log.get_next_sequence();
  for (const auto* const sessions : {&sessions_, &ended_sessions_}) {
    for (const std::unique_ptr<Session>& session : *sessions) {
      if (session && session->get_receive_time() >= min_receive_time) {
        end = std::min(end, session->find_needed_event());
      }
    }
  }
  return end;
}

Session* SessionTable::find_session(const SessionIdentity& identity) const {
  const auto& sessions = context_.gateway.sessions;
  const auto entry = sessions.find(make_connection_id(identity.token_id, context_.replica_id));
  return entry != sessions.end() && entry->second->get_identity() == identity ? entry->second
                                                                              : nullptr;
}

// A session that still exists here tells its client itself, after its remaining events.
DisconnectReason SessionTable::find_end_reason(const SessionIdentity& identity) const {
  if (!context_.is_primary() || find_session(identity) != nullptr) {
    return DisconnectReason::kNone;
  }
  if (const auto record = std::ranges::find(end_records_, identity, &EndRecord::identity);
      record != end_records_.end()) {
    return record->tick <= context_.replicated_tick ? record->reason : DisconnectReason::kNone;
  }
  // The session may have ended before this replica's initial checkpoint.
  const auto seats = context_.seats.get_seats();
  const auto seat = std::ranges::find(seats, identity, &Seat::session);
  if (seat == seats.end() || seat->state_tick > context_.replicated_tick) {
    return DisconnectReason::kNone;
  }
  // This replica does not know whether a removed client has its events.
  return seat->state == SeatState::kFree && seat->leave_reason == LeaveReason::kQuit
             ? DisconnectReason::kClosedByClient
             : DisconnectReason::kTimedOut;
}

void SessionTable::fill_frame(Frame& frame, TimePoint now) {
  for (std::size_t index = 0; index < sessions_.size(); ++index) {
    prefetch_bytes(&context_.seats.get_seats()[index], 1);
    if (sessions_[index]) {
      sessions_[index]->prefetch_for_frame();
    }
  }
  for (const std::unique_ptr<Session>& session : sessions_) {
    if (session) {
      session->prefetch_inputs();
    }
  }
  add_joins(frame);
  for (std::size_t index = 0; index < sessions_.size(); ++index) {
    const auto player = static_cast<PlayerIndex>(index);
    if (!context_.seats.get_seat(player).has_client() || has_seat_change(frame, player)) {
      continue;
    }
    if (std::optional<SeatChange> change = plan_seat_change(player, now)) {
      change->player = player;
      frame.seat_changes.push_back(std::move(*change));
    } else if (sessions_[player] &&
               context_.seats.get_seat(player).state == SeatState::kConnected) {
      sessions_[player]->take_inputs(frame.inputs);
      if (const Duration time = sessions_[player]->get_round_trip_time(); time > 0s) {
        frame.round_trips.push_back(
            {player, static_cast<std::uint16_t>(std::min<Duration>(time, 65535ms) / 1ms)});
      }
    }
  }
}

std::optional<SeatChange> SessionTable::plan_seat_change(PlayerIndex player, TimePoint now) {
  const Seat& seat = context_.seats.get_seat(player);
  Session* const session = sessions_[player].get();
  if (session != nullptr && session->has_client_closed()) {
    return SeatChange{.kind = Kind::kLeave, .leave_reason = LeaveReason::kQuit};
  }
  const bool is_alive = session != nullptr && !session->has_ended() &&
                        now - session->get_receive_time() < kSessionTimeout;
  if (seat.state == SeatState::kDisconnected) {
    if (is_alive && session->is_progress_current()) {
      return SeatChange{.kind = Kind::kReconnect};
    }
    if (context_.match.get_tick() - seat.state_tick >= context_.count_ticks(kSeatGracePeriod)) {
      return SeatChange{.kind = Kind::kLeave, .leave_reason = LeaveReason::kTimedOut};
    }
    return std::nullopt;
  }
  if (is_alive && session->has_overdue_event()) {
    session->end(DisconnectReason::kTooFarBehind, true, now);
  }
  if (session != nullptr && session->has_ended()) {
    retire_session(player, now);
  } else if (is_alive) {
    return std::nullopt;
  }
  return SeatChange{.kind = Kind::kDisconnect};
}

void SessionTable::follow_seats(TimePoint now) {
  if (context_.seats.get_change_count() != seat_change_count_) {
    create_sessions(now);
  }
  if (context_.is_primary()) {
    sample_links(now);
  }
  for (PendingJoin& join : pending_joins_) {
    if (Session* const session = find_session(join.request.identity)) {
      session->handle_join_request(std::move(join.request), now);
      join.is_considered = true;
    }
  }
  std::erase_if(pending_joins_, [&](const PendingJoin& join) {
    return join.is_considered || !context_.is_primary();
  });
}

void SessionTable::create_sessions(TimePoint now) {
  seat_change_count_ = context_.seats.get_change_count();
  for (std::size_t index = 0; index < join_ticks_.size(); ++index) {
    const auto player = static_cast<PlayerIndex>(index);
    const Seat& seat = context_.seats.get_seat(player);
    const bool is_occupied = seat.has_client();
    if (is_occupied && join_ticks_[player] == seat.session_tick) {
      continue;
    }
    std::optional<std::size_t> small_size_index;
    if (player < sessions_.size() && sessions_[player]) {
      // A restarted client usually has the same path. Keep a datagram size below
      // kBaseDatagramBytes: it takes a second to discover, and is safe on any other path.
      if (const std::size_t size_index = sessions_[player]->get_datagram_size_index();
          kDatagramSizes[size_index] < kBaseDatagramBytes) {
        small_size_index = size_index;
      }
      const bool is_last_holder = !is_occupied && join_ticks_[player] == seat.session_tick;
      sessions_[player]->end(is_last_holder ? get_end_reason(seat) : DisconnectReason::kReplaced,
                             false, now);
      retire_session(player, now);
    }
    // The game can remove a player in the tick of its join, or just before this replica's initial
    // checkpoint.
    const bool is_removed =
        !is_occupied && seat.session_tick != 0 && join_ticks_[player] != seat.session_tick &&
        (seat.leave_reason == LeaveReason::kKicked ||
         seat.leave_reason == LeaveReason::kCrashedGame) &&
        context_.match.get_tick() - seat.state_tick < context_.count_ticks(kSeatGracePeriod);
    if (is_occupied || is_removed) {
      sessions_.resize(std::max(sessions_.size(), index + 1));
      player_ids_.resize(sessions_.size());
      player_ids_[player] = seat.player_id;
      sessions_[player] = std::make_unique<Session>(context_, player, now);
      if (small_size_index) {
        sessions_[player]->assume_datagram_size_index(*small_size_index);
      }
      join_ticks_[player] = seat.session_tick;
      // An earlier token of this player no longer waits for a primary.
      std::erase_if(waiting_joins_, [&](const WaitingJoin& join) {
        return join.request.claims.player_id == seat.player_id;
      });
    }
    if (is_removed) {
      sessions_[player]->end(get_end_reason(seat), false, now);
      retire_session(player, now);
    }
  }
}

// The sessions take turns, so that a tick reads few of them.
void SessionTable::sample_links(TimePoint now) {
  const auto tick_rate = static_cast<std::size_t>(context_.tick_rate);
  for (std::size_t player = context_.match.get_tick() % tick_rate; player < sessions_.size();
       player += tick_rate) {
    if (sessions_[player] && is_connected(player) &&
        sessions_[player]->get_round_trip_time() > Duration::zero()) {
      context_.gateway.io.record_player_link(sessions_[player]->describe_link(now));
    }
  }
}

void SessionTable::retire_session(PlayerIndex player, TimePoint now) {
  if (context_.is_primary()) {
    const Session& session = *sessions_[player];
    context_.gateway.io.record_session_end(
        {context_.match.get_spec().match_id, player_ids_[player], player, session.get_end_reason(),
         session.get_join_tick(), context_.match.get_tick(), session.describe_link(now)});
  }
  if (ended_sessions_.size() == kMaxEndedSessionCount) {
    record_end(*ended_sessions_.front());
    ended_sessions_.erase(ended_sessions_.begin());
  }
  ended_sessions_.push_back(std::move(sessions_[player]));
}

void SessionTable::record_end(Session& session) {
  if (end_records_.size() == kMaxEndedSessionCount) {
    end_records_.erase(end_records_.begin());
  }
  end_records_.push_back(
      {session.get_identity(), session.find_final_reason(), context_.match.get_tick()});
}

void SessionTable::start_leading(TimePoint now) {
  pending_joins_.clear();
  for (const auto* list : {&sessions_, &ended_sessions_}) {
    for (const std::unique_ptr<Session>& session : *list) {
      if (session) {
        session->start_leading(now);
      }
    }
  }
  // The previous primary may have refused these clients. One that still waits repeats its request
  // as soon as it gets a reply with a term.
  for (WaitingJoin& join : std::exchange(waiting_joins_, {})) {
    if (is_waiting(join, now)) {
      send_reply(join.request, DisconnectReason::kNone);
    }
  }
}

void SessionTable::end_sessions(DisconnectReason reason, bool is_abandoned, TimePoint now) {
  for (const std::unique_ptr<Session>& session : ended_sessions_) {
    session->end(reason, is_abandoned, now);
  }
  for (std::size_t player = 0; player < sessions_.size(); ++player) {
    if (sessions_[player]) {
      sessions_[player]->end(reason, is_abandoned, now);
      retire_session(static_cast<PlayerIndex>(player), now);
    }
  }
}

void SessionTable::serve_ended_sessions(TimePoint now) {
  for (std::unique_ptr<Session>& session : ended_sessions_) {
    session->send_ending(now);
    if (session->is_finished(now)) {
      record_end(*session);
      session.reset();
    }
  }
  std::erase(ended_sessions_, nullptr);
}

}  // namespace tickwire
