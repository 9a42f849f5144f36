// The chunks that a client has applied since its oldest possible baseline, and what they taught it.
#pragma once

#include "snapshot/format/payload_format.h"
#include "snapshot/format/record_model.h"

namespace tickwire {

struct ChunkLog {
  // A tick at which a chunk ends, or the one at which the first starts.
  struct Boundary {
    Tick tick = 0;
    std::size_t byte_end = 0;
    std::size_t addition_end = 0;
    std::size_t value_end = 0;
    std::size_t table_size = 0;  // The bytes of the tables in the chunk that ends here.
    bool is_skipped = false;     // The tick had no snapshot.
  };

  explicit ChunkLog(const CodecPlan& plan)
      : formats(plan), tables(plan.types.size() * kTablesPerType), floors(plan.types.size()) {}

  // Leaves only a boundary at `tick`.
  void restart_at(Tick tick);
  // Returns the boundaries from `tick` on, or none if it is not one.
  [[nodiscard]] std::span<const Boundary> find_boundaries(Tick tick) const {
    // Most of the log is older than the baseline, and not in the processor's cache.
    const auto found =
        std::find_if(boundaries.rbegin(), boundaries.rend(),
                     [&](const Boundary& boundary) { return boundary.tick == tick; });
    return {found == boundaries.rend() ? boundaries.end() : found.base() - 1, boundaries.end()};
  }
  // Returns the bytes of the tables in the chunks that end in the last `size` bytes.
  [[nodiscard]] std::size_t count_table_bytes(std::size_t size) const;
  // May remove the boundaries before `tick`. Requires that the newest is not one of them.
  void discard_before(Tick tick);

  std::vector<Boundary> boundaries;        // Oldest first.
  Bytes bytes;                             // Each chunk after its size.
  std::vector<std::uint16_t> additions;    // The indices of the objects that the chunks added.
  std::vector<std::int32_t> added_values;  // The public columns of each, in record order.
  // Of the record of each object of ChunkModel::updated, if the last chunk spans one tick.
  std::vector<std::int32_t> residuals;
  RecordFormats formats;
  std::vector<RecordTable> tables;
  std::vector<Floor> floors;  // By type.
  ChunkModel model;
};

}  // namespace tickwire
