#include "node/replica/log_trimmer.h"

namespace tickwire {
namespace {

// These two bound the cost of trimming if the disk stays low on space afterwards.
constexpr Duration kMinLogAge = 10s;
constexpr double kMaxMeanCopiedBytesPerSecond = 2e6;
// The minimum interval between a worker's checkpoints, each of which takes about a millisecond.
constexpr Duration kCheckpointSpacing = 20ms;
constexpr std::size_t kBatchBytes = 65536;
constexpr Duration kBatchInterval = 4ms;
// Bounds the events in a checkpoint. It is several times StandbyBatch::kMaxDelay.
constexpr Duration kMaxCheckpointWait = 500ms;

}  // namespace

LogTrimmer::LogTrimmer(WorkerContext& context, MatchRunner& runner)
    : context_(context), runner_(runner), next_step_time_(context.get_now() + kMinLogAge) {}

void LogTrimmer::poll(Tick saved_tick) {
  const TimePoint now = context_.get_now();
  if (now < next_step_time_ || !runner_.get_events().has_history()) {
    return;
  }
  if (!attempt_ && context_.journal_progress.needs_trim) {
    attempt_ = std::make_shared<Attempt>();
  }
  const JournalProgress& progress = context_.journal_progress;
  if (!attempt_ || attempt_->is_reading ||
      attempt_->record_number > progress.durable_record_count + progress.withheld_record_count) {
    return;
  }
  // A standby reaches the journal's last tick only with a batch of frames that also moves the tail.
  // So the checkpoint may start at an earlier tail, if its events are still in memory.
  const EventSequence end = runner_.get_events().find_tail_start(saved_tick);
  attempt_->checkpoint_deadline = std::min(attempt_->checkpoint_deadline, now + kMaxCheckpointWait);
  const bool may_keep_history =
      attempt_->has_reached_tail && now < attempt_->checkpoint_deadline &&
      attempt_->history_end >= runner_.get_match().get_event_log().get_first_sequence();
  if (attempt_->history_end < end && !may_keep_history) {
    copy_history(end);
  } else if (runner_.get_tick() == runner_.get_journal().get_last_tick() &&
             now >= context_.next_trim_time && runner_.get_game().request_saved_state()) {
    append_checkpoint();
  }
}

void LogTrimmer::copy_history(EventSequence end) {
  attempt_->is_reading = true;
  next_step_time_ = context_.get_now() + kBatchInterval;
  runner_.get_events().read_events(
      attempt_->history_end, end, kBatchBytes,
      [this, end, attempt = std::weak_ptr(attempt_)](const Result<EventLog>& batch) {
        if (attempt.expired()) {
          return;
        }
        if (!batch.is_ok()) {
          attempt_.reset();
          next_step_time_ = context_.get_now() + kMinLogAge;
          return;
        }
        *attempt_ = {
            .history_end = batch->get_next_sequence(),
            .has_reached_tail = batch->get_next_sequence() == end,
            .record_number = runner_.get_journal().append_copied_history(
                batch->get_first_sequence(), batch->get_next_sequence(), batch->save_all())};
      });
}

// The checkpoint's record must precede the next frame's, so it is compressed on this thread.
void LogTrimmer::append_checkpoint() {
  const Result<CheckpointContent> content =
      runner_.get_match().capture_checkpoint(attempt_->history_end);
  if (content.is_ok()) {
    runner_.get_journal().append_checkpoint(encode_checkpoint(*content));
    context_.io.record_work(WorkKind::kCheckpoint, 1);
  }
  attempt_.reset();
  const auto event_bytes =
      static_cast<double>(runner_.get_match().get_event_log().get_total_bytes());
  next_step_time_ =
      context_.get_now() + kMinLogAge + from_seconds(event_bytes / kMaxMeanCopiedBytesPerSecond);
  context_.next_trim_time = context_.get_now() + kCheckpointSpacing;
}

}  // namespace tickwire
