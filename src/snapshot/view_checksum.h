// The checksum of a view: a sum of hashes of its words, in which a zero word counts for nothing.
// The server therefore hashes each object once per tick, and adds up the objects of each viewer.
#pragma once

#include "snapshot/codec_plan.h"
#include "world/bit_set.h"

namespace tickwire {

[[nodiscard]] Word compute_view_checksum(const World& view, PlayerIndex viewer);

class ObjectHashes {
 public:
  explicit ObjectHashes(const CodecPlan& plan);

  void update(const World& world);

  // Returns the checksum of the view of `viewer`, which holds the objects `visible`. Overwrites
  // `entitled` with those of them of which the viewer receives private columns.
  Word sum_view(const World& world, PlayerIndex viewer, ConstMaskSpan visible,
                MaskSpan entitled) const;

 private:
  const CodecPlan& plan_;
  // By object index, for Visibility::kAll, kOwner and kGroup.
  std::array<AlignedVector<std::int32_t>, 3> hashes_;
};

}  // namespace tickwire
