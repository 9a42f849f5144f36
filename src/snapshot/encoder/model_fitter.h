// Chooses the model of one value from a sample of records.
#pragma once

#include "snapshot/format/record_model.h"

namespace tickwire {

inline constexpr std::size_t kMaxSampleRowCount = 768;
inline constexpr std::size_t kSamplePadding = 16;

struct RecordSample {
  const RecordFormat& format;
  RecordRows rows;  // From 1 to kMaxSampleRowCount, and then kSamplePadding readable ones.
  const std::int32_t* indices;  // The object of each row.
};

struct ModelFit {
  ValueModel model;
  double bit_count = 0;  // Of the sample, plus a penalty for each leaf.
};

// Models reach clients that do not receive the sampled objects. They therefore hold only coarse
// statistics, and no bias, threshold or learned slope that comes from few objects.
[[nodiscard]] ModelFit fit_value(const RecordSample& sample, std::size_t value_index);

// Means over the rows of a sample.
struct ModelErrors {
  double bit_count = 0;
  double token = 0;  // Smaller errors can cost the same bits, if a distribution is flat.
};

[[nodiscard]] ModelErrors measure_errors(const RecordSample& sample, std::size_t value_index,
                                         const ValueModel& model);

}  // namespace tickwire
