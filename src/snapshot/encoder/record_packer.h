// Encodes a batch of records, one per SIMD lane.
#pragma once

#include "snapshot/format/record_batch.h"
#include "snapshot/kernels/packed_records.h"

namespace tickwire {

// The number of words of `scratch` that pack_records may use for a batch of `type`.
inline std::size_t get_packer_scratch_size(const TypePlan& type) {
  // A value takes up to two columns of codes and lengths, and the flag for rare values takes one.
  return (2 * (kFirstColumnValue + type.public_columns.size()) + 1) * 2 * type.range.stride;
}

struct PackResult {
  // A value that the table holds constant, and that is not. No record has been stored then.
  std::optional<std::size_t> varying_value;
  bool has_many_long_records = false;  // Of more than one piece.
};

[[nodiscard]] PackResult pack_records(const RecordBatch& batch, const RecordTable& table,
                                      std::int32_t* scratch, PackedRecords& records);

}  // namespace tickwire
