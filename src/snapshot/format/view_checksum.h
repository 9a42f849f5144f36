// The checksum of a view: a sum of hashes of its objects, in which an object of zeros counts for
// nothing. The server therefore hashes each object once per tick, and adds up the objects of each
// viewer.
#pragma once

#include "snapshot/format/codec_plan.h"
#include "world/bit_set.h"

namespace tickwire {

[[nodiscard]] Word compute_view_checksum(const CodecPlan& plan, const World& view,
                                         PlayerIndex viewer);

// The part of the checksum that covers the tick and the viewer's entry.
[[nodiscard]] Word hash_view_header(const World& world, PlayerIndex viewer);

// Overwrites `hashes`, by slot, with the part that covers the columns that have `visibility`.
// Visibility::kAll includes the generation; for another, the type must have such a column.
void hash_objects(const World& world, const TypePlan& type, Visibility visibility,
                  std::int32_t* hashes);

}  // namespace tickwire
