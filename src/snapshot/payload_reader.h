// Applies the object sections of an untrusted payload to a predicted view.
#pragma once

#include "snapshot/bit_usage.h"
#include "snapshot/codebook.h"
#include "snapshot/record_reader.h"
#include "snapshot/subset_reader.h"
#include "snapshot/view_changes.h"

namespace tickwire {

// Its content means nothing from one payload to the next.
struct PayloadScratch {
  Subset additions;
  Subset subset;
  IndexBuffer spawn_indices;
  ValueRuns runs;
};

struct PayloadTarget {
  const CodecPlan& plan;
  const Codebook& codebook;
  Word age;     // 0 without a baseline.
  World& view;  // The baseline after advance_view, or an empty world.
  LifetimeNotes& notes;
  PayloadScratch& scratch;
  BitUsage* usage;  // Optional.
};

// Prefetch the tables that a payload with a baseline of `age` uses. Call the second a microsecond
// after the first.
void prefetch_table_headers(const CodecPlan& plan, const Codebook& codebook, Word age);
void prefetch_table_codes(const CodecPlan& plan, const Codebook& codebook, Word age);

// Malformed input fails `reader`, and leaves the target's content unspecified.
void read_object_sections(BitReader& reader, const PayloadTarget& target);

}  // namespace tickwire
