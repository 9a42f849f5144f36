// Finds the living players near a point without testing all of them.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "arena/schema.h"

namespace arena {

// Keeps one player mask per strip along each axis. The candidates for a point are the intersection
// of its two strips. Strips wrap around, so the size does not depend on the arena's.
class PlayerGrid {
 public:
  // The largest radius that `for_each_within` accepts.
  static constexpr std::int32_t kMaxRadius = 3 * kMeter / 2;

  struct Entry {
    ObjectId id;
    Vector2 position;
    std::int32_t height = 0;
  };

  explicit PlayerGrid(const World& world) {
    const PlayerType& player = get_schema().player;
    std::size_t index = 0;
    world.for_each(player.type, [&](ObjectId id) {
      if (world.get(id, player.health) > 0) {
        const Vector2 position = player.position.get(world, id);
        entries_[index] = {id, position, world.get(id, player.height)};
        mark_strips(x_strips_, position.x, index);
        mark_strips(y_strips_, position.y, index);
        ++index;
      }
    });
  }

  // False if no player is within kMaxRadius of `point`. Takes no branch.
  [[nodiscard]] bool has_candidates(Vector2 point) const {
    std::uint64_t bits = 0;
    for (std::size_t word = 0; word < std::tuple_size_v<Mask>; ++word) {
      bits |= x_strips_[get_strip(point.x)][word] & y_strips_[get_strip(point.y)][word];
    }
    return bits != 0;
  }

  // Calls `visit(const Entry&)` for each player within `radius` of `point`, in index order.
  template <class Visitor>
  void for_each_within(Vector2 point, std::int32_t radius, Visitor visit) const {
    const Mask& x_mask = x_strips_[get_strip(point.x)];
    const Mask& y_mask = y_strips_[get_strip(point.y)];
    for (std::size_t word = 0; word < x_mask.size(); ++word) {
      for (std::uint64_t bits = x_mask[word] & y_mask[word]; bits != 0; bits &= bits - 1) {
        const Entry& entry = entries_[word * 64 + static_cast<std::size_t>(std::countr_zero(bits))];
        if (is_within(entry.position - point, radius)) {
          visit(entry);
        }
      }
    }
  }

 private:
  static constexpr std::size_t kStripCount = 128;
  static constexpr std::int32_t kStripWidth = 2 * kMeter;
  static_assert(kMaxRadius <= kStripWidth, "mark_strips would skip a strip");
  using Mask = std::array<std::uint64_t, tickwire::kMaxPlayerCount / 64>;
  using Strips = std::array<Mask, kStripCount>;

  static std::size_t get_strip(std::int32_t coordinate) {
    return static_cast<std::uint32_t>(coordinate) / kStripWidth % kStripCount;
  }
  static void mark_strips(Strips& strips, std::int32_t coordinate, std::size_t index) {
    for (const std::int32_t offset : {-kMaxRadius, 0, kMaxRadius}) {
      strips[get_strip(coordinate + offset)][index / 64] |= std::uint64_t{1} << (index % 64);
    }
  }

  std::array<Entry, tickwire::kMaxPlayerCount> entries_;
  Strips x_strips_{};
  Strips y_strips_{};
};

}  // namespace arena
