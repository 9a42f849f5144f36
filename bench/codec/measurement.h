// Runs the production codec and the plain baseline over a sequence of worlds.
#pragma once

#include <nlohmann/json.hpp>

#include "codec/world_source.h"

namespace tickwire {

inline constexpr Tick kBenchTickRate = 60;

struct MeasurementOptions {
  // These two are only for the measurement with cold caches.
  Tick snapshot_rate = kBenchTickRate;
  Tick takeover_interval = 0;  // In ticks; 0 for no takeovers.
  std::size_t client_count = 64;
  // The clients are dealt to these ages in turn.
  Tick min_age = 8;
  Tick max_age = 8;
  std::uint8_t depth = 0;  // See Redundancy.
  // This many ticks are encoded before any is decoded. With 1, both sides find their caches cold.
  std::size_t batch_tick_count = 60;
  bool prints_breakdown = false;  // To standard error. Counting bits slows decoding.

  [[nodiscard]] Tick get_age(std::size_t viewer) const {
    return min_age + viewer % (max_age - min_age + 1);
  }
};

// Returns an error if any decoded view differs from the projected one.
Result<nlohmann::ordered_json> measure_codec(WorldSource& source,
                                             const MeasurementOptions& options);

}  // namespace tickwire
