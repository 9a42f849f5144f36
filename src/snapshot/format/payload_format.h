// The constants and the adaptive state of a snapshot payload. docs/snapshots.md has the layout.
#pragma once

#include <optional>

#include "snapshot/format/floor.h"
#include "snapshot/format/subset_code.h"

namespace tickwire {

inline constexpr unsigned kChecksumBits = 32;
inline constexpr unsigned kAvatarBits = 32;
inline constexpr unsigned kGroupBits = 16;
// Orders of exponential-Golomb codes.
inline constexpr unsigned kGenerationOrder = 4;
inline constexpr unsigned kPrivateValueOrder = 4;

inline constexpr std::uint32_t kRestartProbability = make_probability(256);
inline constexpr std::uint32_t kTableProbability = make_probability(64);

// The generations of a type's objects are close to each other, and grow during a match.
struct GenerationModel {
  std::uint16_t read_generation(RangeReader& reader) {
    if (reader.read_flag(is_at_centre)) {
      return centre;
    }
    const std::uint64_t high_bits = reader.read_number(UINT16_MAX);
    const auto difference = static_cast<std::int16_t>(
        decode_zigzag((high_bits << get_order() | reader.read_bits(get_order())) + 1));
    const auto generation = static_cast<std::uint16_t>(centre + difference);
    record_difference(difference);
    return generation;
  }

  [[nodiscard]] unsigned get_order() const { return std::bit_width(spread / 8U); }

  void record_difference(std::int16_t difference) {
    const bool is_first = centre == 0;
    centre = static_cast<std::uint16_t>(centre + (is_first ? difference : difference / 2));
    spread += (is_first ? 0 : std::abs(difference)) - spread / 8;
  }

  std::uint32_t spread = 0;  // Eight times the mean magnitude of the differences.
  std::uint16_t centre = 0;
  FlagModel is_at_centre;
  FlagModel is_successor;  // Of the object that the previous view has at the same index.
};

// What both sides learn from the chunks of a stream, since the last one with the restart flag.
struct ChunkModel {
  // Updates over several ticks have no follow-ups, and so other densities.
  enum SubsetKind : std::uint8_t { kAdditions, kRemovals, kFollowUps, kUpdates, kLongUpdates };

  struct TypeModel {
    FlagModel is_despawned;
    FlagModel is_new;
    FlagModel is_recent;
    FlagModel is_anchored;
    GenerationModel generations;
  };

  static SubsetKind select_update_kind(std::size_t chunk_age) {
    return chunk_age == 1 ? kUpdates : kLongUpdates;
  }

  void reset(std::size_t type_count, std::size_t block_count) {
    age = 1;
    is_age_changed = is_skipped = has_late_despawn = {};
    types.assign(type_count, {});
    for (SubsetModel& subset : subsets) {
      subset.reset(type_count);
    }
    updated.assign(block_count, 0);
  }

  std::uint32_t age = 1;  // Of the previous chunk.
  FlagModel is_age_changed;
  FlagModel is_skipped;  // The tick had no snapshot.
  FlagModel has_late_despawn;
  std::vector<TypeModel> types;
  std::array<SubsetModel, kLongUpdates + 1> subsets;
  std::vector<std::uint64_t> updated;  // The objects that the previous chunk updated by one tick.
};

// That some object has no record in the direct section, which has no state to learn this from.
inline constexpr std::uint32_t kDirectSubsetProbability = make_probability(4);

// The width of the age of a spawn within a chunk that spans `chunk_age` ticks.
inline unsigned get_spawn_age_bits(std::size_t chunk_age) {
  return static_cast<unsigned>(std::bit_width(chunk_age - 1));
}

// A short list has a 1 bit and an index below `limit` before each entry, and a 0 bit at its end.
inline void write_listed_index(BitWriter& writer, std::size_t index, std::size_t limit) {
  writer.write_bits(index * 2 + 1, static_cast<unsigned>(std::bit_width(limit)) + 1);
}

inline void end_index_list(BitWriter& writer) { writer.write_bool(false); }

// Returns nullopt at the end of the list, and after failing `reader` for an index out of range.
inline std::optional<std::size_t> read_listed_index(BitReader& reader, std::size_t limit) {
  if (!reader.read_bool()) {
    return std::nullopt;
  }
  const std::size_t index = reader.read_bits(static_cast<unsigned>(std::bit_width(limit)));
  if (index >= limit) {
    reader.fail();
    return std::nullopt;
  }
  return index;
}

}  // namespace tickwire
