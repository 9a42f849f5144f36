#pragma once

#include <algorithm>
#include <cstdint>

#include "common/serialization.h"

namespace tickwire {

// How well a worker would serve as primary. Takeovers and handovers prefer the lower rank.
struct StandbyRank {
  bool is_slow = false;             // Its machine has recently been slower than its peers.
  std::uint16_t load_permille = 0;  // At the full snapshot rate.

  static StandbyRank of_load(double load, bool is_slow = false) {
    return {is_slow, static_cast<std::uint16_t>(std::clamp(1000 * load, 0.0, 65535.0))};
  }
  [[nodiscard]] double get_load() const { return load_permille / 1000.0; }
  bool operator==(const StandbyRank&) const = default;

  TICKWIRE_FIELDS(is_slow, load_permille)
};

}  // namespace tickwire
