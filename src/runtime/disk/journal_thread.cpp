#include "runtime/disk/journal_thread.h"

namespace tickwire {

void JournalQueue::append_record(ByteSpan record, bool is_urgent) {
  batches_.produce([&](Batch& batch) {
    ByteWriter(batch.records).write_sized_bytes(record);
    batch.has_urgent_record = batch.has_urgent_record || is_urgent;
  });
}

void JournalQueue::append_large_record(ByteSpan prefix, Bytes body) {
  batches_.produce([&](Batch& batch) {
    ByteWriter(batch.records).write_sized_bytes(prefix);
    batch.bodies[batch.records.size()] = std::move(body);
    batch.has_urgent_record = true;
  });
}

JournalThread::JournalThread(std::unique_ptr<JournalWriter> writer, JournalGuard& guard,
                             std::size_t worker_count, Observer observer)
    : writer_(std::move(writer)), guard_(guard), observer_(std::move(observer)) {
  for (std::size_t index = 0; index < worker_count; ++index) {
    queues_.emplace_back(wakeup_).is_healthy_ = writer_->is_healthy();
  }
  std::ignore = guard_.hold_segments(*writer_);  // The first commit reports an error.
  thread_ = std::thread([this] { run_loop(); });
}

JournalThread::~JournalThread() {
  is_stopping_ = true;
  wakeup_.notify();
  thread_.join();
}

void JournalThread::run_loop() {
  set_thread_name("journal");
  using Scope = JournalGuard::Scope;
  TimePoint next_check_time;
  for (bool is_last_commit = false; !is_last_commit;) {
    std::ignore = wakeup_.wait_until(read_monotonic_clock() + kBackgroundCommitInterval);
    is_last_commit = is_stopping_;
    for (JournalQueue& queue : queues_) {
      collect_records(queue);
    }
    // An idle node must also detect a full disk or a missing directory.
    const TimePoint now = read_monotonic_clock();
    const bool is_check_due = now >= next_check_time || is_last_commit;
    next_check_time = is_check_due ? now + kBackgroundCommitInterval : next_check_time;
    const bool has_work = writer_->get_buffered_bytes() > 0 || is_check_due;
    const Scope scope = is_check_due ? Scope::kAllSegments : Scope::kLastSegment;
    // Each attempt after a failure starts a segment, so urgent records must not hasten it.
    if (has_work && !commit_records(scope).is_ok() && !is_last_commit) {
      std::this_thread::sleep_for(kCommitRetryInterval);
      wakeup_.notify();
    }
  }
  // Only the header of a later segment lets a reader detect a truncation of the last records.
  if (writer_->is_healthy() && writer_->get_buffered_bytes() == 0 &&
      writer_->get_segments().back().size > kSegmentHeaderBytes) {
    writer_->close_segment();
    std::ignore = writer_->commit();  // Every record is already durable.
  }
}

void JournalThread::collect_records(JournalQueue& queue) {
  JournalQueue::Batch& batch = queue.batches_.swap_buffers();
  for (ByteReader reader(batch.records); !reader.is_complete(); ++queue.appended_count_) {
    const ByteSpan record = reader.read_sized_bytes();
    if (auto entry = batch.bodies.extract(batch.records.size() - reader.get_remaining().size())) {
      Bytes& body = entry.mapped();
      body.insert(body.begin(), record.begin(), record.end());
      writer_->append(body);
    } else {
      writer_->append(record);
    }
  }
  batch.records.clear();
  queue.awaits_notification_ |= std::exchange(batch.has_urgent_record, false);
}

Status JournalThread::commit_records(JournalGuard::Scope scope) {
  const TimePoint start_time = read_monotonic_clock();
  const bool has_records = writer_->get_buffered_bytes() > 0;
  for (JournalQueue& queue : queues_) {
    queue.commit_start_time_ = start_time;
  }
  Status status = guard_.restore_segments(*writer_, scope);
  status = status.is_ok()
               ? writer_->commit(/*reads_free_space=*/scope == JournalGuard::Scope::kAllSegments)
               : status;
  status = status.is_ok() ? guard_.hold_segments(*writer_) : status;
  const std::optional<Duration> latency =
      has_records ? std::optional(read_monotonic_clock() - start_time) : std::nullopt;
  const bool is_durable = status.is_ok() && !writer_->has_damaged_log();
  const Status& health = status.is_ok() ? writer_->get_health() : status;
  const bool is_healthy = health.is_ok();
  for (JournalQueue& queue : queues_) {
    queue.needs_trim_ = writer_->needs_trim();
    bool should_notify = queue.is_healthy_.exchange(is_healthy) != is_healthy;
    queue.commit_start_time_ = kNever;
    if (is_durable) {
      queue.durable_count_ = queue.appended_count_;
      should_notify |= std::exchange(queue.awaits_notification_, false);
    }
    if (status.is_ok()) {
      queue.withheld_count_ = queue.appended_count_ - queue.durable_count_;
    }
    if (should_notify) {
      queue.worker_wakeup_.notify();
    }
  }
  const std::deque<SegmentFile>& segments = writer_->get_segments();
  observer_({is_durable ? status : health, latency, health, writer_->get_disk_bytes(),
             guard_.get_restored_count(), segments.empty() ? SegmentFile() : segments.back()});
  return status;
}

}  // namespace tickwire
