// What the latest crashes of a match's game exclude from its next tick.
#pragma once

#include <algorithm>
#include <span>

#include "match/crash_key.h"
#include "replication/match_config.h"

namespace tickwire {

// Crashes are in a row unless the match has simulated this much time between them.
inline constexpr Duration kCrashWindow = 10s;

// Returns `crashes` if a crash after `tick` would be in a row with them, and otherwise none.
[[nodiscard]] inline std::vector<GameCrash> select_recent_crashes(std::vector<GameCrash> crashes,
                                                                  Tick tick, int tick_rate) {
  if (!crashes.empty() &&
      tick > crashes.back().tick + static_cast<Tick>(kCrashWindow * tick_rate / 1s)) {
    crashes.clear();
  }
  return crashes;
}

[[nodiscard]] inline bool has_crash(std::span<const GameCrash> crashes, CrashSite site,
                                    std::string_view name) {
  return !crashes.empty() &&
         std::ranges::count(crashes, make_crash_key(site, name), &GameCrash::player) > 0;
}

}  // namespace tickwire
