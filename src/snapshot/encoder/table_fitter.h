// Chooses the predictors and prefix codes of a table from a sample of records.
#pragma once

#include "snapshot/format/record_batch.h"

namespace tickwire {

// Mean sizes of a record of the sample, in bits.
struct FitResult {
  double old_bits = 0;
  double new_bits = 0;
};

// Replaces those codes of `table` for which another is significantly shorter. Requires a record.
//
// Tables reach every client, also those that do not receive the sampled objects. They therefore
// hold only coarse statistics, and no bias or learned slope that comes from few objects.
FitResult fit_table(const RecordBatch& batch, RecordTable& table);

}  // namespace tickwire
