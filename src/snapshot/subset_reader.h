// Reads a subset of a set that both sides know.
#pragma once

#include "common/bit_stream.h"
#include "world/bit_set.h"

namespace tickwire {

// Returns members of `set`, in ascending order, in `storage`, which can hold all of them. If the
// input is malformed, it fails `reader` and returns none.
std::span<const std::uint32_t> read_subset(BitReader& reader, ConstMaskSpan set,
                                           std::span<std::uint32_t> storage);

}  // namespace tickwire
