// Reads a subset of a set that both sides know.
#pragma once

#include "common/bit_stream.h"
#include "world/bit_set.h"

namespace tickwire {

// Overwrites `subset`, which has the length of `set`, with members of `set` only. Fails `reader` if
// the input is malformed.
void read_subset(BitReader& reader, ConstMaskSpan set, MaskSpan subset);

}  // namespace tickwire
