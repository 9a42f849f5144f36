// The timers by which replicas suspect each other. They affect liveness only, never safety.
#pragma once

#include <algorithm>

#include "common/time.h"

namespace tickwire::replication {

// A primary has stalled once its replication has lost this many failure timeouts against real time.
inline constexpr int kStallTimeoutFactor = 3;

// After this time without an answer, a replica counts as gone for good.
inline constexpr Duration kUnreachableTimeout = 10s;
// A replica lags if its simulation, or the fsync of an event, is behind by this time.
inline constexpr Duration kMaxLag = 1s;

// Detects that this replica did not run on time. A peer's silence during such a pause is ignored.
class PauseDetector {
 public:
  explicit PauseDetector(Duration failure_timeout) : failure_timeout_(failure_timeout) {}

  // Call whenever the replica runs, with the deadline that it last asked for.
  void observe(TimePoint deadline, TimePoint now);

  // No new suspicion may start before this time.
  [[nodiscard]] TimePoint get_grace_end() const { return grace_end_; }

 private:
  Duration failure_timeout_;
  TimePoint run_time_ = TimePoint::min();
  TimePoint grace_end_ = TimePoint::min();
  int consecutive_grace_count_ = 0;
};

// A standby's view of its primary. journal/failure-detection.md compares the detectors.
class PrimaryMonitor {
 public:
  PrimaryMonitor(Duration failure_timeout, TimePoint now);

  // `is_idle`: the replicated tick is not expected to advance.
  void record_message(bool is_idle, TimePoint now);
  // The replicated tick has advanced by the ticks of `advance`, and those of `backlog` still wait.
  // A primary whose link passes only some frames therefore stalls, but not one that ticks late or
  // works off a backlog.
  void record_progress(Duration advance, Duration backlog, TimePoint now);
  // A part of a large frame has arrived, whose transfer may take `duration`.
  void record_transfer(Duration duration, TimePoint now) {
    progress_time_ = std::min(progress_time_ + duration, now);
  }
  // Call at `get_check_time` while a needless takeover would be cheap. Without these calls, the
  // whole failure timeout applies.
  void check_silence(TimePoint now);
  void set_extra_timeout(Duration timeout) { extra_timeout_ = timeout; }
  void set_terminated() { is_terminated_ = true; }

  [[nodiscard]] bool is_terminated() const { return is_terminated_; }
  [[nodiscard]] TimePoint get_message_time() const { return message_time_; }
  // The silence after which the primary is suspected. It grows with the lateness of the recent
  // messages, up to the failure timeout. It starts there, so that takeovers do not cause each
  // other.
  [[nodiscard]] Duration get_adaptive_timeout() const;
  [[nodiscard]] TimePoint get_check_time() const;
  // The time from which the primary is silent or stalled.
  [[nodiscard]] TimePoint get_suspicion_time() const;

 private:
  Duration failure_timeout_;
  TimePoint message_time_;
  TimePoint progress_time_;
  Duration mean_lateness_;
  Duration extra_timeout_{};
  TimePoint adaptive_suspicion_time_ = kNever;  // Set by `check_silence`.
  bool is_terminated_ = false;
};

// Tracks for how long frames with events have waited for a watermark. With several such frames it
// may underestimate, but it grows without bound while the watermark is stuck.
class EventBacklog {
 public:
  void update(Tick last_event_tick, Tick watermark, TimePoint now);

  // True once a planned move, which may be what saves the events, must not wait any longer.
  [[nodiscard]] bool is_delayed(TimePoint now) const { return get_age(now) >= kMaxUsualAge; }
  [[nodiscard]] bool is_overdue(TimePoint now) const { return get_age(now) >= kMaxLag; }

 private:
  static constexpr Duration kMaxUsualAge = 100ms;

  [[nodiscard]] Duration get_age(TimePoint now) const {
    return awaited_tick_ != 0 ? now - start_time_ : Duration();
  }

  Tick awaited_tick_ = 0;
  TimePoint start_time_;
};

// A disk whose fsyncs take just over kMaxLag is overdue only at the end of each. From the second
// such fsync it counts as slow in between too, or its replacement would be cancelled every time.
class SlowDiskDetector {
 public:
  // Returns whether the disk counts as slow.
  bool update(bool is_overdue, TimePoint now);

 private:
  TimePoint overdue_time_ = TimePoint::min();  // The last call with `is_overdue`.
  bool was_overdue_ = false;
  bool is_recurring_ = false;
};

}  // namespace tickwire::replication
