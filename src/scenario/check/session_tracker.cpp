#include "scenario/check/session_tracker.h"

#include <algorithm>

#include "scenario/check/content_hash.h"

namespace tickwire {

void SessionTracker::record_tick(const Match& match, const Frame* frame) {
  const std::span<const Seat> seats = match.get_seat_table().get_seats();
  const Tick tick = match.get_tick();
  const auto end_session = [&](std::optional<std::size_t>& index) {
    if (frame != nullptr) {
      sessions_[*index].end_event = match.get_event_log().get_next_sequence();
    }
    index.reset();
  };
  session_indices_.resize(seats.size());
  ai_seats_.resize(seats.size());

  for (std::size_t player = 0; player < seats.size(); ++player) {
    const Seat& seat = seats[player];
    std::optional<std::size_t>& index = session_indices_[player];
    if (index && sessions_[*index].seat.session_tick != seat.session_tick) {
      end_session(index);
    }
    // The game can kick a player in the tick of its join.
    if (!index && (seat.has_client() || (seat.session_tick == tick && tick != 0))) {
      index = sessions_.size();
      sessions_.push_back({.seat = seat, .player = static_cast<PlayerIndex>(player)});
    }
    if (index) {
      sessions_[*index].inputs.resize(seat.next_input_sequence - seat.first_input_sequence);
      sessions_[*index].last_tick = tick;
    }
  }

  for (const FrameInput& entry : frame != nullptr ? frame->inputs : std::span<const FrameInput>()) {
    if (ai_seats_[entry.player]) {
      continue;
    }
    check(session_indices_[entry.player].has_value(), "a frame has an input without a session");
    ReplayedSession& session = sessions_[*session_indices_[entry.player]];
    session.inputs[entry.sequence - session.seat.first_input_sequence] = {
        entry.command ? hash_command(*entry.command) : hash_input(entry.input), tick};
  }

  for (std::size_t player = 0; player < seats.size(); ++player) {
    ai_seats_[player] = seats[player].state == SeatState::kAi;
    if (session_indices_[player] && seats[player].state == SeatState::kFree) {
      end_session(session_indices_[player]);
    }
  }
}

const ReplayedSession* SessionTracker::find_session(std::string_view player_id, Tick tick) const {
  const auto session = std::find_if(sessions_.rbegin(), sessions_.rend(), [&](const auto& entry) {
    return entry.seat.session_tick <= tick && tick <= entry.last_tick &&
           entry.seat.player_id == player_id;
  });
  return session == sessions_.rend() ? nullptr : &*session;
}

}  // namespace tickwire
