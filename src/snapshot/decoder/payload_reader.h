// Applies the object sections of an untrusted payload to a predicted view.
#pragma once

#include <functional>

#include "snapshot/decoder/bit_usage.h"
#include "snapshot/decoder/record_reader.h"
#include "snapshot/decoder/subset_reader.h"
#include "snapshot/decoder/view_changes.h"
#include "snapshot/format/codebook.h"

namespace tickwire {

struct BatchHeader {
  const TypePlan* type;
  const RecordTable* table;
  RecordKind kind;
  std::size_t record_count;
};

// Records that have been read and not yet applied.
struct PendingBatch {
  BatchHeader header;
  std::array<std::uint16_t, kBatchRecordCount> indices;
};

// Its content means nothing from one payload to the next.
struct PayloadScratch {
  // These hold all records of a usual payload.
  std::array<PendingBatch, 24> batches;
  std::array<ValueRun, 2 * kMaxValueCount> runs;
  MaskBuffer alive;
  Subset additions;
  Subset removals;
  Subset updates;
  IndexBuffer spawn_indices;
};

struct PayloadTarget {
  const CodecPlan& plan;
  const Codebook& codebook;
  Word age;                // 0 without a baseline.
  ByteSpan baseline_mask;  // The words of its alive mask; empty without a baseline.
  World& view;
  // Makes `view` the baseline after advance_view, or an empty world. It is called once, and as late
  // as possible, so that `prefetches` can load its memory while the records are read.
  std::function<void()> predict_view;
  PrefetchQueue& prefetches;
  LifetimeChanges& notes;
  PayloadScratch& scratch;
  BitUsage* usage;  // Optional.
};

// Prefetches the headers of the tables that a payload with a baseline of `age` uses.
void prefetch_table_headers(const CodecPlan& plan, const Codebook& codebook, Word age);

// Malformed input fails `reader`, and leaves the target's content unspecified.
void read_object_sections(BitReader& reader, const PayloadTarget& target);

}  // namespace tickwire
