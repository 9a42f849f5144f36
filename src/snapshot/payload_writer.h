// Assembles one client's payload from the shared records.
#pragma once

#include "snapshot/mask_cache.h"
#include "snapshot/shared_records.h"

namespace tickwire {

// A block of 64 objects in which a subset has members.
struct OccupiedBlock {
  std::uint64_t members;
  std::uint64_t set;
  std::uint32_t first_index;
  std::uint32_t first_rank;  // The size of the set below this block.
};

// Memory that writing reuses.
struct PayloadScratch {
  explicit PayloadScratch(const CodecPlan& plan)
      : kept(plan.block_count + 1),
        blocks(plan.block_count + 1),
        indices(plan.layout->index_count),
        pieces(plan.layout->index_count + 16) {}

  // The objects that are in the baseline and in the new view. The last word is always zero.
  std::vector<std::uint64_t> kept;
  std::vector<OccupiedBlock> blocks;
  std::vector<std::uint32_t> indices;
  std::vector<std::uint64_t> pieces;  // With room for the excess lanes of a vector.
};

struct PayloadRequest {
  const CodecPlan& plan;
  const World& world;
  const SharedRecords& records;  // Prepared for `age`.
  PlayerIndex viewer;
  std::size_t age;  // 0 without a baseline.
  ViewerMasks masks;
  ConstMaskSpan entitled;  // The objects of which the viewer receives private columns.
  Word checksum;

  [[nodiscard]] Viewer get_baseline_viewer() const {
    return age == 0 ? Viewer{} : records.get_window().get_baseline_viewer(viewer);
  }
};

// An upper bound for the memory that write_payload touches.
[[nodiscard]] std::size_t get_max_payload_size(const PayloadRequest& request);

// Returns the size in bytes.
std::size_t write_payload(const PayloadRequest& request, PayloadScratch& scratch,
                          std::byte* output);

}  // namespace tickwire
