// A falling object usually changes its course when it reaches the floor. A chunk therefore expects
// an update of each object whose predicted position is at or beyond the floor of its type, and
// lists the exceptions.
#pragma once

#include "snapshot/format/record_format.h"
#include "world/bit_set.h"

namespace tickwire {

// A height, which is a position along TypePlan::falling_motion that decreases as an object falls.
using Floor = std::optional<std::int32_t>;

// Returns the bits that turn a position into a height, and back, with XOR.
inline Word get_height_mask(const Motion& motion) {
  return static_cast<std::int32_t>(motion.acceleration) < 0 ? 0 : ~Word{0};
}

// True if `type` has a falling motion, and a client can predict it after each chunk.
[[nodiscard]] bool can_have_floor(const TypePlan& type, const RecordFormats& formats);

// Overwrites `landed` with the indices whose predicted position is at or beyond their floor.
// `floors` is by type. The predictions are the words of `world`, minus `residuals` unless that is
// null.
void select_landed_objects(const CodecPlan& plan, const RecordFormats& formats,
                           std::span<const Floor> floors, const World& world,
                           const std::int32_t* residuals, MaskSpan landed);

}  // namespace tickwire
