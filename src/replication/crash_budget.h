// Bounds the nodes that are lost because a match's game crashes while it loads or restores.
#pragma once

#include <set>
#include <vector>

#include "common/endpoints.h"
#include "common/time.h"
#include "tickwire/status.h"

namespace tickwire::replication {

// A process that crashes reports it. One that is killed, for example for its memory use, only falls
// silent. Such a replica is a suspect until its process answers, or another spare has started.
class CrashBudget {
 public:
  // Returns false if the crash of `id` is known already.
  bool record_crash(ReplicaId id);
  // Adopts the count of the primary, so that it survives a failover.
  void set_crash_count(int crash_count);
  // `replica` has been dismissed as gone or silent before its game was ready.
  void add_suspect(const ReplicaEndpoint& replica, TimePoint now);
  // The process of `id`, a suspect or a replica that was starting its game, has been replaced.
  void record_exit(ReplicaId id);
  void remove_suspect(ReplicaId id);
  void remove_expired_suspects(TimePoint now);
  // A replica has loaded and run the game, so the earlier losses were faults of their nodes.
  void record_successful_start();

  // Returns an error if no further replica may be placed while `starting_count` replicas load or
  // restore the game, of which `lost_count` do not answer. Its code is kInternal if that is
  // permanent.
  [[nodiscard]] Status check_placement(int starting_count, int lost_count) const;
  // Returns an error if reported crashes and process exits alone forbid further replicas. Silence
  // only delays a placement, because this replica's own link may be its cause.
  [[nodiscard]] Status check_confirmed_losses() const;
  [[nodiscard]] bool is_exhausted() const;
  [[nodiscard]] int get_crash_count() const { return crash_count_; }

  struct Suspect {
    ReplicaEndpoint endpoint;
    TimePoint expiry_time;
  };
  [[nodiscard]] const std::vector<Suspect>& get_suspects() const { return suspects_; }

 private:
  int crash_count_ = 0;
  std::set<ReplicaId> crashed_ids_;
  std::set<ReplicaId> exited_ids_;  // Without a report.
  std::vector<Suspect> suspects_;
};

}  // namespace tickwire::replication
