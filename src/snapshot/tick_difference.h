// Converts between two consecutive worlds and the record of their difference.
#pragma once

#include "snapshot/tick_log.h"

namespace tickwire {

// Overwrites `draft` with the difference from `previous` to `world`, and `previous` with `world`.
void record_difference(const CodecPlan& plan, const World& world, World& previous,
                       TickDraft& draft);

// Turns `world` into the tick before it. `record` is the difference that led to it.
// Wrapped fields are correct only modulo their range until the world is canonicalized.
void undo_difference(const CodecPlan& plan, const TickRecord& record, World& world);

// The part of `undo_difference` that concerns the viewers.
void restore_viewers(const TickRecord& record, std::span<Viewer> viewers);

}  // namespace tickwire
