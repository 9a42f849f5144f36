// Applies the object sections of an untrusted payload to a predicted view.
#pragma once

#include "snapshot/bit_usage.h"
#include "snapshot/codebook.h"
#include "snapshot/view_changes.h"

namespace tickwire {

struct PayloadTarget {
  const CodecPlan& plan;
  const Codebook& codebook;
  Word age;     // 0 without a baseline.
  World& view;  // The baseline after advance_view, or an empty world.
  LifetimeNotes& notes;
  std::span<std::uint32_t> index_storage;  // One entry per object index.
  BitUsage* usage;                         // Optional.
};

// Malformed input fails `reader`, and leaves the target's content unspecified.
void read_object_sections(BitReader& reader, const PayloadTarget& target);

}  // namespace tickwire
