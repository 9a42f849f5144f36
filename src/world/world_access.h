// The operations on a World that the library needs and a game must not use.
#pragma once

#include <array>

#include "common/byte_stream.h"
#include "tickwire/world.h"

namespace tickwire {

struct WorldAccess {
  static void set_tick(World& world, Tick tick) { world.tick_ = tick; }
  // Replaces the layout of `world` with `layout` if both have the same schema and capacities.
  static void adopt_equal_layout(World& world, std::shared_ptr<const WorldLayout> layout);

  // Zeroes the fields of free slots and reduces wrapped fields to their range. Call it at the end
  // of a tick: hashing, saving and the tick history require a canonical world.
  static void canonicalize(World& world);

  // Covers the tick, the objects, the generations of free slots and the viewers.
  [[nodiscard]] static std::uint64_t compute_hash(const World& world);

  // Appends the state, uncompressed and without the layout. The container supplies the version.
  static void save(const World& world, ByteWriter& writer);
  // Reads what `save` wrote for the same layout. On an error, `world` is unchanged.
  static Status load(World& world, ByteReader& reader);

  // Returns the arrays that hold the state of `world`, except its tick.
  [[nodiscard]] static std::array<ByteSpan, 4> get_arrays(const World& world);
  // Copies `bytes`, the concatenation of those arrays for the same layout. Returns false, and
  // leaves `world` without objects, if their size or an object is invalid.
  [[nodiscard]] static bool assign_arrays(World& world, ByteSpan bytes);

  static ObjectMask& get_alive_mask(World& world) { return world.alive_; }
  static std::span<std::uint16_t> get_generations(World& world) { return world.generations_; }
  static std::span<const std::uint16_t> get_generations(const World& world) {
    return world.generations_;
  }
  static std::span<std::int32_t> get_words(World& world) { return world.words_; }
  static std::span<const std::int32_t> get_words(const World& world) { return world.words_; }
  static std::span<Viewer> get_viewers(World& world) { return world.viewers_; }
  static std::span<const Viewer> get_viewers(const World& world) { return world.viewers_; }
};

}  // namespace tickwire
