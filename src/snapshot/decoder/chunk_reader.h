// Applies an untrusted chunk to a view.
#pragma once

#include "snapshot/decoder/bit_usage.h"
#include "snapshot/decoder/chunk_log.h"
#include "snapshot/decoder/view_changes.h"

namespace tickwire {

// Its content means nothing from one chunk to the next.
struct ChunkScratch {
  explicit ChunkScratch(const WorldLayout& layout) : residual_offsets(layout.index_count) {
    recent_additions.reserve(layout.index_count);
  }

  // An object with direct columns that a chunk after the baseline, but not the last, has added.
  struct RecentAddition {
    std::uint16_t index = 0;
    std::uint16_t age = 0;
  };

  std::vector<RecentAddition> recent_additions;
  std::vector<std::int32_t> previous_residuals;
  std::vector<std::uint32_t> residual_offsets;  // By object index.
};

// What the sections of one payload are applied to. Its tick is already that of the payload.
struct PayloadTarget {
  const CodecPlan& plan;
  World& view;
  ChunkLog& log;
  LifetimeChanges& notes;
  ChunkScratch& scratch;
  bool is_standalone;
  BitUsage* usage;              // Optional.
  bool is_view_frozen = false;  // A chunk then only appends its boundary.
};

// Advances the view from the log's newest boundary, apart from its direct and private columns, and
// appends a boundary. The chunk ends at `byte_end` in the log. One of age 0 fills an empty view.
// Returns false for malformed input, after which the target's content is unspecified.
[[nodiscard]] bool apply_chunk(ByteSpan chunk, std::size_t byte_end, const PayloadTarget& target,
                               double usage_weight);

}  // namespace tickwire
