// Reads a subset of a set that both sides know.
#pragma once

#include "common/bit_stream.h"
#include "snapshot/kernels/scratch_memory.h"

namespace tickwire {

struct Subset {
  MaskBuffer mask;  // As long as the set; unspecified if the subset is empty.
  IndexBuffer indices;
};

// Stores members of `set` in `subset`. Returns them in ascending order, each plus `first_index`. If
// the input is malformed, it fails `reader` and returns none.
std::span<std::uint16_t> read_subset(BitReader& reader, ConstMaskSpan set, std::size_t first_index,
                                     Subset& subset);

}  // namespace tickwire
