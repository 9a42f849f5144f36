#include "line_of_sight.h"

#include <cstdlib>

#include "schema.h"

namespace shooter {
namespace {

// Visits the tiles that the line between the two tiles' centres crosses. Where the line passes
// exactly through a corner, either tile at that corner lets it pass.
bool is_line_clear(const Map& map, int from_tile, int to_tile) {
  const int width = map.get_width();
  const int delta_x = to_tile % width - from_tile % width;
  const int delta_y = to_tile / width - from_tile / width;
  const int step_x = delta_x > 0 ? 1 : -1;
  const int step_y = delta_y > 0 ? width : -width;
  int error = std::abs(delta_x) - std::abs(delta_y);
  int tile = from_tile;
  while (tile != to_tile && !map.is_wall(tile)) {
    if (error > 0 || (error == 0 && !map.is_wall(tile + step_x))) {
      tile += step_x;
      error -= 2 * std::abs(delta_y);
    } else {
      tile += step_y;
      error += 2 * std::abs(delta_x);
    }
  }
  return tile == to_tile;
}

// A rule must depend only on the World and on constants of the match, so it cannot cast rays in the
// b2World. It reads a table of tile pairs instead, which is also much faster.
class LineOfSightRule final : public RelevanceRule {
 public:
  explicit LineOfSightRule(const Map& map)
      : tile_count_(map.get_tile_count()), is_visible_(tile_count_ * tile_count_) {
    const auto list_floor_around = [&](int tile) {
      std::vector<int> tiles{tile, tile - 1, tile + 1, tile - map.get_width(),
                             tile + map.get_width()};
      std::erase_if(tiles, [&](int neighbour) { return map.is_wall(neighbour); });
      return tiles;
    };
    std::vector<std::vector<int>> margins(tile_count_);
    for (const int tile : map.get_floor_tiles()) {
      margins[tile] = list_floor_around(tile);
    }
    for (const int from_tile : map.get_floor_tiles()) {
      for (const int to_tile : map.get_floor_tiles()) {
        if (is_line_clear(map, from_tile, to_tile)) {
          mark_visible(margins[from_tile], margins[to_tile]);
        }
      }
    }
  }

  void select_objects(const World& world, PlayerIndex viewer, ObjectMask& mask) const override {
    const ObjectId avatar = world.get_viewer(viewer).avatar;
    if (!world.contains(avatar)) {
      std::ranges::fill(mask.get_words(), ~std::uint64_t{0});
      return;
    }
    const std::uint8_t* const is_tile_visible =
        &is_visible_[world.get(avatar, kSchema.player.tile) * tile_count_];
    for (const BodyFields* fields : {&kSchema.player, &kSchema.crate, &kSchema.bullet}) {
      const std::span tiles = world.get_column(fields->tile);
      const std::size_t first_word = world.get_range(fields->type).first_index / 64;
      for (std::size_t word = 0; word < tiles.size() / 64; ++word) {
        std::uint64_t bits = 0;
        for (std::size_t bit = 0; bit < 64; ++bit) {
          bits |= std::uint64_t{is_tile_visible[tiles[word * 64 + bit]]} << bit;
        }
        mask.get_words()[first_word + word] = bits;
      }
    }
  }

 private:
  void mark_visible(const std::vector<int>& from_tiles, const std::vector<int>& to_tiles) {
    for (const int from_tile : from_tiles) {
      for (const int to_tile : to_tiles) {
        is_visible_[from_tile * tile_count_ + to_tile] = 1;
      }
    }
  }

  std::size_t tile_count_;
  std::vector<std::uint8_t> is_visible_;  // By the viewer's tile, and then by the body's.
};

}  // namespace

std::shared_ptr<const RelevanceRule> make_line_of_sight_rule(const Map& map) {
  return std::make_shared<LineOfSightRule>(map);
}

}  // namespace shooter
