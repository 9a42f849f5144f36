// The constants and the adaptive state of a snapshot payload. docs/snapshots.md has the layout.
#pragma once

#include <optional>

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

// What both sides learn from the chunks of a stream, since the last one with the restart flag.
struct ChunkModel {
  struct TypeModel {
    SubsetModel additions;
    SubsetModel removals;
    SubsetModel updates;
    FlagModel is_despawned;
    FlagModel is_new;
    FlagModel is_anchored;
  };

  void reset(std::size_t type_count) {
    age = 1;
    is_age_changed = {};
    types.assign(type_count, {});
  }

  std::uint32_t age = 1;  // Of the previous chunk.
  FlagModel is_age_changed;
  std::vector<TypeModel> types;
};

// The direct section has no state, and expects that every object has a record.
inline constexpr SubsetModel kDirectSubsetModel{SubsetModel::kFullDensity};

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
