// The thread that writes the journal records of all workers of a node, with one fsync per batch.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "journal/journal_writer.h"
#include "node/worker/worker.h"
#include "runtime/disk/journal_guard.h"
#include "runtime/system/mailbox.h"
#include "runtime/system/system.h"

namespace tickwire {

// One worker's end of the journal. Its functions do not block, lock or, in steady state, allocate.
class JournalQueue {
 public:
  explicit JournalQueue(const WakeupEvent& journal_wakeup) : journal_wakeup_(journal_wakeup) {}

  void append_record(ByteSpan record, bool is_urgent);
  // See WorkerIo::append_large_journal_record.
  void append_large_record(ByteSpan prefix, Bytes body);
  void start_commit() const { journal_wakeup_.notify(); }
  // The journal is also unhealthy if a commit has been running for kMaxCommitTime at `now`, of
  // which there is no notification.
  [[nodiscard]] JournalProgress get_progress(TimePoint now) const {
    return {durable_count_, is_healthy_ && now - kMaxCommitTime < commit_start_time_.load(),
            needs_trim_, withheld_count_};
  }
  // Notified when an urgent record is durable, and when the health changes. The worker may use it
  // for its other notifications too.
  [[nodiscard]] const WakeupEvent& get_worker_wakeup() const { return worker_wakeup_; }

 private:
  friend class JournalThread;
  struct Batch {
    Bytes records;
    std::map<std::size_t, Bytes> bodies;  // By the offset in `records` at which their prefix ends.
    bool has_urgent_record = false;
  };

  const WakeupEvent& journal_wakeup_;
  WakeupEvent worker_wakeup_;
  DoubleBuffer<Batch> batches_;
  std::atomic<std::uint64_t> durable_count_ = 0;
  std::atomic<std::uint64_t> withheld_count_ = 0;
  std::atomic<bool> is_healthy_ = true;
  std::atomic<bool> needs_trim_ = false;
  std::atomic<TimePoint> commit_start_time_ = kNever;  // kNever between commits.
  // The journal thread's.
  std::uint64_t appended_count_ = 0;
  bool awaits_notification_ = false;
};

struct JournalCommit {
  Status status;
  std::optional<Duration> latency;  // Absent if there were no records.
  Status health;
  std::uint64_t disk_bytes = 0;
  std::uint64_t restored_segment_count = 0;  // Since the start.
  SegmentFile durable_end;                   // The last segment and its synced size, or zeros.
};

class JournalThread {
 public:
  // Runs on the journal thread after each commit, also of an idle node.
  using Observer = std::function<void(const JournalCommit&)>;

  // `guard` is for the directory of `writer`, and must outlive this object.
  JournalThread(std::unique_ptr<JournalWriter> writer, JournalGuard& guard,
                std::size_t worker_count, Observer observer);
  // Tries once to commit what is queued, and then starts an empty final segment.
  ~JournalThread();

  JournalQueue& get_queue(std::size_t worker_index) { return queues_.at(worker_index); }

 private:
  void run_loop();
  void collect_records(JournalQueue& queue);
  Status commit_records(JournalGuard::Scope scope);

  std::unique_ptr<JournalWriter> writer_;
  JournalGuard& guard_;
  Observer observer_;
  WakeupEvent wakeup_;
  std::deque<JournalQueue> queues_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace tickwire
