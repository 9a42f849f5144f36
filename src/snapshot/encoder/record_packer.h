// Multiplies the symbols of records out into intervals.
#pragma once

#include "snapshot/format/record_model.h"

namespace tickwire {

inline constexpr std::size_t kMaxBatchRowCount = 256;

// One of the intervals of a record that needs several.
struct Piece {
  Interval interval;
  std::uint32_t next = 0;  // The index of the record's next piece, or 0 after its last.
};

// Prefetches the part of the curves that most batches read.
void prefetch_curves();

// Stores the record of each row in `records[slots[row]]`: its only interval, or else a width of 0
// and the index of its first piece, which is appended to `pieces`. Requires
// `rows.row_count <= kMaxBatchRowCount`, and that the arrays can be read in vectors of 16.
void pack_records(const RecordFormat& format, const RecordTable& table, const RecordRows& rows,
                  const std::uint16_t* slots, Interval* records, std::vector<Piece>& pieces);

}  // namespace tickwire
