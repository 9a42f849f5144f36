#include "scenario/simulation/simulated_journal.h"

#include <algorithm>

#include "scenario/simulation/random_duration.h"

namespace tickwire {
namespace {

constexpr Duration kMinSyncTime = 250us;
constexpr Duration kMaxSyncTime = 600us;

}  // namespace

SimulatedJournal::SimulatedJournal(EventQueue& queue, MemoryFileSystem& disk,
                                   const NodeConditions& conditions, std::size_t worker_count,
                                   std::uint64_t seed, ProgressCallback callback,
                                   const JournalOptions& options)
    : queue_(queue),
      disk_(disk),
      conditions_(conditions),
      random_(seed),
      callback_(std::move(callback)),
      timer_(queue, [this] { run(); }),
      archive_timer_(queue, [this] { run_archive_tasks(); }),
      appended_counts_(worker_count),
      submitted_counts_(worker_count),
      progress_(worker_count) {
  SeededEntropy entropy(random_.draw_bits());
  disk_.set_time(queue_.get_time());
  disk_.set_full(conditions_.is_disk_full);
  writer_ = *JournalWriter::open(disk_, options, entropy);
  if (!writer_->is_healthy()) {
    commit_start_time_ = queue_.get_time();
    timer_.schedule(commit_start_time_);
  }
}

void SimulatedJournal::append_record(std::size_t worker_index, ByteSpan record, TimePoint time) {
  queued_records_.emplace_back(record.begin(), record.end());
  ++appended_counts_[worker_index];
  schedule_commit(time + kBackgroundCommitInterval);
}

void SimulatedJournal::request_commit(TimePoint time) {
  if (!queued_records_.empty() && writer_->is_healthy()) {
    schedule_commit(time);
  }
}

void SimulatedJournal::schedule_commit(TimePoint time) {
  commit_start_time_ = std::min(commit_start_time_, time);
  if (commit_end_time_ == kNever) {
    timer_.schedule(commit_start_time_);
  }
}

void SimulatedJournal::submit_archive_task(ArchiveTask task, TimePoint time) {
  const TimePoint start_time =
      archive_tasks_.empty() ? time : std::max(time, archive_tasks_.back().first);
  archive_tasks_.emplace_back(
      start_time + conditions_.fsync_delay + draw_duration(random_, kMinSyncTime, kMaxSyncTime),
      std::move(task));
  archive_timer_.schedule(archive_tasks_.front().first);
}

void SimulatedJournal::resume() {
  timer_.schedule(queue_.get_time());
  archive_timer_.schedule(queue_.get_time());
}

void SimulatedJournal::run_archive_tasks() {
  if (conditions_.is_paused) {
    return;
  }
  disk_.set_time(queue_.get_time());
  disk_.set_full(conditions_.is_disk_full);
  if (!archive_store_) {
    archive_store_.emplace(disk_, writer_->get_recovery_range());
  }
  for (; !archive_tasks_.empty() && archive_tasks_.front().first <= queue_.get_time();
       archive_tasks_.pop_front()) {
    archive_tasks_.front().second(*archive_store_);
  }
  archive_timer_.schedule(archive_tasks_.empty() ? kNever : archive_tasks_.front().first);
}

void SimulatedJournal::flush() {
  start_commit();
  std::ignore = write_to_disk();  // A full disk loses the records, as it would in production.
}

void SimulatedJournal::interrupt() {
  const int outcome = random_.draw_int(0, 2);
  if (commit_end_time_ != kNever && outcome > 0) {
    // A full disk takes half of a write and does not sync it, which leaves a torn tail.
    disk_.set_time(queue_.get_time());
    disk_.set_full(conditions_.is_disk_full || outcome == 1);
    std::ignore = writer_->commit();
  }
}

void SimulatedJournal::run() {
  if (conditions_.is_paused) {
    return;
  }
  const TimePoint now = queue_.get_time();
  if (commit_end_time_ <= now) {
    finish_commit();
  }
  if (commit_end_time_ == kNever && commit_start_time_ <= now) {
    start_commit();
  }
  if (hang_time_ <= now) {
    report_hang();
  }
  timer_.schedule(commit_end_time_ == kNever ? commit_start_time_
                                             : std::min(commit_end_time_, hang_time_));
}

void SimulatedJournal::report_hang() {
  hang_time_ = kNever;
  for (std::size_t index = 0; index < progress_.size(); ++index) {
    if (std::exchange(progress_[index].is_healthy, false)) {
      callback_(index, progress_[index]);
    }
  }
}

void SimulatedJournal::start_commit() {
  for (Bytes& record : queued_records_) {
    writer_->append(record);
    unsynced_records_.push_back(std::move(record));
  }
  queued_records_.clear();
  submitted_counts_ = appended_counts_;
  commit_start_time_ = kNever;
  hang_time_ = queue_.get_time() + kMaxCommitTime;
  commit_end_time_ = queue_.get_time() + conditions_.fsync_delay +
                     draw_duration(random_, kMinSyncTime, kMaxSyncTime);
}

void SimulatedJournal::finish_commit() {
  hang_time_ = kNever;
  commit_end_time_ = kNever;
  const bool is_durable = write_to_disk().is_ok();
  if (is_durable) {
    if (sync_observer_) {
      std::ranges::for_each(unsynced_records_, sync_observer_);
    }
    unsynced_records_.clear();
  }
  const bool is_healthy = writer_->is_healthy();
  if (!is_healthy) {
    commit_start_time_ = queue_.get_time() + kCommitRetryInterval;
  }
  for (std::size_t index = 0; index < progress_.size(); ++index) {
    JournalProgress& progress = progress_[index];
    const std::uint64_t count =
        is_durable ? submitted_counts_[index] : progress.durable_record_count;
    if (const JournalProgress next{count, is_healthy, writer_->needs_trim()};
        std::exchange(progress, next) != next) {
      callback_(index, progress);
    }
  }
}

Status SimulatedJournal::write_to_disk() {
  disk_.set_time(queue_.get_time());
  disk_.set_full(conditions_.is_disk_full);
  return writer_->commit();
}

}  // namespace tickwire
