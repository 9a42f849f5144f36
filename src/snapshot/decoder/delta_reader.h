// Applies the sections of an untrusted payload that are deltas against its baseline.
#pragma once

#include "snapshot/decoder/chunk_reader.h"

namespace tickwire {

// Sets the viewer's entry, and the direct and private columns, of a view that the chunks have
// brought to its tick. `baseline` is null if there is none, and otherwise a view at a boundary of
// the log. Returns false for malformed input.
[[nodiscard]] bool apply_delta_sections(ByteSpan input, PlayerIndex viewer, const World* baseline,
                                        const PayloadTarget& target);

}  // namespace tickwire
