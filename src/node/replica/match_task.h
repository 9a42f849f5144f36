// The unit in which a worker schedules its replicas.
#pragma once

#include "node/capacity/cost_model.h"

namespace tickwire {

struct MatchTask {
  enum class Kind : std::uint8_t {
    kNone,
    kPoll,
    kEncode,
    kRelease,
    kSimulate,
    kTick,
    kFinishTick,
    kGameRequest,
    kTimeout
  };

  // An encode that is not kRequired is dropped if it has not run by its `priority_time`.
  enum class Urgency : std::uint8_t { kNormal, kAfterDrop, kRequired };

  Kind kind = Kind::kNone;
  TimePoint due_time = kNever;
  // Among the tasks that are due, the one with the earliest priority time runs first. An encode
  // instead yields to overdue tasks until then; see TaskSelector.
  TimePoint priority_time = kNever;
  Urgency urgency = Urgency::kRequired;

  [[nodiscard]] bool is_optional_encode() const {
    return kind == Kind::kEncode && urgency != Urgency::kRequired;
  }
  [[nodiscard]] bool is_expired(TimePoint now) const {
    return is_optional_encode() && priority_time <= now;
  }
};

// What a task did, for the load measurement.
struct TaskWork {
  Activity activity{};
  std::size_t unit_count = 0;
  Duration concurrent_time{};  // See GameInstance::get_concurrent_time.
  // The part of a primary's tick that is a cost of snapshots, because their rate changes it.
  Duration selection_time{};
};

}  // namespace tickwire
