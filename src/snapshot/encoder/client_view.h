// What the encoder computes for one snapshot before it writes the payload.
#pragma once

#include "snapshot/format/codec_plan.h"
#include "world/bit_set.h"

namespace tickwire {

// All masks are followed by kMaskPadding readable words. The first of those after `kept` is zero.
struct ClientView {
  std::size_t request_index = 0;
  PlayerIndex viewer = 0;
  std::size_t age = 0;           // Of the baseline; 0 without one.
  std::size_t retained_age = 0;  // Of the oldest baseline that a later view may have.
  MaskSpan visible;
  MaskSpan baseline;  // Zero without a baseline.
  MaskSpan kept;      // The objects that are in both views.
  // The visible objects of which the viewer receives private columns. It may lack those whose
  // private columns have been zero since the baseline.
  MaskSpan private_visible;
  // Live objects that were only in views between the baseline and this one. The client may hold
  // such a view, and takes an object that disappears without notice for despawned.
  std::span<const ObjectId> departures;
  Word checksum = 0;
};

}  // namespace tickwire
