// The periods of wall time from which the store has lost no write. They tell a record that was
// deleted after its acknowledgement from one that a restore of the store has lost.
// journal/archive.md has the alternatives.
#pragma once

#include "node/worker_context.h"

namespace tickwire {

inline constexpr std::string_view kContinuityKey = "continuity";

// Whether the store has received and kept a write that was made at some time.
enum class Continuity : std::uint8_t {
  kContinuous,
  kUncertain,    // The time is just outside a period.
  kInterrupted,  // The store did not exist yet, or its writes of that time were rolled back.
};

// The error is kUnavailable.
void read_continuity(WorkerContext& context, WallTime time, Callback<Result<Continuity>> callback);

// Extends the newest period, or starts another after an outage or a restore of the store.
class ContinuityRecorder {
 public:
  explicit ContinuityRecorder(WorkerContext& context) : context_(context) {}

  // Some worker of the fleet must call this every few seconds.
  void record_progress();

 private:
  WorkerContext& context_;
  WallTime next_write_time_;
};

}  // namespace tickwire
