// The role of a new match's first replica, until the match is registered.
#pragma once

#include "replication/stream_set.h"
#include "replication/witness_selector.h"

namespace tickwire::replication {

// Seeds the standbys, finds the witnesses, and then registers the first record.
class Creation {
 public:
  // Both references must outlive the role.
  Creation(ReplicaState& state, StreamSet& learners, const RecordIdentity& identity,
           const Bytes& extension, TimePoint now);

  // Returns an error if the match cannot be created. Its registration has not started then.
  Status update(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const { return poll_time_; }

 private:
  Status seed_standbys(TimePoint now);
  void place_learners_during_load(TimePoint now);
  void register_when_ready(TimePoint now);
  void send_creation_notices(TimePoint now);

  ReplicaState& state_;
  StreamSet& learners_;
  WitnessSelector witnesses_;
  MatchConfig proposal_;
  TimePoint start_time_;
  TimePoint timeout_time_;
  TimePoint poll_time_;
  TimePoint notice_time_ = kNever;
  bool has_seen_game_load_ = false;
};

}  // namespace tickwire::replication
