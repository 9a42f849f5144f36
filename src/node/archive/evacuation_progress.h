// Decides how long a stopping worker continues to hand its copies over.
#pragma once

#include <fmt/format.h>

#include <map>
#include <string>
#include <tuple>

#include "common/endpoints.h"
#include "node/services/scheduler.h"

namespace tickwire {

inline std::string describe_remaining_copies(std::size_t copy_count) {
  return fmt::format(
      "the node stops with {} unacknowledged results that may not be on two other machines; keep "
      "its data directory",
      copy_count);
}

class EvacuationProgress {
 public:
  static constexpr Duration kTimeout = 10s;
  // Bounds the time for which a transfer that always fails keeps the worker running.
  static constexpr int kMaxRestartCount = 2;

  explicit EvacuationProgress(const Scheduler& scheduler) : scheduler_(scheduler) {}

  void start() {
    is_started_ = true;
    record_progress();
  }
  [[nodiscard]] bool is_started() const { return is_started_; }
  // True if there has been no progress for kTimeout.
  [[nodiscard]] bool has_timed_out() const { return scheduler_.get_now() >= deadline_; }

  void record_progress() { deadline_ = scheduler_.get_now() + kTimeout; }
  // For work that is repeated after a failure: it is progress only if `offset` exceeds all earlier
  // ones for `match_id` and `worker`. Either of the two may be empty. Returns true if it is.
  // `worker` is a peer address, because a worker that keeps restarting gets a new id each time.
  // `source` is the sender of a transfer that `worker` has reported, or 0.
  // The first kMaxRestartCount restarts of a transfer discard its earlier offsets.
  bool record_attempt(const std::string& match_id, const Address& worker, std::uint64_t offset = 0,
                      WorkerId source = 0) {
    if (!is_started_) {
      return false;
    }
    const auto [entry, is_first] = attempts_.try_emplace({match_id, worker, source});
    AttemptState& attempt = entry->second;
    // A smaller decrease can result from reordered datagrams.
    if (offset < attempt.max_offset / 2 && attempt.restart_count < kMaxRestartCount) {
      ++attempt.restart_count;
      attempt.max_offset = offset;
    }
    if (!is_first && offset <= attempt.max_offset) {
      return false;
    }
    attempt.max_offset = offset;
    record_progress();
    return true;
  }

 private:
  struct AttemptState {
    std::uint64_t max_offset = 0;
    int restart_count = 0;
  };

  const Scheduler& scheduler_;
  bool is_started_ = false;
  TimePoint deadline_ = kNever;
  std::map<std::tuple<std::string, Address, WorkerId>, AttemptState> attempts_;
};

}  // namespace tickwire
