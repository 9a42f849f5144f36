// Applies the motion model to a view.
#pragma once

#include "snapshot/format/codec_plan.h"

namespace tickwire {

// Moves the objects of `type` forward by `age` ticks. Free slots must have generation 0.
void advance_objects(const TypePlan& type, Word age, World& view);

}  // namespace tickwire
