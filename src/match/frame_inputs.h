// The encoding of a frame's inputs. docs/frames.md describes it.
#pragma once

#include "match/frame.h"

namespace tickwire {

void write_frame_inputs(ByteWriter& writer, const Frame& frame);
// Requires the `tick` of `frame`, and that it has no inputs. `version` is the frame's format.
void read_frame_inputs(ByteReader& reader, std::uint8_t version, Frame& frame);

}  // namespace tickwire
