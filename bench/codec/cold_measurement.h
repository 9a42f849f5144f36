// Times the encoder as a worker runs it: many matches in turn, with other work between them.
#pragma once

#include "codec/measurement.h"

namespace tickwire {

// Each match replays `source` from another tick. No payload is decoded; measure_codec does that.
Result<nlohmann::ordered_json> measure_cold_encoding(WorldSource& source,
                                                     const MeasurementOptions& options,
                                                     std::size_t match_count);

}  // namespace tickwire
