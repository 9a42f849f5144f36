// Writes the range-coded sections of one client's payload: a chunk, and the direct section.
#pragma once

#include "snapshot/encoder/floor_finder.h"
#include "snapshot/encoder/shared_records.h"
#include "snapshot/encoder/view_planner.h"

namespace tickwire {

struct PayloadRequest {
  const CodecPlan& plan;
  const World& world;
  const ChangeWindow& window;
  const ColumnDivision& division;
  const FloorFinder& floor_finder;
  const AdaptiveTables& tables;
  const SharedRecords& records;
  const ViewLists& lists;
  const ClientView& view;
  SnapshotRequest& options;
};

// The result refers to `buffer`. A chunk that `precedes_direct_section` has its tables too.
ByteSpan write_chunk(const PayloadRequest& request, const ChunkPlan& chunk, ChunkContext& context,
                     bool precedes_direct_section, UninitializedBuffer<std::byte>& buffer);

// Each symbol of a section waits for the previous one, so two sections are written together.
inline constexpr std::size_t kMaxGroupSize = 2;
using DirectSections = std::array<ByteSpan, kMaxGroupSize>;

// Writes the sections of up to kMaxGroupSize requests. The result refers to `buffers`.
DirectSections write_direct_sections(
    std::span<const PayloadRequest> requests,
    std::array<UninitializedBuffer<std::byte>, kMaxGroupSize>& buffers);

}  // namespace tickwire
