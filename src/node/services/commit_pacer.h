// When a worker asks for the fsync of its journal records.
#pragma once

#include <algorithm>

#include "common/time.h"

namespace tickwire {

// A commit costs 100 to 250 us of CPU time. Up to 250 a second start at once; beyond that they are
// spaced, so that each takes several matches' events (journal/journal-sync.md).
class CommitPacer {
 public:
  // A highly loaded worker sends events with the next tick, so they need only be saved by then.
  void set_highly_loaded(bool is_highly_loaded) {
    spacing_ = is_highly_loaded ? kHighLoadSpacing : kSpacing;
  }
  // An urgent record requests a commit. So does a backlog that would delay the next urgent one.
  void add_record(std::size_t byte_count, bool is_urgent) {
    backlog_bytes_ += byte_count;
    is_requested_ |= is_urgent || backlog_bytes_ >= kMaxBacklogBytes;
  }
  // Requests a commit of the records so far, kPeriodicSpacing after the last commit. A worker that
  // commits more often for urgent records therefore needs no further one.
  void request_periodic_commit() { is_periodic_requested_ = backlog_bytes_ > 0; }

  // Returns true if the requested commit is to start now.
  bool poll_commit(TimePoint now) {
    if (now < get_next_deadline()) {
      return false;
    }
    backlog_bytes_ = 0;
    is_requested_ = is_periodic_requested_ = false;
    commit_time_ = now;
    theoretical_arrival_time_ = std::max(theoretical_arrival_time_, now - kMaxCredit) + spacing_;
    return true;
  }
  [[nodiscard]] TimePoint get_next_deadline() const {
    if (is_requested_) {
      return theoretical_arrival_time_;
    }
    return is_periodic_requested_ ? commit_time_ + kPeriodicSpacing : kNever;
  }

 private:
  static constexpr Duration kSpacing = 4ms;
  static constexpr Duration kHighLoadSpacing = 12ms;
  static constexpr Duration kPeriodicSpacing = 50ms;
  static constexpr Duration kMaxCredit = 12ms;
  static constexpr std::size_t kMaxBacklogBytes = std::size_t{256} << 10;

  Duration spacing_ = kSpacing;
  TimePoint theoretical_arrival_time_;
  TimePoint commit_time_;
  std::size_t backlog_bytes_ = 0;  // Since the last commit that this worker started.
  bool is_requested_ = false;
  bool is_periodic_requested_ = false;
};

}  // namespace tickwire
