// The last match records that this worker's closed replicas knew. A restore of the store can bring
// back an older record, whose primary could otherwise replace its standbys and fork the match.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "replication/store/stored_config.h"

namespace tickwire {

class ClosedReplicaRecords {
 public:
  // Evicts the oldest records beyond a limit.
  void add_record(ReplicaId replica_id, StoredConfig record);
  // Returns the replication message that tells the sender of `message` the record of `id`, if that
  // is newer than the sender's. `id` is a replica id or an incarnation.
  [[nodiscard]] std::optional<Bytes> make_notice(std::uint64_t id, ReplicaId notice_sender,
                                                 ByteSpan message) const;

 private:
  // An incarnation is the id of its match's first replica, so the two kinds do not collide.
  std::map<std::uint64_t, std::shared_ptr<const StoredConfig>> records_;
  std::deque<std::uint64_t> ids_;  // The oldest first.
};

}  // namespace tickwire
