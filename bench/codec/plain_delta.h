// The baseline of codec_bench: a field delta per client, without prediction or shared records.
#pragma once

#include "tickwire/world.h"

namespace tickwire {

// Appends the objects that differ between two views. Each has one bit per column, and an
// exponential-Golomb difference for each column that changed.
void encode_plain_delta(const World& baseline, const World& view, Bytes& output);

// Turns the objects of `view`, which holds the baseline, into those of the encoded view.
void decode_plain_delta(ByteSpan payload, World& view);

}  // namespace tickwire
