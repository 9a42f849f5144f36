// What a replica does when the store has lost the record of its running match.
#pragma once

#include <map>

#include "replication/follower_set.h"

namespace tickwire::replication {

// No proposal can commit while the key is missing. So answers to messages that a primary sends
// after it has seen the loss can prove that it was not replaced before, and it then writes its
// configuration again. Any member may write a final one: the last frame is saved, or the match
// cannot continue without a takeover.
class RecordRecovery {
 public:
  // Call after each answer that the key is missing. Returns false if the match has stopped and this
  // replica, which is not a member, cannot write the record.
  bool handle_missing_key(ReplicaState& state, const FollowerSet& followers, TimePoint now);
  // Call whenever the replica may have received an acknowledgement.
  void update(ReplicaState& state, const FollowerSet& followers, TimePoint now) const;

 private:
  struct Loss {
    Revision revision = 0;
    Revision claim_revision = 0;
    TimePoint time;
    // Of the last message to each follower before the loss was seen.
    std::map<ReplicaId, std::uint64_t> sequences;
  };

  [[nodiscard]] bool is_still_primary(const ReplicaState& state,
                                      const FollowerSet& followers) const;
  [[nodiscard]] bool may_withdraw(const MatchConfig& takeover, const ReplicaState& state,
                                  const FollowerSet& followers) const;
  // Counts the `replicas` whose `sequence` is that of a message sent after the loss was seen.
  [[nodiscard]] std::ptrdiff_t count_answers(std::span<const ReplicaEndpoint> replicas,
                                             const FollowerSet& followers,
                                             std::uint64_t FollowerProgress::* sequence) const;

  Loss loss_;  // As first seen.
};

inline constexpr const char* kLostRecordEndReason = "the match's record was lost from etcd";

// True if the log has the match's last frame, and that is saved.
[[nodiscard]] bool is_end_saved(const ReplicaState& state);

// True if `config` was written after the loss of the record, by a replica that may not have known
// the last members.
[[nodiscard]] bool is_of_lost_record(const MatchConfig& config);

// Returns false if `next` may be the record of another match with the same id.
[[nodiscard]] bool is_of_same_match(const MatchConfig& previous, const MatchConfig& next);

// Returns false if `next`, of a later revision, was not derived from `previous` by its replicas.
[[nodiscard]] bool is_successor(const MatchConfig& previous, const MatchConfig& next);

}  // namespace tickwire::replication
