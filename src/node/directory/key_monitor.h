// Finds out whether this worker's cluster keys differ from those of most other nodes, and keeps it
// out of placement while they do. journal/key-mismatch.md has the alternatives.
#pragma once

#include <map>

#include "common/rate_limiter.h"
#include "node/control/worker_directory.h"
#include "node/control/worker_registration.h"

namespace tickwire {

// A check calls a few other nodes. One with other keys cannot answer, but returns a rejection,
// which tells it from a dead node. A rejection is not authenticated, so an answer overrides it.
class KeyMonitor {
 public:
  // The arguments must outlive the monitor.
  KeyMonitor(WorkerContext& context, WorkerRegistration& registration, WorkerDirectory& directory)
      : context_(context), registration_(registration), directory_(directory) {}

  // Starts a check, or queues one if the last has started too recently.
  void request_check();
  // `datagram` came from `source` and has failed authentication.
  void handle_forged_datagram(const Address& source, ByteSpan datagram);
  // True after the first check, unless the last found a mismatch.
  [[nodiscard]] bool are_keys_accepted() const { return are_keys_accepted_; }
  // Returns the number of nodes that had other keys in the last check, or nullopt before the first.
  [[nodiscard]] std::optional<std::size_t> get_rejection_count() const { return rejection_count_; }
  // True if `worker` has sent a datagram with other keys since `time`, and so was running.
  [[nodiscard]] bool has_other_keys(WorkerId worker, TimePoint time) const;

 private:
  enum class ProbeState : std::uint8_t { kSilent, kRejected, kAnswered };
  struct Probe {
    std::string node;
    ProbeState state = ProbeState::kSilent;
  };

  void start_check();
  void send_probes(const WorkerDirectory::Sample& sample);
  void handle_probe_outcome(WorkerId worker, StatusCode outcome);
  void finish_check();
  void report_mismatch(bool is_minority);
  [[nodiscard]] std::size_t count_probes(ProbeState state) const;

  WorkerContext& context_;
  WorkerRegistration& registration_;
  WorkerDirectory& directory_;
  RateLimiter<1000, 1000> rejection_limiter_;
  std::map<WorkerId, Probe> probes_;  // Of the running check.
  // The time of each worker's last datagram with other keys.
  std::map<WorkerId, TimePoint> mismatch_times_;
  std::optional<std::size_t> rejection_count_;
  std::size_t pending_probe_count_ = 0;
  TimePoint next_check_time_ = TimePoint::min();
  TimePoint next_report_time_ = TimePoint::min();
  bool is_check_pending_ = false;
  bool are_keys_accepted_ = false;
};

}  // namespace tickwire
