// Multiplies the symbols of records out into intervals.
#pragma once

#include "snapshot/format/record_model.h"

namespace tickwire {

inline constexpr std::size_t kMaxBatchRowCount = 256;

struct Piece {
  Interval interval;
  std::uint32_t next = 0;  // The index of the record's next piece, or 0 after its last.
};

// Appends the first piece of each row to `pieces`, in order, and then the others. Requires
// `rows.row_count <= kMaxBatchRowCount`, and that the arrays can be read in vectors of 16.
void pack_records(const RecordFormat& format, const RecordTable& table, const RecordRows& rows,
                  std::vector<Piece>& pieces);

inline void write_record(RangeWriter& writer, const Piece* pieces, std::uint32_t first_piece) {
  for (const Piece* piece = pieces + first_piece;; piece = pieces + piece->next) {
    writer.write_interval(piece->interval);
    if (piece->next == 0) [[likely]] {
      return;
    }
  }
}

}  // namespace tickwire
