// The periods of wall time in which the store was in use without an interruption. They suggest
// whether a copy's match can have been in this store, and never justify a deletion.
#pragma once

#include "node/control/worker_registration.h"

namespace tickwire {

inline constexpr std::string_view kContinuityKey = "continuity";

struct ContinuityRecord {
  struct Period {
    WallTime start_time;
    WallTime end_time;
    TICKWIRE_FIELDS(start_time, end_time)
  };

  std::vector<Period> periods;  // The oldest first.
  // Of the game builds of releases before 0.4.0. Their nodes leave a tombstone when the record of
  // any other build expires.
  std::vector<std::uint64_t> build_hashes;

  // True if one period contains all of [start_time, end_time].
  [[nodiscard]] bool covers(WallTime start_time, WallTime end_time) const;

  TICKWIRE_FIELDS(periods, build_hashes)
};

// A missing or unreadable record is empty. The error is kUnavailable.
void read_continuity(WorkerContext& context, Callback<Result<ContinuityRecord>> callback);

// Returns the value of kContinuityKey for a store that gets its identity at `time`. That period has
// no end, so it covers no time. It precedes the periods of `existing`, even if those are older.
[[nodiscard]] std::string format_first_period(WallTime time, ContinuityRecord existing = {});

// Extends the newest period, or starts another after an outage or a restart of all nodes.
class ContinuityRecorder {
 public:
  ContinuityRecorder(WorkerContext& context, const WorkerRegistration& registration)
      : context_(context), registration_(registration) {}

  // Some worker of the fleet must call this every few seconds, once it is registered.
  void record_progress();

 private:
  void update_record(const StoreResponse& response, WallTime now);

  WorkerContext& context_;
  const WorkerRegistration& registration_;
  WallTime next_write_time_;
};

}  // namespace tickwire
