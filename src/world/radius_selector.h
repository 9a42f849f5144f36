// Evaluates the radius rule for many viewers of one world.
#pragma once

#include <optional>
#include <vector>

#include "world/bit_set.h"
#include "world/radius_rule.h"

namespace tickwire {

// Its results are exactly those of `select_view_objects`, for half the instructions: it compares
// 16-bit coordinates, and uses the rule's arithmetic only for a block with an object on the edge.
class RadiusSelector {
 public:
  struct alignas(64) Block {
    // By axis: the objects with an even index, then those with an odd one.
    std::array<std::array<std::int16_t, 64>, 2> grid_coordinates;
  };

  // What all viewers share.
  struct Grid {
    const World* world = nullptr;
    float radius = 0;
    Point origin{};
    float scale = 0;
    // A squared distance on the grid, over 2^16, is within the radius below `edge_start`, and
    // outside it above `edge_start + edge_width`.
    std::int16_t edge_start = 0;
    std::uint16_t edge_width = 0;
    std::vector<std::optional<Point>> centres;  // By viewer.
    std::vector<Block> blocks;
    std::vector<std::uint64_t> always_selected;
  };

  // Returns false if `rule` is not from `make_radius_rule`, if `viewer_count` is too small to repay
  // the preparation, or if the viewers do not fit a grid. `world` must stay unchanged while in use.
  [[nodiscard]] bool prepare(const World& world, const RelevanceRule& rule,
                             std::size_t viewer_count);

  // Overwrites `mask`. Requires that the last `prepare` returned true.
  void select_view_objects(PlayerIndex viewer, MaskSpan mask) const;

 private:
  Grid grid_;
};

}  // namespace tickwire
