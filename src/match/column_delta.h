// The part of a world delta that has the values of the columns. Each column has two sparse lists:
// the differences from the declared motion, and the values of the spawned objects.
#pragma once

#include "common/bit_stream.h"
#include "snapshot/format/codec_plan.h"
#include "world/bit_set.h"

namespace tickwire {

// `replaced` has the indices whose generation or existence differs between the two worlds.
void write_column_deltas(const CodecPlan& plan, const World& previous, const World& world,
                         ConstMaskSpan replaced, BitCursor& cursor);

// `world` must already have the new alive mask. Fails `reader` if a slot is out of range.
void apply_column_deltas(const CodecPlan& plan, ConstMaskSpan replaced, BitReader& reader,
                         World& world);

}  // namespace tickwire
