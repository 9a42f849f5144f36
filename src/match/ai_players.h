// Turns what a game has asked for its AI players into the seat changes and inputs of a frame.
#pragma once

#include "match/seat_table.h"

namespace tickwire {

struct AiInput {
  PlayerIndex player = 0;
  Input input;
  TICKWIRE_FIELDS(player, input.values)
};

// The calls of one tick. They are not replicated: only the frame that results from them is.
struct AiRequests {
  std::optional<std::size_t> player_count;
  std::vector<AiInput> inputs;

  // Keeps the capacity.
  void clear() {
    player_count.reset();
    inputs.clear();
  }
  TICKWIRE_FIELDS(player_count, inputs)
};

// Adds to `frame`, which has the changes and inputs of the clients and follows the tick of `seats`.
// Leaves alone the seats that `frame` changes. Of several inputs for a seat, the last counts.
void add_ai_players(const AiRequests& requests, const SeatTable& seats, Frame& frame);

}  // namespace tickwire
