// The view that a payload corrects.
#pragma once

#include "snapshot/format/codec_plan.h"

namespace tickwire {

// Advances the objects of `view` by `age` ticks of the motion model. Free slots stay zero.
void advance_view(const CodecPlan& plan, Word age, World& view);

}  // namespace tickwire
