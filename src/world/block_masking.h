// The passes over all blocks of 64 slots that each tick of each replica makes.
#pragma once

#include "world/bit_set.h"

namespace tickwire {

// Zeroes the slots that `alive` lacks. `columns` are those of one type, and `alive` its blocks.
void clear_free_slots(ConstMaskSpan alive, std::span<std::int32_t> columns);

// True if an index of `alive` has generation 0. `generations` has 64 entries per word of `alive`.
[[nodiscard]] bool has_null_generation(ConstMaskSpan alive,
                                       std::span<const std::uint16_t> generations);

}  // namespace tickwire
