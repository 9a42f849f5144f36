#include "node/sessions/session.h"

#include <algorithm>

namespace tickwire {
namespace {

std::int64_t get_input_offset(const SessionContext& context, PlayerIndex player) {
  return static_cast<std::int64_t>(context.match.get_tick() -
                                   context.seats.get_seat(player).next_input_sequence);
}

}  // namespace

Session::Session(SessionContext& context, PlayerIndex player, TimePoint now)
    : context_(context),
      player_(player),
      receive_time_(now),
      inputs_(context.seats.get_seat(player).next_input_sequence, 0, context.tick_rate),
      events_(context.event_log, context.event_blocks, player,
              context.seats.get_seat(player).first_event),
      join_tick_(context.seats.get_seat(player).session_tick),
      policy_(context, join_tick_),
      link_(context.gateway, derive_keys(context.seats.get_seat(player).session),
            context.replica_id, context.tick_rate, context.max_rate),
      initial_input_offset_(get_input_offset(context, player)),
      identity_(context.seats.get_seat(player).session),
      first_input_(context.seats.get_seat(player).first_input_sequence),
      first_event_(context.seats.get_seat(player).first_event) {
  context_.gateway.sessions[make_connection_id(identity_.token_id, context_.replica_id)] = this;
}

Session::~Session() {
  context_.gateway.sessions.erase(make_connection_id(identity_.token_id, context_.replica_id));
}

// Without the token's key, the keys are random: the session is unreachable and times out.
SessionKeys Session::derive_keys(const SessionIdentity& identity) const {
  SessionKeys keys{.token_id = identity.token_id, .nonce = identity.nonce};
  if (const auto secret =
          derive_session_secret(*context_.gateway.keyring, identity.key_id, identity.token_id)) {
    keys.session_secret = *secret;
  } else {
    context_.gateway.io.get_entropy().fill_bytes(keys.session_secret);
  }
  return keys;
}

void Session::prefetch_for_receive(std::size_t datagram_size) const {
  link_.get_cipher().prefetch_for_open(datagram_size);
  link_.get_estimator().prefetch_sent_log();
  inputs_.prefetch_entries();
  prefetch_object(context_);
}

void Session::prefetch_for_send() const {
  link_.get_cipher().prefetch_for_seal();
  prefetch_object(context_.seats.get_seat(player_).state);
  policy_.prefetch_chain();
  link_.get_estimator().prefetch_sent_log();
}

void Session::start_leading(TimePoint now) {
  link_.restart();
  if (secondary_link_) {
    secondary_link_->restart();
  }
  is_progress_current_ = false;
  is_client_stalled_ = false;
  is_client_probing_ = false;
  released_position_.reset();
  input_gap_count_ = 0;
  if (ending_) {
    receive_time_ = ending_->start_time = ending_->progress_time = now;
    return;
  }
  const Seat& seat = context_.seats.get_seat(player_);
  const std::int64_t credit = get_input_offset(context_, player_) - initial_input_offset_;
  inputs_ =
      InputBuffer(seat.next_input_sequence, std::max<std::int64_t>(credit, 0), context_.tick_rate);
  if (seat.state == SeatState::kConnected) {
    receive_time_ = now;
  }
}

void Session::assume_progress(std::optional<Tick> baseline, EventSequence next_event) {
  policy_.set_baseline(std::max(baseline, policy_.get_baseline()));
  events_.assume_acknowledged(next_event);
}

LinkState Session::get_link_state(TimePoint now) const {
  return link_.get_state(context_.get_input_batch_delay(), now);
}

PlayerLink Session::describe_link(TimePoint now) const {
  const LinkState state = get_link_state(now);
  const Tick age = context_.replicated_tick - std::min(snapshot_tick_, context_.replicated_tick);
  return {state.round_trip_time, state.loss_rate,
          (snapshot_ticks_ << (age + kMaxTickRate - context_.count_ticks(1s))).count()};
}

}  // namespace tickwire
