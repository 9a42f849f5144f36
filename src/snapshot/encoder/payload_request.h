// What the writers of one client's range-coded sections need.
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

// Returns room for the worst case of a chunk, or of a direct section.
inline std::byte* reserve_section(const CodecPlan& plan, UninitializedBuffer<std::byte>& buffer) {
  constexpr std::size_t kMaxFixedBytes = 64;           // Of a section, and of each of its types.
  constexpr std::size_t kMaxObjectOverheadBytes = 32;  // Three gaps, flags, age and generation.
  constexpr std::size_t kMaxValueBytes = 7;
  const std::size_t value_count = plan.max_public_column_count + 2;
  const std::size_t size =
      kMaxFixedBytes +
      plan.types.size() * (kMaxFixedBytes + kTablesPerType * value_count * kMaxValueModelBytes) +
      plan.layout->index_count * (kMaxObjectOverheadBytes + value_count * kMaxValueBytes);
  std::byte* const bytes = buffer.reserve(size);
  *bytes = {};
  return bytes + 1;
}

}  // namespace tickwire
