// A node's journal thread on virtual time: group commits that take time, and can be cut short.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "journal/archive_store.h"
#include "journal/journal_writer.h"
#include "node/worker/worker.h"
#include "scenario/runner/scenario_host.h"
#include "scenario/simulation/event_queue.h"
#include "test_support/memory_file_system.h"

namespace tickwire {

// Lives as long as one run of the node's process.
class SimulatedJournal {
 public:
  using ProgressCallback = std::function<void(std::size_t worker_index, const JournalProgress&)>;

  // The references must outlive the journal.
  SimulatedJournal(EventQueue& queue, MemoryFileSystem& disk, const NodeConditions& conditions,
                   std::size_t worker_count, std::uint64_t seed, ProgressCallback callback,
                   const JournalOptions& options = {});

  [[nodiscard]] auto get_voter_entries() const { return writer_->get_voter_entries(); }
  // `observer` is called with each record once it is fsynced, except by `flush` and `interrupt`.
  void set_sync_observer(std::function<void(ByteSpan)> observer) {
    sync_observer_ = std::move(observer);
  }
  void append_record(std::size_t worker_index, ByteSpan record, TimePoint time);
  void request_commit(TimePoint time);
  // Stands in for the archive thread. Each task takes as long as a sync.
  void submit_archive_task(ArchiveTask task, TimePoint time);
  // Call after a change of the conditions.
  void resume();

  // One of these ends the journal's use. `flush` commits every record at once, as a clean exit
  // does. `interrupt` leaves nothing, half or all of a commit in progress.
  void flush();
  void interrupt();

 private:
  void schedule_commit(TimePoint time);
  void run();
  void run_archive_tasks();
  void start_commit();
  void finish_commit();
  void report_hang();
  Status write_to_disk();

  EventQueue& queue_;
  MemoryFileSystem& disk_;
  const NodeConditions& conditions_;
  Random random_;
  ProgressCallback callback_;
  std::unique_ptr<JournalWriter> writer_;
  Timer timer_;
  Timer archive_timer_;
  std::deque<std::pair<TimePoint, ArchiveTask>> archive_tasks_;  // With their completion times.

  std::function<void(ByteSpan)> sync_observer_;
  std::vector<Bytes> queued_records_;
  std::vector<Bytes> unsynced_records_;  // The writer has them.
  // By worker: the records that it has appended, and those that the writer has.
  std::vector<std::uint64_t> appended_counts_;
  std::vector<std::uint64_t> submitted_counts_;
  std::vector<JournalProgress> progress_;
  std::optional<ArchiveStore> archive_store_;
  TimePoint commit_start_time_ = kNever;
  TimePoint commit_end_time_ = kNever;  // kNever unless a commit is in progress.
  TimePoint hang_time_ = kNever;        // When that commit counts as hung, unless it does already.
};

}  // namespace tickwire
