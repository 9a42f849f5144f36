// Turns the symbols of records into stored values: the inverse of BatchBuilder.
#pragma once

#include "snapshot/decoder/record_reader.h"

namespace tickwire {

// Records of one type and table, as read_records has left them.
struct SymbolBatch {
  const TypePlan& type;
  const RecordTable& table;
  std::span<const std::uint16_t> indices;  // Of the objects; at most kBatchRecordCount.
  std::span<ValueRun> runs;                // Each of the functions below overwrites them.
};

// `view` holds the prediction from a baseline of `age`.
void apply_updates(const SymbolBatch& batch, Word age, World& view);

// These two set the generations and the public columns. They return false if a record is invalid.
[[nodiscard]] bool apply_absolutes(const SymbolBatch& batch, World& view);
// `spawn_ages` is by object index.
[[nodiscard]] bool apply_spawns(const SymbolBatch& batch, const CodecPlan& plan,
                                std::span<const std::uint8_t> spawn_ages, World& view);

}  // namespace tickwire
