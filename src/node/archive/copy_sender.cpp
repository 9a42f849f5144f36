#include "node/archive/copy_sender.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxRunningJobCount = 4;
constexpr Duration kPollInterval = 100ms;
// A target that requests no chunk for this time is asked for its state.
constexpr Duration kMaxChunkInterval = 500ms;
// A target is silent while its archive thread verifies and syncs a large copy.
constexpr Duration kTargetTimeout = 5s;
// A target may have exited since its probe.
constexpr Duration kFirstPollTimeout = 1s;

}  // namespace

void CopySender::send_copy(std::shared_ptr<CopySurvey> survey, std::function<bool()> is_cancelled,
                           std::function<void()> finish) {
  queued_jobs_.push_back(
      std::make_shared<Job>(Job{std::move(survey), std::move(is_cancelled), std::move(finish)}));
  start_queued_jobs();
}

void CopySender::start_queued_jobs() {
  for (; running_job_count_ < kMaxRunningJobCount && !queued_jobs_.empty();
       queued_jobs_.pop_front()) {
    ++running_job_count_;
    context_.scheduler.run_after(0s, [this, job = queued_jobs_.front()] { continue_job(job); });
  }
}

void CopySender::continue_job(const std::shared_ptr<Job>& job) {
  if (job->survey->has_enough_copies() || job->is_cancelled()) {
    finish_job(*job);
    return;
  }
  finder_.find_target(
      [job](const WorkerEndpoint& worker) {
        return !job->survey->has_copy_on(worker.machine) && !job->tried_nodes.contains(worker.node);
      },
      [this, job](const std::optional<WorkerEndpoint>& target) {
        if (!target) {
          finish_job(*job);
          return;
        }
        job->tried_nodes.insert(target->node);
        transfers_.push_back(std::make_shared<Transfer>(Transfer{job, *target}));
        poll_target(transfers_.back());
      });
}

void CopySender::finish_job(const Job& job) {
  --running_job_count_;
  job.finish();
  start_queued_jobs();
}

void CopySender::record_chunk(const std::string& match_id, std::uint64_t offset) {
  bool is_progress = progress_.record_attempt(match_id, {}, offset);
  for (const TransferPointer& transfer : transfers_) {
    if (transfer->job->survey->get_match_id() == match_id) {
      transfer->last_chunk_time = context_.get_now();
      // Only the response to this call reports the end of the transfer.
      context_.rpc.extend_deadline(transfer->fetch_call_id, kCopyFetchTimeout);
      if (offset > 0 || !failed_targets_.contains(transfer->target.id)) {
        is_progress |= progress_.record_attempt(match_id, transfer->target.peer_address, offset);
      }
    }
  }
  if (is_progress) {
    context_.io.record_transfer_progress();
  }
}

void CopySender::poll_target(const TransferPointer& transfer) {
  if (transfer->is_finished) {
    return;
  }
  if (context_.get_now() < transfer->last_chunk_time + kMaxChunkInterval) {
    schedule_poll(transfer);
    return;
  }
  context_.rpc.call(transfer->target, DescribeCopyRequest{transfer->job->survey->get_match_id()},
                    {transfer->has_answered ? kTargetTimeout : kFirstPollTimeout},
                    std::bind_front(&CopySender::handle_target_state, this, transfer));
}

void CopySender::schedule_poll(const TransferPointer& transfer) {
  context_.scheduler.run_after(context_.draw_delay(kPollInterval),
                               [this, transfer] { poll_target(transfer); });
}

void CopySender::handle_target_state(const TransferPointer& transfer,
                                     const Result<CopyState>& state) {
  if (transfer->is_finished) {
    return;
  }
  transfer->has_answered = true;
  if (!state.is_ok() || !state->accepts_copies || transfer->job->is_cancelled()) {
    finish_transfer(transfer, /*is_copied=*/false);
  } else if (!transfer->is_fetch_pending &&
             (transfer->has_lacked_copy || transfer->has_fetch_timed_out) &&
             transfer->job->survey->is_covered_by(*state)) {
    // A pending fetch may start a transfer, whose chunks would be attributed to the next target.
    confirm_incarnation(transfer);
  } else {
    // An older file may have lost its place in the record. Only a transfer has it listed again.
    transfer->has_lacked_copy |= !transfer->job->survey->is_covered_by(*state);
    continue_transfer(transfer);
  }
}

// The target may have a copy of another match with the same id, which a transfer displaces. The
// poll does not name the incarnation, because a target of an earlier release would not answer.
void CopySender::confirm_incarnation(const TransferPointer& transfer) {
  transfer->job->survey->probe_holder(
      transfer->target, /*may_be_damaged=*/!transfer->has_lacked_copy,
      [this, transfer](const Result<CopyState>& state) {
        if (state.is_ok() && transfer->job->survey->is_covered_by(*state)) {
          finish_transfer(transfer, /*is_copied=*/true);
          return;
        }
        continue_transfer(transfer);
      });
}

void CopySender::continue_transfer(const TransferPointer& transfer) {
  if (!transfer->is_finished && !transfer->is_fetch_pending) {
    request_fetch(transfer);
  }
  schedule_poll(transfer);
}

// The next poll repeats a request that has timed out, or that a busy target has refused.
// The call is not idempotent: a retransmission that arrives after the transfer would start another.
void CopySender::request_fetch(const TransferPointer& transfer) {
  const CopySurvey& survey = *transfer->job->survey;
  transfer->is_fetch_pending = true;
  transfer->fetch_call_id = context_.rpc.call(
      transfer->target,
      FetchCopyRequest{survey.get_match_id(), {context_.options.endpoint, survey.get_position()}},
      {.timeout = kCopyFetchTimeout, .is_idempotent = false},
      [this, transfer, request_time = context_.get_now()](const Result<bool>& is_copied) {
        transfer->is_fetch_pending = false;
        if (!is_copied.is_ok()) {
          transfer->has_fetch_timed_out = true;
          return;
        }
        if (*is_copied || transfer->last_chunk_time >= request_time) {
          finish_transfer(transfer, *is_copied);
        } else if (progress_.is_started()) {
          record_target_progress(transfer->target);
        }
      });
}

// The wait for a busy target is progress only while the transfers that occupy it advance.
void CopySender::record_target_progress(const WorkerEndpoint& target) {
  context_.rpc.call(target, ListTransfersRequest{}, {kFirstPollTimeout},
                    [this, target](const Result<std::vector<TransferState>>& transfers) {
                      if (!transfers.is_ok()) {
                        return;
                      }
                      for (const TransferState& transfer : *transfers) {
                        if ((transfer.offset > 0 || !failed_targets_.contains(target.id)) &&
                            progress_.record_attempt(transfer.match_id, target.peer_address,
                                                     transfer.offset, transfer.source_id)) {
                          context_.io.record_transfer_progress();
                        }
                      }
                    });
}

void CopySender::finish_transfer(const TransferPointer& transfer, bool is_copied) {
  if (std::exchange(transfer->is_finished, true)) {
    return;
  }
  std::erase(transfers_, transfer);
  if (is_copied) {
    transfer->job->survey->add_confirmed_copy(transfer->target);
  } else if (!transfer->job->is_cancelled()) {
    finder_.remove_target(transfer->target.id);
    if (progress_.is_started()) {
      failed_targets_.insert(transfer->target.id);
    }
  }
  continue_job(transfer->job);
}

}  // namespace tickwire
