#include "node/sessions/session_table.h"

#include <algorithm>
#include <set>

#include "node/sessions/match_sessions.h"

namespace tickwire {
namespace {

using Kind = SeatChange::Kind;

// A client that probes a standby sends to it more often than this.
constexpr Duration kRecentTime = 300ms;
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

bool has_seat_change(const Frame& frame, PlayerIndex player) {
  return std::ranges::find(frame.seat_changes, player, &SeatChange::player) !=
         frame.seat_changes.end();
}

// Returns a seat of the given role that has `state` and that `frame` does not change.
std::optional<PlayerIndex> find_seat(const SeatTable& seats, const Frame& frame, bool is_spectator,
                                     SeatState state) {
  for (std::size_t index = 0; index < seats.get_seats().size(); ++index) {
    const auto player = static_cast<PlayerIndex>(index);
    if (seats.is_spectator(player) == is_spectator && seats.get_seat(player).state == state &&
        !has_seat_change(frame, player)) {
      return player;
    }
  }
  return std::nullopt;
}

// Returns a free seat, or else that of an AI player, whose leave it adds to `frame`.
std::optional<PlayerIndex> allocate_seat(const SeatTable& seats, Frame& frame, bool is_spectator) {
  if (const auto player = find_seat(seats, frame, is_spectator, SeatState::kFree)) {
    return player;
  }
  const auto player = find_seat(seats, frame, is_spectator, SeatState::kAi);
  if (player) {
    frame.seat_changes.push_back({.kind = Kind::kLeave, .player = *player});
  }
  return player;
}

// True if the player `player_id` would take a seat that the seat table or `frame` keeps for
// another, or if `frame` cancels its reservation.
bool violates_reservation(const SeatTable& seats, const Frame& frame,
                          const std::string& player_id) {
  const auto own = std::ranges::find(frame.reservations, player_id, &SeatReservation::player_id);
  if (own != frame.reservations.end()) {
    return own->end_tick == 0;
  }
  if (seats.has_reservation(player_id, frame.tick)) {
    return false;
  }
  std::set<std::string_view> new_ids;
  for (const SeatReservation& reservation : frame.reservations) {
    new_ids.insert(reservation.player_id);
  }
  for (const SeatChange& change : frame.seat_changes) {
    if (change.kind == Kind::kJoin && !seats.is_spectator(change.player)) {
      new_ids.insert(change.player_id);
    }
  }
  std::erase_if(new_ids, [&](std::string_view id) {
    return seats.has_reservation(id, frame.tick) || seats.find_player(id);
  });
  return new_ids.size() >= seats.count_free_seats(frame.tick);
}

bool is_token_revoked(const SeatTable& seats, const TokenClaims& claims) {
  return seats.find_kick(claims.player_id) > FramePosition{claims.issue_term, claims.issue_tick};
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

void SessionTable::handle_join_request(JoinRequest request, TimePoint now) {
  if (request.is_search) {
    const DisconnectReason reason = find_end_reason(request.identity);
    send_reply(request, reason == DisconnectReason::kNone && is_replaced(request)
                            ? DisconnectReason::kReplaced
                            : reason);
    return;
  }
  if (request.is_cancellation) {
    cancel_join(request.identity);
    return;
  }
  Session* const session = find_session(request.identity);
  if (!context_.is_primary()) {
    // The primary decides. A standby only says where the replicas are.
    send_reply(request, closed_reason_);
  }
  // A session that has ended admits its client too, and then sends its events and its reason.
  if (session != nullptr) {
    session->handle_join_request(std::move(request), now);
    return;
  }
  if (!context_.is_primary()) {
    record_waiting_join(std::move(request), now);
    return;
  }
  if (const DisconnectReason reason = find_end_reason(request.identity);
      reason != DisconnectReason::kNone) {
    send_reply(request, reason);
    return;
  }
  // A second token of a player whose join is pending waits for its next repeat.
  if (std::ranges::any_of(pending_joins_, [&](const PendingJoin& join) {
        return join.request.claims.player_id == request.claims.player_id;
      })) {
    return;
  }
  // So does the token of a player who has just quit, and whose seat the next tick frees.
  const std::optional<PlayerIndex> seat = context_.seats.find_player(request.claims.player_id);
  if (seat && *seat < sessions_.size() && sessions_[*seat] &&
      sessions_[*seat]->has_client_closed()) {
    return;
  }
  GatewayState::Refusal& refusal = context_.gateway.locate_refusal(request.identity);
  if (refusal.token_id != request.identity.token_id || refusal.nonce != request.identity.nonce) {
    DisconnectReason reason = check_token(request);
    if (reason == DisconnectReason::kNone) {
      reason = check_seat(request);
    }
    if (reason == DisconnectReason::kNone) {
      pending_joins_.push_back({std::move(request), seat.has_value()});
      return;
    }
    // A successor of this primary may have freed a seat, or may lack the kick. The client repeats
    // its request.
    if ((reason == DisconnectReason::kMatchFull || reason == DisconnectReason::kKicked) &&
        !poll_leadership(now)) {
      return;
    }
    refusal = {request.identity.nonce, request.identity.token_id, reason};
    context_.gateway.io.report_event({NodeEventKind::kJoinRefused, now, request.claims.match_id,
                                      context_.term, context_.match.get_tick(),
                                      std::string(to_string(reason))});
  }
  send_reply(request, refusal.reason);
}

void SessionTable::cancel_join(const SessionIdentity& identity) {
  if (Session* const session = find_session(identity)) {
    session->record_client_close();
  }
  // The cancellation may have overtaken the request.
  refuse_join(identity, DisconnectReason::kClosedByClient);
}

void SessionTable::refuse_join(const SessionIdentity& identity, DisconnectReason reason) {
  const auto is_refused = [&](const auto& join) { return join.request.identity == identity; };
  std::erase_if(pending_joins_, is_refused);
  std::erase_if(waiting_joins_, is_refused);
  context_.gateway.locate_refusal(identity) = {identity.nonce, identity.token_id, reason};
}

bool SessionTable::poll_leadership(TimePoint now) {
  if (leadership_check_time_ < now - kRecentTime) {
    leadership_check_time_ = now;
    leadership_check_tick_ = context_.match.get_tick() + 1;
  }
  return context_.replicated_tick >= leadership_check_tick_;
}

void SessionTable::record_waiting_join(JoinRequest request, TimePoint now) {
  std::erase_if(waiting_joins_, [&](const WaitingJoin& join) {
    return now - join.time >= kRecentTime ||
           join.request.claims.player_id == request.claims.player_id;
  });
  if (waiting_joins_.size() < kMaxPlayerCount && check_token(request) == DisconnectReason::kNone) {
    waiting_joins_.push_back({std::move(request), now});
  }
}

bool SessionTable::is_waiting(const WaitingJoin& join, TimePoint now) const {
  return now - join.time < kRecentTime &&
         !context_.seats.is_token_used(join.request.identity.token_id);
}

bool SessionTable::is_connected(std::size_t player) const {
  return player < sessions_.size() && sessions_[player] &&
         context_.seats.get_seats()[player].state == SeatState::kConnected;
}

bool SessionTable::is_missing_clients(TimePoint now) const {
  std::optional<TimePoint> last_receive_time;
  for (std::size_t player = 0; player < sessions_.size(); ++player) {
    if (is_connected(player)) {
      const Session& session = *sessions_[player];
      if (!session.has_address()) {
        return true;
      }
      last_receive_time = std::max(last_receive_time, std::optional(session.get_receive_time()));
    }
  }
  return now - last_receive_time.value_or(now) > kMaxKeepAliveSilence;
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

double SessionTable::get_probing_share(TimePoint now) const {
  std::size_t count = 0;
  std::size_t probing_count = 0;
  for (std::size_t player = 0; player < sessions_.size(); ++player) {
    if (is_connected(player)) {
      const Session& session = *sessions_[player];
      ++count;
      // Until a client reports a stall, it probes three times as often.
      const Duration max_age = session.is_client_stalled() ? kRecentTime : kRecentTime / 3;
      probing_count += (session.is_client_stalled() || session.is_client_probing()) &&
                               now - session.get_receive_time() < max_age
                           ? 1
                           : 0;
    }
  }
  for (const WaitingJoin& join : waiting_joins_) {
    if (is_waiting(join, now)) {
      const auto player = context_.seats.find_player(join.request.claims.player_id);
      count += player && is_connected(*player) ? 0 : 1;
      ++probing_count;
    }
  }
  return static_cast<double>(probing_count) / static_cast<double>(std::max<std::size_t>(count, 1));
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
  // The session may have ended before this replica's seed.
  const auto seats = context_.seats.get_seats();
  const auto seat = std::ranges::find(seats, identity, &Seat::session);
  if (seat == seats.end() || seat->state_tick > context_.replicated_tick) {
    return DisconnectReason::kNone;
  }
  // This replica does not know whether a kicked client has its events.
  return seat->state == SeatState::kFree && seat->leave_reason != LeaveReason::kKicked
             ? get_end_reason(*seat)
             : DisconnectReason::kTimedOut;
}

bool SessionTable::is_replaced(const JoinRequest& request) const {
  const std::optional<PlayerIndex> player = context_.seats.find_player(request.claims.player_id);
  if (!context_.is_primary() || !player || find_session(request.identity) != nullptr) {
    return false;
  }
  const Seat& seat = context_.seats.get_seat(*player);
  return seat.session.token_id != request.identity.token_id &&
         seat.session_tick <= context_.replicated_tick &&
         context_.seats.is_token_used(request.identity.token_id);
}

DisconnectReason SessionTable::check_token(const JoinRequest& request) const {
  const GatewayState& gateway = context_.gateway;
  if (request.client_schema_hash != gateway.schema_hash ||
      request.claims.schema_hash != gateway.schema_hash) {
    return DisconnectReason::kSchemaMismatch;
  }
  if (request.claims.build != gateway.game.build ||
      (request.client_build_hash != 0 &&
       request.client_build_hash != hash_build(gateway.game.build))) {
    return DisconnectReason::kBuildMismatch;
  }
  switch (check_token_times(request.claims, gateway.io.get_wall_time())) {
    case TokenTimeliness::kExpired:
      return DisconnectReason::kTokenExpired;
    case TokenTimeliness::kIssuedInFuture:
      return DisconnectReason::kTokenIssuedInFuture;
    case TokenTimeliness::kValid:
      break;
  }
  if (context_.seats.is_token_used(request.identity.token_id)) {
    return DisconnectReason::kTokenAlreadyUsed;
  }
  if (is_token_revoked(context_.seats, request.claims)) {
    return DisconnectReason::kKicked;
  }
  return context_.seats.is_expiry_evicted(request.claims.expiry_time)
             ? DisconnectReason::kTokenExpired
             : DisconnectReason::kNone;
}

DisconnectReason SessionTable::check_seat(const JoinRequest& request) const {
  if (closed_reason_ != DisconnectReason::kNone) {
    return closed_reason_;
  }
  const SeatTable& seats = context_.seats;
  const bool is_spectator = request.claims.is_spectator;
  if (const std::optional<PlayerIndex> seat = seats.find_player(request.claims.player_id)) {
    return seats.is_spectator(*seat) == is_spectator ? DisconnectReason::kNone
                                                     : DisconnectReason::kRoleMismatch;
  }
  const auto needs_free_seat = [&](const TokenClaims& claims) {
    return claims.is_spectator ||
           !seats.has_reservation(claims.player_id, context_.match.get_tick() + 1);
  };
  const auto pending_count = std::ranges::count_if(pending_joins_, [&](const PendingJoin& join) {
    return !join.is_rejoin && join.request.claims.is_spectator == is_spectator &&
           needs_free_seat(join.request.claims);
  });
  const MatchSpec& spec = context_.match.get_spec();
  const std::size_t free_count = is_spectator ? spec.spectator_capacity - seats.count_spectators()
                                              : context_.match.count_free_seats();
  if (needs_free_seat(request.claims) && static_cast<std::size_t>(pending_count) >= free_count) {
    return DisconnectReason::kMatchFull;
  }
  const JoinFilter& filter = context_.gateway.join_filter;
  return filter ? filter(is_spectator) : DisconnectReason::kNone;
}

void SessionTable::send_reply(JoinRequest& request, DisconnectReason refusal) {
  ConnectReply reply = context_.make_connect_reply();
  reply.refusal = refusal;
  request.send_reply(std::move(reply), context_.gateway.io);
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

// A join that finds its seat changed in the meantime is dropped, and its next repeat is judged
// anew.
void SessionTable::add_joins(Frame& frame) {
  for (auto& [request, is_rejoin, is_considered] : pending_joins_) {
    is_considered = true;
    if (is_token_revoked(context_.seats, request.claims) ||
        (!is_rejoin && !request.claims.is_spectator &&
         violates_reservation(context_.seats, frame, request.claims.player_id))) {
      continue;
    }
    const std::optional<PlayerIndex> player =
        is_rejoin ? context_.seats.find_player(request.claims.player_id)
                  : allocate_seat(context_.seats, frame, request.claims.is_spectator);
    if (!player || (is_rejoin && has_seat_change(frame, *player))) {
      continue;
    }
    SeatChange& change = frame.seat_changes.emplace_back(
        SeatChange{.kind = is_rejoin ? Kind::kRejoin : Kind::kJoin,
                   .player = *player,
                   .session = request.identity,
                   .wall_time = context_.gateway.io.get_wall_time()});
    if (!is_rejoin) {
      change.player_id = request.claims.player_id;
      change.player_data = request.claims.player_data;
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
    // The game can remove a player in the tick of its join, or just before this replica's seed.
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
