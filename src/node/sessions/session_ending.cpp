// The members of Session that end it, and send its last events and its disconnect reason.
#include <algorithm>

#include "node/sessions/session.h"

namespace tickwire {
namespace {

constexpr Duration kEndingInterval = 40ms;
constexpr Duration kEndingBlockInterval = 50ms;  // The interval that results at the next tick.

// True if `reason` tells a client that it has every saved event of its session.
bool implies_all_events(DisconnectReason reason) {
  return reason == DisconnectReason::kMatchEnded || reason == DisconnectReason::kMatchAborted ||
         reason == DisconnectReason::kKicked || reason == DisconnectReason::kCrashedGame;
}

}  // namespace

void Session::end(DisconnectReason reason, bool is_abandoned, TimePoint now) {
  if (ending_ && (!is_abandoned || is_ending_released())) {
    return;
  }
  const Seat& seat = context_.seats.get_seat(player_);
  Ending ending{reason, std::nullopt, context_.saved_event_end, now, now, now};
  if (!is_abandoned && seat.session == identity_) {
    const Tick tick = seat.state == SeatState::kFree ? seat.state_tick : context_.match.get_tick();
    ending.position = {tick, seat.next_input_sequence - 1};
    ending.event_end = context_.event_log.count_events_through(tick) + 1;
  } else if (!is_abandoned) {
    // A rejoin has taken the seat, and the later events and inputs are not this client's.
    ending.position = {seat.session_tick, seat.first_input_sequence - 1};
    ending.event_end = seat.first_event;
  } else if (ending_) {
    ending.event_end = std::min(ending.event_end, ending_->event_end);
  }
  if (reason == DisconnectReason::kTooFarBehind || reason == DisconnectReason::kPathMtuTooSmall) {
    ending.event_end = 0;
  }
  ending_ = std::make_unique<Ending>(ending);
}

bool Session::is_ending_replicated() const {
  return !ending_->position || ending_->position->tick <= context_.replicated_tick;
}

bool Session::is_ending_released() const {
  return is_ending_replicated() && ending_->event_end <= context_.saved_event_end;
}

DisconnectReason Session::find_final_reason() {
  return implies_all_events(ending_->reason) && !events_.is_delivered(ending_->event_end)
             ? DisconnectReason::kTimedOut
             : ending_->reason;
}

void Session::send_ending(TimePoint now) {
  // The time that the client waits for this replica does not count against it.
  if (!is_ending_replicated() ||
      (!is_ending_released() && !events_.find_oldest_tick(get_event_end()))) {
    ending_->start_time = ending_->progress_time = now;
  }
  // The client has stopped taking events.
  if (now - ending_->progress_time >= kSessionTimeout &&
      events_.find_oldest_tick(ending_->event_end)) {
    if (implies_all_events(ending_->reason)) {
      ending_->reason = DisconnectReason::kTooFarBehind;
    }
    ending_->event_end = 0;
    ending_->progress_time = now;
  }
  // A client cannot tell whether a message without a term is from a deposed primary.
  const bool has_term = ending_->position || released_position_;
  if (context_.is_primary() && (has_term || is_client_stalled_) &&
      now - link_.get_send_time() >= kEndingInterval) {
    send_ending_messages(now);
  }
}

void Session::send_ending_messages(TimePoint now) {
  if (!can_send() || !is_ending_replicated()) {
    return;
  }
  send_secondary_probes(/*allows_path_search=*/false, now);
  if (ending_->position) {
    released_position_ = ending_->position;
    // The first count included all events before this replica's initial checkpoint, which may have
    // arrived since.
    ending_->event_end = std::min(
        ending_->event_end, context_.event_log.count_events_through(ending_->position->tick) + 1);
  }
  if (!events_.is_delivered(ending_->event_end)) {
    send_final_events(now);
    return;
  }
  ServerMessage message = make_message();
  message.disconnect_reason = ending_->reason;
  link_.send_message(message, now);
}

void Session::send_final_events(TimePoint now) {
  // Only a tick continues a paced snapshot, and event blocks would wait for its end.
  link_.discard_unsent_shards();
  // Without a block, the message only makes the client report what it has received.
  const LinkState link = get_link_state(now);
  const EventPlan plan = SendPolicy::plan_final_events(link);
  const bool is_client_heard = now - receive_time_ < kLinkStatusInterval;
  send_events(write_event_tail(plan), now,
              is_client_heard ? std::optional(policy_.get_link_status(link)) : std::nullopt);
  send_event_blocks(plan, kEndingBlockInterval, now);
  link_.send_path_probe(/*is_search_allowed=*/false, now);
}

void Session::repeat_saved_events(TimePoint now) {
  if (!ending_ && can_send() && now - receive_time_ < kSessionTimeout &&
      events_.find_oldest_tick(get_event_end())) {
    send_final_events(now);
  }
}

bool Session::is_finished(TimePoint now) const {
  return ending_ && (has_client_closed_ ||
                     now - std::min(ending_->progress_time, receive_time_) >= kSessionTimeout);
}

}  // namespace tickwire
