// After the store has lost keys, asks the workers that were known before the loss whether the store
// has their records again. The calls use the peer network, so they also reach a worker that gets no
// answer from the store, and thus can neither notice the loss nor announce its recovery.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <vector>

#include "node/control/worker_registration.h"
#include "node/worker/match_table.h"

namespace tickwire {

// A worker whose disk or whose match is stuck must not stop the cluster's creations for good.
inline constexpr Duration kMaxRecoveryDuration = 60s;

class RecoverySurvey {
 public:
  struct Handlers {
    // Rewrites kRecoveryKey on behalf of another worker.
    std::function<void()> announce_recovery;
    // Gets this worker's keys that a read has found changed, with their revisions in the store.
    Callback<const std::vector<KeyRevision>&> handle_changed_keys;
  };

  // Also serves the queries of other workers.
  RecoverySurvey(WorkerContext& context, const WorkerRegistration& registration,
                 const MatchTable& matches, const ArchiveManager& archives, Handlers handlers);

  // Queries `workers`, this machine's workers and the members of this worker's matches. Call before
  // creations are suspended.
  void start_queries(WorkerDirectory::Sample workers);
  // True until each worker has confirmed its records or timed out, or kMaxRecoveryDuration is over.
  [[nodiscard]] bool has_pending_workers() const { return pending_count_ > 0; }
  // Reports that a read that was sent at `send_time` has found the records of all primaries.
  void record_confirmation(TimePoint send_time) {
    confirmation_time_ = std::max(confirmation_time_, send_time);
  }

 private:
  struct Query;
  struct Answer;

  void query_worker_after(Duration delay, const WorkerEndpoint& worker);
  void handle_answer(const WorkerEndpoint& worker, const Result<Answer>& answer);
  Answer answer_query(const Query& query);
  [[nodiscard]] std::vector<KeyRevision> list_primary_records() const;
  void read_records(std::vector<KeyRevision> records);

  WorkerContext& context_;
  const WorkerRegistration& registration_;
  const MatchTable& matches_;
  const ArchiveManager& archives_;
  Handlers handlers_;
  std::optional<TimePoint> start_time_;  // Of the last survey.
  std::uint64_t survey_id_ = 0;
  std::size_t pending_count_ = 0;
  std::set<WorkerId> recovering_worker_ids_;  // According to their last answers.
  // The send time of the last read that found the records of all primaries.
  TimePoint confirmation_time_ = TimePoint::min();
  TimePoint next_read_time_ = TimePoint::min();  // kNever during a read.
  TimePoint next_announcement_time_ = TimePoint::min();
};

}  // namespace tickwire
