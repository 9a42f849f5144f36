// Assembles one client's payload from the shared records.
#pragma once

#include "snapshot/client_view.h"
#include "snapshot/shared_records.h"

namespace tickwire {

// Memory that writing reuses.
struct PayloadScratch {
  MaskBuffer set;
  MaskBuffer members;
  MaskBuffer listed;
  AlignedVector<std::uint16_t> indices;
  AlignedVector<std::uint16_t> ranks;
  AlignedVector<std::uint16_t> other_indices;
  AlignedVector<std::int32_t> addition_kinds;
  UninitializedBuffer<Piece> pieces;
  UninitializedBuffer<std::byte> bytes;
  BitCursor objects_end{nullptr};  // After the additions of the payload in `bytes`.
};

struct PayloadRequest {
  const CodecPlan& plan;
  const World& world;
  const ChangeWindow& window;
  const CodebookSender& codebook;
  const SharedRecords& records;  // Prepared for `view.age`.
  const ClientView& view;
  const ClientView* previous_view;  // That of the previous payload of this tick, or null.

  [[nodiscard]] Viewer get_baseline_viewer() const {
    return view.age == 0 ? Viewer{} : window.get_baseline_viewer(view.viewer);
  }
};

// The result is in `scratch`.
ByteSpan write_payload(const PayloadRequest& request, PayloadScratch& scratch);

}  // namespace tickwire
