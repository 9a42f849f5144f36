#include "arena/scoreboard.h"

#include <algorithm>

namespace arena {

std::vector<Score> read_scoreboard(const World& world) {
  const ScoreRowType& row = get_schema().score_row;
  std::vector<Score> scores;
  world.for_each(row.type, [&](ObjectId id) {
    scores.push_back({.player = world.get_owner(id),
                      .name = world.get(id, row.name),
                      .points = world.get(id, row.points),
                      .kills = world.get(id, row.kills),
                      .deaths = world.get(id, row.deaths),
                      .is_connected = world.get(id, row.is_connected) != 0});
  });
  // The order of ties is specified, because it reaches the match's result.
  std::ranges::sort(scores, {},
                    [](const Score& score) { return std::pair(-score.points, score.player); });
  return scores;
}

}  // namespace arena
