// After the store may have lost keys, an id without a record may still belong to a match. So this
// worker takes part in no creation, and denies no match, until the running workers have restored
// their records. journal/bug-uncertain-not-found.md has the alternatives.
#pragma once

#include "node/control/worker_registration.h"
#include "node/worker/match_table.h"
#include "node/worker/recovery_survey.h"
#include "node/worker/rollback_marker.h"

namespace tickwire {

// Every worker that still has records to restore rewrites this key about twice a second.
inline constexpr std::string_view kRecoveryKey = "recovery";

class CreationBarrier {
 public:
  CreationBarrier(WorkerContext& context, const WorkerRegistration& registration,
                  const MatchTable& matches, const ArchiveManager& archives, RollbackMarker& marker,
                  RecoverySurvey& survey)
      : context_(context),
        registration_(registration),
        matches_(matches),
        archives_(archives),
        marker_(marker),
        survey_(survey) {}

  // Suspends creations for `notice_delay`, which is the time in which a worker notices a loss if
  // the store is fast, and then until no worker has a record to restore.
  void suspend_creations(Duration notice_delay);
  // On a node without an earlier run, for which an emptied store looks like a new one: allows
  // creations at once, but kNotFound only once the other workers have had time to notice a loss.
  void suspend_denials(Duration notice_delay);
  // After a restart that has found the earlier run's registration: ends the suspension early if a
  // worker in `directory` hosts a running match. A restore of the store stops them all.
  void search_running_match(WorkerDirectory& directory);
  // Call at the worker's start. Prolongs the suspension of creations, or else that of denials, if
  // a worker of a release before 0.4.0 runs shortly before the end of `notice_delay`.
  void wait_for_older_release(WorkerDirectory& directory, Duration notice_delay);
  // Suspends creations until the node's first worker has restored the records of earlier runs.
  void wait_for_standalone_recovery();
  void resume_creations();
  // Rewrites kRecoveryKey on behalf of another worker.
  void announce_recovery();

 private:
  void schedule_poll(Duration delay);
  void poll_after_survey();
  void handle_poll(const StoreRequest& request, const StoreResponse& response, Duration latency);
  void write_recovery_key(Revision revision);

  WorkerContext& context_;
  const WorkerRegistration& registration_;
  const MatchTable& matches_;
  const ArchiveManager& archives_;
  RollbackMarker& marker_;
  RecoverySurvey& survey_;
  bool is_announcing_ = false;  // The read of `announce_recovery` is in progress.
  std::uint64_t poll_id_ = 0;
  Duration notice_delay_{};
  TimePoint suspension_time_;
  bool is_recovering_ = false;  // The last poll found that this worker has records to restore.
  // With a fast store, the suspension ends then, unless a poll fails or kRecoveryKey changes.
  TimePoint quiet_end_time_;
  // Until then, workers of a release before 0.4.0 may be restoring records.
  TimePoint older_release_end_time_ = TimePoint::min();
  Duration previous_latency_{};  // Of the last poll.
  std::optional<Revision> recovery_revision_;
};

}  // namespace tickwire
