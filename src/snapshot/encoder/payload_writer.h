// Assembles one client's payload from the shared records.
#pragma once

#include "snapshot/encoder/client_view.h"
#include "snapshot/encoder/shared_records.h"

namespace tickwire {

// A list of the bits of a mask, with room for the entry before it that the first gap starts at.
struct alignas(64) RankBuffer {
  std::array<std::uint16_t, 32> padding;
  IndexBuffer entries;
};

struct SubsetScratch {
  MaskBuffer complement;
  IndexBuffer other_indices;
  RankBuffer ranks;
};

// Memory that writing reuses. It is not initialized, so that only the pages in use are touched.
struct WriterScratch {
  MaskBuffer set;
  MaskBuffer members;
  RankBuffer additions;
  IndexBuffer indices;
  SubsetScratch subset;
  IndexBuffer addition_kinds;
  std::array<SharedRecords::Addition, std::tuple_size_v<IndexBuffer>> selected_additions;
  std::vector<Piece> table_changes;  // Since the baseline of the previous payload.
  UninitializedBuffer<Piece> pieces;
  UninitializedBuffer<std::byte> bytes;
  std::size_t object_bit_count = 0;  // Up to the end of the additions of the payload in `bytes`.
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
ByteSpan write_payload(const PayloadRequest& request, WriterScratch& scratch);

}  // namespace tickwire
