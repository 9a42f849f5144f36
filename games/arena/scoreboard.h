// Reads the scoreboard from a world or a view.
#pragma once

#include <string>
#include <vector>

#include "arena/schema.h"

namespace arena {

struct Score {
  PlayerIndex player = 0;
  std::string name;
  std::int32_t points = 0;
  std::int32_t kills = 0;
  std::int32_t deaths = 0;
  bool is_connected = false;
};

// Returns the players by descending points.
[[nodiscard]] std::vector<Score> read_scoreboard(const World& world);

}  // namespace arena
