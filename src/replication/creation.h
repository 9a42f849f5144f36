// The role of a new match's first replica, until the key exists.
#pragma once

#include "replication/follower_set.h"

namespace tickwire::replication {

// Seeds the standbys, and then proposes the first configuration.
class Creation {
 public:
  // Both references must outlive the role.
  Creation(ReplicaState& state, FollowerSet& spares, const MatchConfig& config, TimePoint now);

  // Returns an error if the match cannot be created. No proposal is pending then.
  Status update(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const { return poll_time_; }

 private:
  Status seed_standbys(TimePoint now);

  ReplicaState& state_;
  FollowerSet& spares_;
  MatchConfig proposal_;
  TimePoint start_time_;
  TimePoint timeout_time_;
  TimePoint poll_time_;
};

}  // namespace tickwire::replication
