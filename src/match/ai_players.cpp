#include "match/ai_players.h"

#include <ranges>

namespace tickwire {

void add_ai_players(const AiRequests& requests, const SeatTable& seats, Frame& frame) {
  if (!requests.player_count && requests.inputs.empty()) {
    return;
  }
  std::vector<SeatChange>& changes = frame.seat_changes;
  const auto has_state = [&](PlayerIndex player, SeatState state) {
    return seats.get_seat(player).state == state &&
           std::ranges::count(changes, player, &SeatChange::player) == 0;
  };
  if (requests.player_count) {
    std::size_t count = 0;
    for (PlayerIndex player = 0; !seats.is_spectator(player); ++player) {
      if (has_state(player, SeatState::kAi) && ++count > *requests.player_count) {
        changes.push_back({.kind = SeatChange::Kind::kLeave, .player = player});
      }
    }
    for (PlayerIndex player = 0; !seats.is_spectator(player) && count < *requests.player_count;
         ++player) {
      if (has_state(player, SeatState::kFree)) {
        changes.push_back({.kind = SeatChange::Kind::kAiJoin, .player = player});
        ++count;
      }
    }
  }
  ViewerMask has_input{};
  const ViewTime last_tick{frame.tick - 1, frame.tick - 1};
  for (const auto& [player, input] : std::views::reverse(requests.inputs)) {
    if (seats.is_ai(player) && has_state(player, SeatState::kAi) &&
        !has_viewer(has_input, player)) {
      add_viewer(has_input, player);
      frame.inputs.push_back(
          {player, seats.get_seat(player).next_input_sequence, input, last_tick});
    }
  }
}

}  // namespace tickwire
