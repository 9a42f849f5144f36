// Advances a block of 64 values of a column by its declared motion.
#pragma once

#include "snapshot/format/codec_plan.h"

namespace tickwire {

// Writes the prediction of the 64 `values` from `first_slot` on to `output`, which may be `values`.
// `words` is the world's, and already has the new velocities. Requires a column that is not plain.
void predict_block(const ColumnPlan& column, const std::int32_t* words, std::size_t first_slot,
                   const std::int32_t* values, std::int32_t* output);

}  // namespace tickwire
