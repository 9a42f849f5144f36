// Converts between two consecutive worlds and the record of their difference.
#pragma once

#include "snapshot/history/tick_log.h"

namespace tickwire {

// The state of a World, or a copy of it.
struct WorldArrays {
  std::span<const std::uint64_t> alive;
  std::span<const std::uint16_t> generations;
  std::span<const std::int32_t> words;
  std::span<const Viewer> viewers;
};

// Overwrites `draft` with the difference from `previous` to `world`.
void record_difference(const CodecPlan& plan, const WorldArrays& previous, const WorldArrays& world,
                       TickDraft& draft);

// Turns `world` into the tick before it. `record` is the difference that led to it.
// Until the world is canonicalized, wrapped fields are correct only modulo their range, and free
// slots hold unspecified values.
void undo_difference(const CodecPlan& plan, const TickRecord& record, World& world);

// The part of `undo_difference` that concerns the viewers.
void restore_viewers(const TickRecord& record, std::span<Viewer> viewers);

}  // namespace tickwire
