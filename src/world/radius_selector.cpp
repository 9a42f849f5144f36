#include "world/radius_selector.h"

#include <algorithm>
#include <cmath>

#include "world/pages.h"
#include "world/view.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "world/radius_selector.cpp"
#include <hwy/foreach_target.h>

#include "world/radius_rule-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// A coordinate beyond the grid, or one that is not a number, goes to its border.
void fill_grid_blocks(const TypeInfo& type, const RadiusSelector::Grid& grid,
                      std::span<RadiusSelector::Block> blocks) {
  const FloatTag tag;
  const Axes axes(*grid.world, type);
  const auto border = hn::Set(tag, INT16_MAX);
  for (std::size_t block = 0; block < blocks.size(); ++block) {
    for (std::size_t axis = 0; axis < 2; ++axis) {
      alignas(64) std::array<std::int32_t, 64> coordinates;
      for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
        const auto scaled =
            (axes.load_coordinates(axis, block * 64 + lane) - hn::Set(tag, grid.origin[axis])) *
            hn::Set(tag, grid.scale);
        hn::Store(hn::NearestInt(hn::IfThenElse(hn::Abs(scaled) < border, scaled, border)),
                  IntTag(), &coordinates[lane]);
      }
      for (std::size_t pair = 0; pair < 32; ++pair) {
        auto& output = blocks[block].grid_coordinates[axis];
        output[pair] = static_cast<std::int16_t>(coordinates[2 * pair]);
        output[32 + pair] = static_cast<std::int16_t>(coordinates[2 * pair + 1]);
      }
    }
  }
}

HWY_NOINLINE std::uint64_t select_edge_block(const RadiusSelector::Grid& grid, std::size_t block,
                                             Point centre) {
  const WorldLayout& layout = grid.world->get_layout();
  const TypeId type = layout.block_types[block];
  const TypeInfo& info = layout.schema->get_type(type);
  return info.position.empty()
             ? 0
             : Axes(*grid.world, info)
                   .select_block(block - layout.ranges[type.index].first_index / 64, centre,
                                 grid.radius);
}

void select_on_grid(const RadiusSelector::Grid& grid, Point centre, MaskSpan mask) {
#if HWY_TARGET == HWY_SCALAR
  for (std::size_t block = 0; block < mask.size(); ++block) {
    mask[block] = select_edge_block(grid, block, centre);
  }
#else
  const hn::CappedTag<std::int16_t, 32> tag;
  const hn::RebindToUnsigned<decltype(tag)> unsigned_tag;
  const hn::Repartition<std::int8_t, decltype(tag)> byte_tag;
  const auto quantize = [&](std::size_t axis) HWY_ATTR {
    return hn::Set(tag, static_cast<std::int16_t>(
                            std::nearbyint((centre[axis] - grid.origin[axis]) * grid.scale)));
  };
  const auto centre_x = quantize(0);
  const auto centre_y = quantize(1);
  const auto edge_start = hn::Set(tag, grid.edge_start);
  const auto edge_width = hn::Set(unsigned_tag, grid.edge_width);
  const auto high_bytes = hn::Set(unsigned_tag, 0xff00);
  const RadiusSelector::Block* blocks = grid.blocks.data();
  for (std::size_t block = 0; block < mask.size(); ++block) {
    // Negative within the radius, and small on the edge.
    const auto measure_excess = [&](std::size_t lane) HWY_ATTR {
      const auto& [x_values, y_values] = blocks[block].grid_coordinates;
      const auto x = hn::SaturatedSub(centre_x, hn::Load(tag, &x_values[lane]));
      const auto y = hn::SaturatedSub(centre_y, hn::Load(tag, &y_values[lane]));
      return hn::BitCast(unsigned_tag,
                         hn::SaturatedAdd(hn::MulHigh(x, x) - edge_start, hn::MulHigh(y, y)));
    };
    std::uint64_t bits = 0;
    auto least_excess = hn::Set(unsigned_tag, UINT16_MAX);
    for (std::size_t pair = 0; pair < 32; pair += hn::Lanes(tag)) {
      const auto even = measure_excess(pair);
      const auto odd = measure_excess(32 + pair);
      least_excess = hn::Min(least_excess, hn::Min(even, odd));
      const auto signs = hn::BitCast(byte_tag, hn::ShiftRight<8>(even) | (odd & high_bytes));
      bits |= to_bits(byte_tag, signs < hn::Zero(byte_tag)) << 2 * pair;
    }
    const bool has_edge =
        !hn::AllFalse(unsigned_tag, hn::Min(least_excess, edge_width) == least_excess);
    mask[block] = HWY_UNLIKELY(has_edge) ? select_edge_block(grid, block, centre) : bits;
  }
#endif
  const std::uint64_t* alive = grid.world->get_alive_mask().get_words().data();
  const std::uint64_t* always_selected = grid.always_selected.data();
  for (std::size_t block = 0; block < mask.size(); ++block) {
    mask[block] = (mask[block] & alive[block]) | always_selected[block];
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(fill_grid_blocks);
HWY_EXPORT(select_on_grid);

constexpr std::size_t kMinViewerCount = 6;
// Every view lies this far from the origin at most, which leaves a margin to the border.
constexpr float kMaxGridCoordinate = 32000;
// Rounding moves a distance on the grid by less than this.
constexpr double kMaxGridError = 2;
// Between these lengths, a square neither overflows nor loses precision.
constexpr float kMinLength = 1e-15F;
constexpr float kMaxLength = 1e15F;

// Sets the centres, the origin, the scale and the edge. Returns false if there is no such grid.
bool fit_grid(RadiusSelector::Grid& grid) {
  Point low{kMaxLength, kMaxLength};
  Point high{-kMaxLength, -kMaxLength};
  grid.centres.resize(grid.world->get_layout().viewer_capacity);
  for (std::size_t viewer = 0; viewer < grid.centres.size(); ++viewer) {
    const std::optional<Point>& centre = grid.centres[viewer] =
        find_view_centre(*grid.world, static_cast<PlayerIndex>(viewer));
    for (std::size_t axis = 0; centre && axis < 2; ++axis) {
      if (!(std::abs((*centre)[axis]) < kMaxLength)) {
        return false;
      }
      low[axis] = std::min(low[axis], (*centre)[axis]);
      high[axis] = std::max(high[axis], (*centre)[axis]);
    }
  }
  if (low[0] > high[0] || !(grid.radius > kMinLength && grid.radius < kMaxLength)) {
    return false;
  }
  float reach = 0;
  for (std::size_t axis = 0; axis < 2; ++axis) {
    grid.origin[axis] = (low[axis] + high[axis]) / 2;
    reach = std::max({reach, high[axis] - grid.origin[axis], grid.origin[axis] - low[axis]});
  }
  grid.scale = kMaxGridCoordinate / (reach + grid.radius);
  const auto square_radius = [&](double error) {
    const double radius = std::max(double{grid.radius} * grid.scale + error, 0.0);
    return static_cast<int>(radius * radius / (1 << 16));
  };
  // The sum of two truncated squares is too small by less than 2.
  grid.edge_start = static_cast<std::int16_t>(square_radius(-kMaxGridError) - 1);
  grid.edge_width = static_cast<std::uint16_t>(square_radius(kMaxGridError) - grid.edge_start);
  return true;
}

}  // namespace

bool RadiusSelector::prepare(const World& world, const RelevanceRule& rule,
                             std::size_t viewer_count) {
  const auto* radius_rule = dynamic_cast<const RadiusRule*>(&rule);
  if (radius_rule == nullptr || viewer_count < kMinViewerCount) {
    return false;
  }
  grid_.world = &world;
  grid_.radius = radius_rule->get_radius();
  if (!fit_grid(grid_)) {
    return false;
  }
  const ConstMaskSpan alive = world.get_alive_mask().get_words();
  grid_.blocks.resize(std::max(grid_.blocks.size(), alive.size()));
  grid_.always_selected.assign(alive.size(), 0);
  const TypeRange* range = world.get_layout().ranges.data();
  for (const TypeInfo& type : world.get_schema().get_types()) {
    const std::span blocks = get_blocks(std::span(grid_.blocks), *range);
    if (type.position.empty() || type.options.always_relevant) {
      std::ranges::copy(get_blocks(alive, *range),
                        get_blocks(MaskSpan(grid_.always_selected), *range).begin());
      for (Block& block : blocks) {
        block.grid_coordinates[0].fill(INT16_MAX);  // Outside every view, and so on no edge.
      }
    } else {
      HWY_DYNAMIC_DISPATCH(fill_grid_blocks)(type, grid_, blocks);
    }
    ++range;
  }
  return true;
}

void RadiusSelector::select_view_objects(PlayerIndex viewer, MaskSpan mask) const {
  viewer = get_view_source(*grid_.world, viewer);
  if (const std::optional<Point>& centre = grid_.centres[viewer]) {
    HWY_DYNAMIC_DISPATCH(select_on_grid)(grid_, *centre, mask);
  } else {
    std::ranges::copy(grid_.always_selected, mask.begin());
  }
  if (const ObjectId avatar = grid_.world->get_viewer(viewer).avatar;
      grid_.world->contains(avatar)) {
    set_bit(mask, avatar.index);
  }
  copy_mask_to_pages(grid_.world->get_layout(), mask);
}

}  // namespace tickwire
#endif
