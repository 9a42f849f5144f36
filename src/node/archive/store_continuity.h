// The periods of wall time from which the store has lost no write. A restore from a backup leaves
// a gap between two periods. journal/archive.md has the alternatives.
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
  // Of the game builds that have written the record. The nodes of other builds may be of a release
  // whose archive files have no creation time.
  std::vector<std::uint64_t> build_hashes;

  // True if one period contains all of [start_time, end_time].
  [[nodiscard]] bool covers(WallTime start_time, WallTime end_time) const;
  [[nodiscard]] bool has_build(std::string_view build) const;

  TICKWIRE_FIELDS(periods, build_hashes)
};

// A missing or unreadable record is empty. The error is kUnavailable.
void read_continuity(WorkerContext& context, Callback<Result<ContinuityRecord>> callback);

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
