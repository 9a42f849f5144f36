// The replicas that this one streams to: the listed standbys of a primary, and learners, which are
// being seeded or wait to be listed.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "replication/replication_stream.h"

namespace tickwire::replication {

[[nodiscard]] inline bool is_on_same_machine(const ReplicaEndpoint& first,
                                             const ReplicaEndpoint& second) {
  return first.worker.machine == second.worker.machine;
}

class StreamSet {
 public:
  // `state` must outlive the set.
  explicit StreamSet(ReplicaState& state) : state_(state) {}
  StreamSet(const StreamSet&) = delete;
  StreamSet& operator=(const StreamSet&) = delete;

  // Call in every role, for each configuration that this replica adopts.
  void record_standby_count(std::size_t count) {
    max_standby_count_ = std::max(max_standby_count_, count);
  }
  // Streams the log to the learners and to the standbys of the configuration, in its term.
  void apply_config(TimePoint now);
  // Asks the host for one more learner, unless a search is running or the last one has just failed.
  // The learner will be on another machine than this replica, the fit receivers and `other_member`.
  // If `is_deferrable`, the search also waits for the worker's budget.
  void search_learner(const ReplicaEndpoint* other_member, TimePoint now,
                      bool is_deferrable = false);
  // Asks the host for a learner in a zone that no member is in. This search neither delays that of
  // `search_learner` nor affects its status, and its learner is dismissed if the members have
  // changed.
  void search_better_zone(TimePoint now);
  // The same for a learner on a worker with at most `max_load`, which replaces the standby on the
  // most loaded worker. Requires that there are receivers, and that all are listed.
  void search_lighter_worker(double max_load, TimePoint now);
  // Keeps searches away from the machine of `worker` for a short time. After a search has failed,
  // they avoid only the worker.
  void exclude_machine(const WorkerEndpoint& worker, TimePoint now);
  void remove_exclusion(WorkerId worker);
  // Dismisses the receivers that match `predicate`, except members of the configuration and of the
  // pending proposal.
  void remove_learners(const std::function<bool(const ReplicationStream&)>& predicate,
                       TimePoint now);
  // Dismisses the learners, cancels the search, and stops streaming.
  void clear(TimePoint now);

  // Returns the stream to the replica `id`, or nullptr.
  [[nodiscard]] ReplicationStream* find(ReplicaId id);
  [[nodiscard]] const ReplicationStream* find(ReplicaId id) const;
  [[nodiscard]] bool is_listed(const ReplicationStream& stream) const;
  // True if this replica or a working standby has older events that `stream` has not fetched.
  [[nodiscard]] bool lacks_history(const ReplicationStream& stream) const;
  // The error of the last search, if it failed.
  [[nodiscard]] const Status& get_search_status() const { return search_status_; }
  void clear_search_status() { search_status_ = {}; }
  [[nodiscard]] TimePoint get_next_deadline() const;

  auto begin() { return streams_.begin(); }
  auto end() { return streams_.end(); }
  [[nodiscard]] auto begin() const { return streams_.begin(); }
  [[nodiscard]] auto end() const { return streams_.end(); }
  [[nodiscard]] std::size_t size() const { return streams_.size(); }

 private:
  enum class SearchState : std::uint8_t { kIdle, kRunning, kCancelled };

  enum class ExclusionScope : std::uint8_t {
    kWorker,
    kMachineAtFirst,  // Another worker of the machine is better than no standby.
    kMachine,         // Its workers share the cause.
  };

  struct Exclusion {
    WorkerEndpoint worker;
    ExclusionScope scope = ExclusionScope::kWorker;
    TimePoint end_time;
  };

  struct LoadFailure {
    std::string node;
    Status status;
    TimePoint time;
  };

  [[nodiscard]] static Exclusion make_exclusion(const ReplicationStream& stream, TimePoint now);
  void apply_exclusion(const Exclusion& exclusion, StandbyRequest& request) const;
  void search_better_standby(StandbyRequest request, ReplicaId replaced_id, TimePoint now);
  void handle_search_result(const Result<ReplicaEndpoint>& result, TimePoint now);
  void record_load_failure(const ReplicationStream& stream, Status status, TimePoint now);

  ReplicaState& state_;
  std::vector<ReplicationStream> streams_;
  Term term_ = 0;
  std::size_t max_standby_count_ = 0;

  // Callbacks hold a weak reference, because they may outlive this object.
  std::shared_ptr<StreamSet*> self_ = std::make_shared<StreamSet*>(this);
  SearchState search_state_ = SearchState::kIdle;
  Status search_status_;
  TimePoint search_start_time_ = TimePoint::min();
  Duration search_backoff_{};
  std::vector<Exclusion> exclusions_;
  std::vector<LoadFailure> load_failures_;  // Those whose nodes are still excluded.
  TimePoint load_failure_time_ = TimePoint::min();
};

}  // namespace tickwire::replication
