// The chunks that one viewer may not have received yet, and what its next chunk continues from.
#pragma once

#include "snapshot/encoder/adaptive_tables.h"
#include "snapshot/format/payload_format.h"
#include "snapshot/kernels/scratch_memory.h"
#include "snapshot/kernels/sliding_buffer.h"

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

// The objects that some chunks have added, and those that have left the view in them.
struct MembershipLog {
  struct Addition {
    std::uint16_t index = 0;
    std::uint8_t tick = 0;  // Of the end of its chunk, modulo 2^8.
    // A spawn of a type without direct columns. ChangeWindow::get_replaced has all that matters.
    bool is_chained_spawn = false;
  };

  struct Departure {
    std::uint16_t index = 0;
    std::uint16_t is_despawned = 0;
  };

  void clear() {
    additions.clear();
    departures.clear();
  }

  SlidingBuffer<Addition> additions{256};
  SlidingBuffer<Departure> departures{128};
};

class ViewerStream {
 public:
  // A tick that was encoded for the viewer. A chunk leads to it from the previous boundary.
  struct Boundary {
    Tick tick = 0;
    // The end of its chunk in each SlidingBuffer.
    std::uint32_t byte_end = 0;
    std::uint32_t addition_end = 0;
    std::uint32_t departure_end = 0;
    // A client may have got this view without the earlier chunks, so the next chunk restarts.
    bool is_standalone = false;
  };

  // Oldest first. Empty before the viewer's first snapshot.
  [[nodiscard]] std::span<const Boundary> get_boundaries() const {
    return boundaries_.get_values();
  }
  // Returns the boundaries from `tick` on, or none if it is not one.
  [[nodiscard]] std::span<const Boundary> find_boundaries(Tick tick) const;
  // Returns the chunks that follow `boundary`, each after its size.
  [[nodiscard]] ByteSpan get_bytes_after(const Boundary& boundary) const {
    return bytes_.get_values_from(boundary.byte_end);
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
  // `log` must have the chunk's objects. `chunk` is ignored if there is no boundary yet.
  void append_chunk(Tick tick, ByteSpan chunk);
  void mark_standalone() { boundaries_.get_values().back().is_standalone = true; }
  // These prefetch what planning reads, what writing a chunk accesses in addition, and the chunks.
  void prefetch_for_plan() const;
  void prefetch_for_write() const;
  void prefetch_window() const;

  // While payloads may be standalone: the live objects of any view that the client may have.
  std::vector<std::uint64_t> seen;
  Tick join_tick = 0;                // See SnapshotRequest.
  std::uint32_t format_version = 0;  // At the last restart.
  ChunkContext context;
  MembershipLog log;  // Of the chunks after the oldest boundary.

 private:
  std::vector<std::uint64_t> visible_ = std::vector<std::uint64_t>(kMaskPadding);
  SlidingBuffer<Boundary> boundaries_{32};
  SlidingBuffer<std::byte> bytes_{3072};
};

}  // namespace tickwire
