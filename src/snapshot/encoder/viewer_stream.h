// The chunks that one viewer may not have received yet, and what its next chunk continues from.
#pragma once

#include "snapshot/encoder/adaptive_tables.h"
#include "snapshot/format/payload_format.h"
#include "snapshot/kernels/scratch_memory.h"

namespace tickwire {

// What a client knows after a chunk, apart from its view.
struct ChunkContext {
  // `model.updated` then has kMaskPadding more words than a mask.
  void reset(const CodecPlan& plan);
  void find_stale_tables(const AdaptiveTables& tables) {
    if (table_change_count != tables.get_change_count()) [[unlikely]] {
      compare_table_versions(tables);
    }
  }
  void compare_table_versions(const AdaptiveTables& tables);

  ChunkModel model;
  std::uint32_t floor_version = 0;
  std::vector<std::uint16_t> table_versions;
  std::optional<std::uint64_t> table_change_count;  // When `stale_types` was computed.
  // By locate_type_table: a bit for each type whose table the client lacks.
  std::array<std::uint64_t, kTablesPerType> stale_types;
};

struct Departure {
  std::uint16_t index = 0;
  std::uint16_t tick = 0;  // Of the first view without the object, modulo 2^16.
};

class ViewerStream {
 public:
  // A tick that was encoded for the viewer. A chunk leads to it from the previous boundary.
  struct Boundary {
    Tick tick = 0;
    // The totals of all chunks up to this one, modulo 2^32.
    std::uint32_t byte_end = 0;
    std::uint32_t addition_end = 0;
    // A client may have got this view without the earlier chunks, so the next chunk restarts.
    bool is_standalone = false;
  };

  ViewerStream();

  // Oldest first. Empty before the viewer's first snapshot.
  [[nodiscard]] std::span<const Boundary> get_boundaries() const { return boundaries_; }
  // Returns the boundaries from `tick` on, or none if it is not one.
  [[nodiscard]] std::span<const Boundary> find_boundaries(Tick tick) const;
  // Returns the chunks that follow `boundary`, each after its size.
  [[nodiscard]] ByteSpan get_bytes_after(const Boundary& boundary) const {
    return std::span(bytes_).last(boundaries_.back().byte_end - boundary.byte_end);
  }
  // Returns the indices of the objects that the chunks after `boundary` added.
  [[nodiscard]] Indices get_additions(const Boundary& boundary) const {
    return std::span(additions_).last(boundaries_.back().addition_end - boundary.addition_end);
  }

  // The objects of the view at the newest boundary. kMaskPadding readable words follow.
  [[nodiscard]] MaskSpan get_visible() {
    return std::span(visible_).first(visible_.size() - kMaskPadding);
  }
  void set_visible(ConstMaskSpan visible);

  // Removes the boundaries before `tick`, apart from the newest.
  void discard_before(Tick tick);
  // Adds the objects of the views at all boundaries to `seen`. `replaced` has the indices with a
  // spawn or despawn since the newest boundary.
  void record_seen_objects(ConstMaskSpan replaced);
  void remove_seen_objects(ConstMaskSpan replaced);
  // Removes all boundaries.
  void clear();
  // `chunk` and `additions` are ignored if there is no boundary yet.
  void append_chunk(Tick tick, ByteSpan chunk, Indices additions);
  void mark_standalone() { boundaries_.back().is_standalone = true; }
  // These prefetch what planning reads, what writing a chunk accesses in addition, and the chunks.
  void prefetch_for_plan() const;
  void prefetch_for_write() const;
  void prefetch_window() const;

  // While payloads may be standalone: the live objects of any view that the client may have.
  std::vector<std::uint64_t> seen;
  Tick join_tick = 0;                // See SnapshotRequest.
  std::uint32_t format_version = 0;  // At the last restart.
  ChunkContext context;
  // The live objects that have left the view since the oldest boundary.
  std::vector<Departure> departures;

 private:
  std::vector<std::uint64_t> visible_ = std::vector<std::uint64_t>(kMaskPadding);
  std::vector<Boundary> boundaries_;
  Bytes bytes_;
  std::vector<std::uint16_t> additions_;
};

}  // namespace tickwire
