// What a replica does when the store has lost the record of its running match.
#pragma once

#include <optional>

#include "replication/replica_state.h"

namespace tickwire::replication {

// No proposal can commit while the key is missing. So a primary that replicates a tick after it has
// seen the loss was not replaced before, and may write its configuration again. Any member may
// write a final one: the last frame is saved, or the match cannot continue without a takeover.
class RecordRecovery {
 public:
  // Call after each answer that the key is missing. Returns false if the match has stopped and this
  // replica, which is not a member, cannot write the record.
  bool handle_missing_key(ReplicaState& state, TimePoint now);

 private:
  struct Loss {
    Revision revision = 0;
    Tick last_tick = 0;
    TimePoint time;
  };

  Loss loss_;  // As first seen.
};

inline constexpr const char* kLostRecordEndReason = "the match's record was lost from etcd";

// True if the log has the match's last frame, and that is saved.
[[nodiscard]] bool is_end_saved(const ReplicaState& state);

// True if `config` was written after the loss of the record, by a replica that may not have known
// the last members.
[[nodiscard]] bool is_of_lost_record(const MatchConfig& config);

// Returns false if `next`, of a later revision, was not derived from `previous` by its replicas.
[[nodiscard]] bool is_successor(const MatchConfig& previous, const MatchConfig& next);

}  // namespace tickwire::replication
