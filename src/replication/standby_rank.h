#pragma once

#include <algorithm>
#include <cstdint>

#include "common/endpoints.h"
#include "common/serialization.h"

namespace tickwire {

// How well a worker would serve as primary. Takeovers and handovers prefer the lower rank.
struct StandbyRank {
  bool is_slow = false;             // Its machine has recently been slower than its peers.
  std::uint16_t load_permille = 0;  // At the full snapshot rate.
  bool is_behind = false;           // It lacks the CPU time to keep the schedule of its ticks.

  static StandbyRank of_load(double load, bool is_slow = false, bool is_behind = false) {
    return {is_slow, static_cast<std::uint16_t>(std::clamp(1000 * load, 0.0, 65535.0)), is_behind};
  }
  [[nodiscard]] double get_load() const { return load_permille / 1000.0; }
  [[nodiscard]] bool is_degraded() const { return is_slow || is_behind; }
  bool operator==(const StandbyRank&) const = default;

  TICKWIRE_FIELDS(is_slow, load_permille, is_behind)
};

// The standby that should take over if the primary fails.
struct SuccessorAssignment {
  ReplicaId standby_id = 0;
  // From this load, the standby's worker has more work than the assignment expects.
  std::uint16_t load_permille = 0;

  [[nodiscard]] std::uint16_t get_load_permille(ReplicaId id) const {
    return id == standby_id ? load_permille : 0;
  }
};

}  // namespace tickwire
