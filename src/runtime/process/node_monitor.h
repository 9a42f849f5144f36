// Turns what the threads of a node observe into its log, its metrics and its report file.
#pragma once

#include "runtime/process/match_slots.h"
#include "runtime/process/node_metrics.h"
#include "runtime/system/logger.h"

namespace tickwire {

// Each `handle_` function is called by one thread, unless it is marked as thread-safe.
class NodeMonitor {
 public:
  NodeMonitor(const NodeConfig& config, const GameDefinition& game);

  Status open_report_file(const std::string& path);

  // `reports` comes from ServiceThread::take_reports. The control plane's index is the worker
  // count. Returns the reports' events.
  std::vector<NodeEvent> handle_worker_reports(std::size_t worker_index, ByteSpan reports);
  // These three log only the changes between success and failure.
  void handle_journal_commit(const JournalCommit& commit);
  void handle_replay_uploads(const ReplayUploadReport& report);
  void handle_store_request(const Status& status, Duration latency);  // Thread-safe.

  // Thread-safe. An error while the journal is unhealthy, or has finished no commit for 5 s.
  Status check_journal_health(TimePoint now) const;

  // Thread-safe. The outcome of the last request to the store.
  [[nodiscard]] Status get_store_status() const;

  // Thread-safe.
  [[nodiscard]] std::vector<WorkerReport> get_latest_reports() const;
  // Thread-safe.
  [[nodiscard]] MatchSlots count_match_slots() const;
  // Thread-safe. True if the worker has not reported for 1 s.
  [[nodiscard]] bool is_worker_silent(std::size_t worker_index, TimePoint now) const;
  // Fails if a worker has not reported for 5 s, as when the game is in an endless loop.
  Status check_worker_liveness(TimePoint now) const;
  // Returns true, and logs it once, when that check has failed in every call for 2 s. One failure
  // is not enough, because it also follows a pause of the whole process.
  bool detect_stall(TimePoint now);
  [[nodiscard]] const Status& get_stall_error() const { return stall_error_; }
  NodeMetrics& get_metrics() { return metrics_; }
  [[nodiscard]] const Logger& get_logger() const { return logger_; }

 private:
  void log_event(std::optional<std::size_t> worker_index, const NodeEvent& event) const;

  Logger logger_;
  NodeMetrics metrics_;
  FileDescriptor report_file_;
  std::uint64_t restored_segment_count_ = 0;
  bool has_replay_upload_failed_ = false;
  TimePoint stall_deadline_ = kNever;
  Status stall_error_;
  mutable std::mutex mutex_;
  std::vector<WorkerReport> latest_reports_;
  MatchSlotMeter slot_meter_;
  Status store_status_;
  Status journal_health_;
  TimePoint journal_commit_time_ = read_monotonic_clock();
};

}  // namespace tickwire
