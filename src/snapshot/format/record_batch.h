// The values of many records of one type, by row.
#pragma once

#include "snapshot/format/record_model.h"

namespace tickwire {

// Rows are processed in vectors of up to this many. Copies of the last row fill the last vector.
inline constexpr std::size_t kRowAlignment = 16;

// One value of every record.
struct ValueSource {
  const std::int32_t* values = nullptr;      // Null if this kind of record lacks the value.
  const std::int32_t* regressors = nullptr;  // Null if nothing predicts it.
  Word value_mask = ~Word{0};
  bool is_zero = false;       // A hint that all values are 0.
  double expected_slope = 0;  // Where the search for the predictor's slope starts.
};

struct RecordBatch {
  std::size_t first_index = 0;  // The object index of slot 0.
  std::size_t row_count = 0;
  const std::uint16_t* slots = nullptr;  // Ascending.
  // A mask of the rows whose values mean something, or null if all do.
  const std::uint64_t* used_rows = nullptr;
  std::array<ValueSource, kMaxValueCount> sources;

  [[nodiscard]] std::size_t get_padded_row_count() const {
    return (row_count + kRowAlignment - 1) / kRowAlignment * kRowAlignment;
  }
};

}  // namespace tickwire
