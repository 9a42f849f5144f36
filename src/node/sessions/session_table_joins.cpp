// The members of SessionTable that admit or refuse join requests.
#include <algorithm>
#include <set>

#include "node/sessions/session_table.h"

namespace tickwire {
namespace {

using Kind = SeatChange::Kind;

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
// another.
bool violates_reservation(const SeatTable& seats, const Frame& frame,
                          const std::string& player_id) {
  if (seats.has_reservation(player_id, frame.tick) ||
      std::ranges::count(frame.reservations, player_id, &SeatReservation::player_id) > 0) {
    return false;
  }
  std::set<std::string_view> new_ids;
  for (const SeatReservation& reservation : frame.reservations) {
    if (reservation.end_tick != 0) {
      new_ids.insert(reservation.player_id);
    }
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

// A join that finds its seat changed in the meantime is dropped, and its next repeat is judged
// anew.
void SessionTable::add_joins(Frame& frame) {
  for (auto& [request, is_rejoin, is_considered] : pending_joins_) {
    is_considered = true;
    if (is_token_revoked(context_.seats, request.claims) ||
        std::ranges::count(frame.reservations, SeatReservation{request.claims.player_id, 0}) > 0 ||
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

}  // namespace tickwire
