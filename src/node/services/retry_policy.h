// The delay before the next attempt of an operation that has failed.
#pragma once

#include <algorithm>

#include "common/entropy.h"
#include "common/time.h"

namespace tickwire {

// Exponential backoff that needs no state: the delay is a quarter of the time for which the
// operation has been failing. A recovery is thus noticed within a fraction of the outage.
struct RetryPolicy {
  Duration min_delay{};
  Duration max_delay{};

  [[nodiscard]] constexpr Duration get_mean_delay(Duration elapsed_time) const {
    return std::clamp(elapsed_time / 4, min_delay, max_delay);
  }

  // Returns 0.5 to 1.5 times the mean delay, so that callers that fail together drift apart.
  [[nodiscard]] Duration draw_delay(Duration elapsed_time, EntropySource& entropy) const {
    return from_seconds(to_seconds(get_mean_delay(elapsed_time)) *
                        Random(entropy.draw_id()).draw_real(0.5, 1.5));
  }
};

// For an operation that a backend or a player waits for.
inline constexpr RetryPolicy kInteractiveRetryPolicy{.min_delay = 25ms, .max_delay = 400ms};

}  // namespace tickwire
