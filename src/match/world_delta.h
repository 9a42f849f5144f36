// The change of a World over one tick, as a state frame stores it. It covers every field, the
// generations of free slots and the viewers. docs/frames.md describes the format, which
// kFrameFormatVersion versions.
#pragma once

#include "snapshot/format/codec_plan.h"

namespace tickwire {

// Appends the delta to `output`. Both worlds must be canonical, and have the layout of `plan`.
void write_world_delta(const CodecPlan& plan, const World& previous, const World& world,
                       Bytes& output);

// Turns `world`, which must be the `previous` of `delta`, into the next one. Changes no tick, and
// leaves the world to be canonicalized. Returns false if `delta` is malformed.
[[nodiscard]] bool apply_world_delta(const CodecPlan& plan, ByteSpan delta, World& world);

}  // namespace tickwire
