// Decides on a primary when the level that its game has requested is loaded on every replica.
#pragma once

#include "node/replica/match_runner.h"
#include "node/replica/replica_context.h"

namespace tickwire {

// Answered with MatchGame::find_level_outcome of the replica.
struct ReadLevelOutcomeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kReadLevelOutcome;
  using Response = std::optional<LevelOutcome>;
  ReplicaId replica_id = 0;
  LevelId level;
  TICKWIRE_FIELDS(replica_id, level)
};

// Each replica starts its load when it sees the request in a frame, so this class only asks. It
// has no replicated state: a new primary asks again.
class LevelChange {
 public:
  // Both references must outlive this object.
  LevelChange(const ReplicaContext& context, MatchRunner& runner)
      : context_(context), runner_(runner) {}

  // Call before each tick. Returns the first failure, or a success once the primary and each of its
  // standbys have the level.
  std::optional<LevelOutcome> poll_outcome();

 private:
  struct Progress {
    LevelId level;
    Term term = 0;
    TimePoint start_time;
    TimePoint request_time;  // Of the next requests to the standbys.
    std::map<ReplicaId, LevelOutcome> standby_outcomes{};
  };

  void request_outcome(const ReplicaEndpoint& standby);

  const ReplicaContext& context_;
  MatchRunner& runner_;
  std::shared_ptr<Progress> progress_;  // Callbacks hold a weak reference.
};

}  // namespace tickwire
