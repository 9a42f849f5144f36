// The constants of a snapshot payload. docs/snapshots.md describes the layout.
#pragma once

#include <optional>

#include "common/bit_stream.h"

namespace tickwire {

inline constexpr unsigned kChecksumBits = 32;
inline constexpr unsigned kAvatarBits = 32;
inline constexpr unsigned kGroupBits = 16;
// Orders of exponential-Golomb codes.
inline constexpr unsigned kSubsetSizeOrder = 3;
inline constexpr unsigned kGenerationOrder = 4;
inline constexpr unsigned kPrivateValueOrder = 4;

// A subset lists its members, or those that it lacks if they are fewer, by the gaps between their
// ranks in the enclosing set. Returns the parameter of the Rice code of those gaps.
inline unsigned get_gap_bits(std::size_t set_size, std::size_t listed_count) {
  return static_cast<unsigned>(std::bit_width((set_size - listed_count / 2) / listed_count / 2));
}

// The width of the age of a spawn after a baseline of `baseline_age`.
inline unsigned get_spawn_age_bits(std::size_t baseline_age) {
  return static_cast<unsigned>(std::bit_width(baseline_age - 1));
}

// A short list has a 1 bit and an index below `limit` before each entry, and a 0 bit at its end.
template <class Writer>
void write_listed_index(Writer& writer, std::size_t index, std::size_t limit) {
  writer.write_bits(index * 2 + 1, static_cast<unsigned>(std::bit_width(limit)) + 1);
}

inline void end_index_list(BitCursor& cursor) { cursor.write_bool(false); }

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
