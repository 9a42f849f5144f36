// How a primary replaces standbys, and re-elects itself after a takeover that did not finish.
#pragma once

#include <span>

#include "replication/stagger.h"
#include "replication/stream_set.h"

namespace tickwire::replication {

class Reconfiguration {
 public:
  Reconfiguration(ReplicaState& state, StreamSet& streams) : state_(state), streams_(streams) {}

  // Searches for learners, removes unusable ones, and proposes a better set of standbys if one
  // exists and no proposal is pending.
  void update(TimePoint now);
  // See Replica::search_lighter_worker.
  bool search_lighter_worker(double max_load, TimePoint now);

  // The standbys of the pending proposal, or of the one that waits for one of them to catch up.
  [[nodiscard]] std::span<const ReplicaEndpoint> get_next_standbys() const;
  // See Replica::is_stepping_down.
  [[nodiscard]] bool is_stepping_down() const;

 private:
  void repair_shared_zone(TimePoint now);
  void retain_standby_as_witness(MatchConfig& proposal) const;
  void update_learners(TimePoint now);
  [[nodiscard]] std::vector<ReplicaEndpoint> select_standbys(TimePoint now) const;
  [[nodiscard]] bool are_all_standbys_lost() const;
  [[nodiscard]] bool is_usable_learner(const ReplicationStream& learner) const;
  [[nodiscard]] bool is_ready_learner(const ReplicationStream& stream, TimePoint now) const;
  [[nodiscard]] bool has_holder(std::span<const ReplicaEndpoint> standbys, Tick tick,
                                TimePoint now) const;
  [[nodiscard]] TimePoint get_first_seal_time() const;
  [[nodiscard]] bool is_running(const ReplicationStream& stream, TimePoint now) const;
  // Returns a sealed standby to which this primary is yielding, or nullptr.
  [[nodiscard]] const ReplicaEndpoint* find_awaited_candidate(TimePoint now) const;
  [[nodiscard]] bool should_yield_to_candidate(TimePoint now) const;
  [[nodiscard]] bool can_replace_candidate(TimePoint now) const;
  [[nodiscard]] bool is_reelection_due(TimePoint seal_time, TimePoint now) const;
  [[nodiscard]] bool is_steady() const;

  ReplicaState& state_;
  StreamSet& streams_;
  std::vector<ReplicaEndpoint> intended_standbys_;
  Tick reelection_tick_ = 0;  // The log's last tick at the previous re-election.
  TimePoint zone_search_time_ = kNever;
  Duration zone_search_interval_{};
  Stagger short_stagger_{30ms, 200ms};
  Stagger long_stagger_{100ms, 600ms};
};

}  // namespace tickwire::replication
