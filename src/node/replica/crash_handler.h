// Decides how a match continues after the game of its primary has crashed.
#pragma once

#include "node/replica/match_runner.h"
#include "node/replica/replica_context.h"

namespace tickwire {

// The interrupted tick was never replicated. A standby with a loaded game, or else this replica
// with a new instance, runs that tick number again, without the player or the request that the game
// was handling.
class CrashHandler {
 public:
  // Both references must outlive the handler.
  CrashHandler(const ReplicaContext& context, MatchRunner& runner)
      : context_(context), runner_(runner) {}

  // Both are for the primary, and return the abort if the match cannot continue. Call the second
  // whenever the replica may have changed.
  std::optional<MatchAbort> handle_crash(const GameCrashReport& report);
  std::optional<MatchAbort> poll_lost_game();

  // False while a standby is about to take the match.
  [[nodiscard]] bool may_restore_game() const;
  // The crashes in a row, of this primary and of earlier ones, until kCrashWindow after the last.
  [[nodiscard]] std::vector<GameCrash> get_crashes() const;

 private:
  const ReplicaContext& context_;
  MatchRunner& runner_;
  std::vector<GameCrash> crashes_;
  TimePoint crash_time_ = TimePoint::min();
  TimePoint loss_time_ = kNever;  // Since when MatchGame::is_lost holds.
  TimePoint successor_time_;  // When another replica last had the game's state, during that loss.
};

}  // namespace tickwire
