// The values of many records of one type.
#pragma once

#include "snapshot/record_model.h"
#include "world/bit_set.h"

namespace tickwire {

// One value of every record, by slot.
struct ValueSource {
  const std::int32_t* values = nullptr;      // Null if this kind of record lacks the value.
  const std::int32_t* regressors = nullptr;  // Null if nothing predicts it.
  Word value_mask = ~Word{0};
  double expected_slope = 0;  // Where the search for the predictor's slope starts.
};

struct RecordBatch {
  TypeRange range;
  ConstMaskSpan slots;  // The objects that get a record.
  std::array<ValueSource, kMaxValueCount> sources;
};

}  // namespace tickwire
