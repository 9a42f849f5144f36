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
    const auto difference =
        static_cast<std::int16_t>(decode_zigzag(reader.read_short_number(get_order())));
    const auto generation = static_cast<std::uint16_t>(centre + difference);
    record_difference(difference);
    return generation;
  }

  [[nodiscard]] unsigned get_order() const { return std::bit_width(spread / 8U | 1) - 1; }

  void record_difference(std::int16_t difference) {
    if (centre == 0) [[unlikely]] {
      centre = static_cast<std::uint16_t>(difference);
      return;
    }
    centre = static_cast<std::uint16_t>(centre + ((difference + 1) >> 1));
    spread += static_cast<std::uint16_t>(encode_zigzag(difference)) - spread / 8;
  }

  std::uint32_t spread = 0;  // Eight times the mean of the differences' zigzag codes.
  std::uint16_t centre = 0;
};

// Why a chunk lists an object of the previous view.
enum ObjectChange : std::uint8_t {
  kException,  // It has an update although none is predicted, or the reverse.
  kExit,
  kDespawn,
};

// The kind of an addition at an index that is free in the previous view.
enum AdditionKind : std::uint8_t {
  kEntry,
  kRecentEntry,  // It counts as spawned for a client whose previous view is older.
  kAbsoluteSpawn,
  kAnchoredSpawn,
};

// The kind of an addition at any other index, which is a spawn, is a sum of these.
inline constexpr unsigned kIsAnchored = kAnchoredSpawn - kAbsoluteSpawn;
inline constexpr unsigned kHasGeneration = kAbsoluteSpawn;  // Otherwise it is the next one.

// What both sides learn from the chunks of a stream, since the last one with the restart flag.
struct ChunkModel {
  struct TypeModel {
    SymbolModel changes;
    std::array<SymbolModel, 2> additions;  // By whether the previous view has the index.
    GenerationModel generations;
  };

  void reset(std::size_t type_count, std::size_t block_count);

  // Call it for each chunk that has a previous view, before `updated` is replaced with
  // `new_updated`. `kept` has the objects that are in both views.
  void record_updates(const CodecPlan& plan, ConstMaskSpan kept, ConstMaskSpan new_updated) {
    ++chunk_count;
    if (chunk_count % kSampleInterval == 0 || chunk_count < kSampleInterval) [[unlikely]] {
      sample_repeats(plan, kept, new_updated);
    }
  }

  std::uint32_t age = 1;  // Of the previous chunk.
  FlagModel is_age_changed;
  FlagModel is_skipped;  // The tick had no snapshot.
  FlagModel has_late_despawn;
  FlagModel is_at_centre;  // In a chunk without a previous view: the generation is not sent.
  std::uint32_t chunk_count = 0;
  // A bit for each type in which an object of `updated` is predicted to have an update again.
  std::uint64_t repeating_types = 0;
  std::vector<TypeModel> types;
  SubsetModel additions;
  SubsetModel changes;
  std::vector<std::uint64_t> updated;  // The objects that the previous chunk updated.
  // By type: a decaying sum of the objects of `updated` that had an update again, minus the others.
  std::vector<std::int32_t> repeat_scores;

 private:
  static constexpr std::uint32_t kSampleInterval = 16;

  void sample_repeats(const CodecPlan& plan, ConstMaskSpan kept, ConstMaskSpan new_updated);
};

// That some kept object has no record in the direct section, and the same for the recent additions.
// The section has no state to learn this from.
inline constexpr std::uint32_t kDirectSubsetProbability = make_probability(4);

// The width of the age of a spawn within a chunk that spans `chunk_age` ticks.
inline unsigned get_spawn_age_bits(std::size_t chunk_age) {
  return static_cast<unsigned>(std::bit_width(chunk_age - 1));
}

// Like ByteWriter::write_varint. Returns the end of the output.
inline std::byte* store_varint(std::uint64_t value, std::byte* output) {
  for (; value >= 0x80; value >>= 7) {
    *output++ = static_cast<std::byte>(value | 0x80);
  }
  *output = static_cast<std::byte>(value);
  return output + 1;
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
