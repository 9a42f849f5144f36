#pragma once

#include "tickwire/random.h"
#include "tickwire/types.h"

namespace tickwire {

// Returns a uniform value in [low, high).
inline Duration draw_duration(Random& random, Duration low, Duration high) {
  return low + std::chrono::duration_cast<Duration>((high - low) * random.draw_real());
}

}  // namespace tickwire
