// Sends this worker's copies of finished matches to other machines, a few at a time.
#pragma once

#include <deque>

#include "node/archive/archive_calls.h"
#include "node/archive/copy_survey.h"
#include "node/archive/copy_target_finder.h"

namespace tickwire {

class CopySender {
 public:
  CopySender(WorkerContext& context, WorkerDirectory& directory, EvacuationProgress& progress)
      : context_(context), progress_(progress), finder_(context, directory, progress) {}

  // Sends the copy of `survey` until the survey has enough copies, no target is left, or
  // `is_cancelled` returns true. Then calls `finish`.
  void send_copy(std::shared_ptr<CopySurvey> survey, std::function<bool()> is_cancelled,
                 std::function<void()> finish);
  // Call for each chunk of a copy that this worker sends or receives.
  void record_chunk(const std::string& match_id, std::uint64_t offset);

 private:
  struct Job {
    std::shared_ptr<CopySurvey> survey;
    std::function<bool()> is_cancelled;
    std::function<void()> finish;
    std::set<std::string> tried_nodes{};
  };
  // One job's attempt with one target, which fetches the chunks.
  struct Transfer {
    std::shared_ptr<Job> job;
    WorkerEndpoint target;
    TimePoint last_chunk_time = TimePoint::min();
    std::uint64_t fetch_call_id = 0;
    bool has_answered = false;
    bool is_fetch_pending = false;
    bool has_lacked_copy = false;  // Another holder may be sending it.
    bool has_fetch_timed_out = false;
    bool is_finished = false;
  };
  using TransferPointer = std::shared_ptr<Transfer>;

  void start_queued_jobs();
  void continue_job(const std::shared_ptr<Job>& job);
  void finish_job(const Job& job);
  void poll_target(const TransferPointer& transfer);
  void schedule_poll(const TransferPointer& transfer);
  void handle_target_state(const TransferPointer& transfer, const Result<CopyState>& state);
  void confirm_incarnation(const TransferPointer& transfer);
  void continue_transfer(const TransferPointer& transfer);
  void request_fetch(const TransferPointer& transfer);
  void record_target_progress(const WorkerEndpoint& target);
  void finish_transfer(const TransferPointer& transfer, bool is_copied);

  WorkerContext& context_;
  EvacuationProgress& progress_;
  CopyTargetFinder finder_;
  std::deque<std::shared_ptr<Job>> queued_jobs_;
  std::size_t running_job_count_ = 0;
  std::vector<TransferPointer> transfers_;
  // Targets that have failed a transfer during the evacuation. Their first chunks are not
  // progress, or the retries with a broken disk would keep the senders running.
  std::set<WorkerId> failed_targets_;
};

}  // namespace tickwire
