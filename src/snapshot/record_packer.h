// Encodes a batch of records, one per SIMD lane.
#pragma once

#include "snapshot/packed_records.h"
#include "snapshot/record_batch.h"

namespace tickwire {

// The number of words of `scratch` that pack_records may use for a batch of `type`.
inline std::size_t get_packer_scratch_size(const TypePlan& type) {
  // A value takes up to two columns of codes and lengths, and the flag for rare values and the
  // symbols take one each.
  return (2 * (kFirstColumnValue + type.public_columns.size()) + 2) * 2 * type.range.stride;
}

// If a value that `table` holds constant is not, this stops and returns the index of that value.
[[nodiscard]] std::optional<std::size_t> pack_records(const RecordBatch& batch,
                                                      const RecordTable& table,
                                                      std::int32_t* scratch,
                                                      PackedRecords& records);

}  // namespace tickwire
