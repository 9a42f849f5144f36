#include "tickwire/relevance.h"

#include <algorithm>
#include <optional>

#include "world/bit_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "world/relevance.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

namespace {

using Point = std::array<float, 2>;

FloatField get_axis(const TypeInfo& type, std::size_t axis) {
  return {type.position[axis], type.position_precisions[axis]};
}

std::optional<Point> find_centre(const World& world, PlayerIndex viewer) {
  const ObjectId avatar = world.get_viewer(viewer).avatar;
  if (!world.contains(avatar)) {
    return std::nullopt;
  }
  const TypeInfo& type = world.get_schema().get_type(world.get_type(avatar));
  if (type.position.empty()) {
    return std::nullopt;
  }
  return Point{world.get(avatar, get_axis(type, 0)), world.get(avatar, get_axis(type, 1))};
}

// The vector form of FloatField::dequantize.
template <bool IsInteger>
HWY_INLINE hn::Vec<FloatTag> load_coordinates(const std::int32_t* stored, float precision) {
  const IntVector values = hn::LoadU(IntTag(), stored);
  if constexpr (IsInteger) {
    return hn::ConvertTo(FloatTag(), values);
  }
  return precision == 0 ? hn::BitCast(FloatTag(), values)
                        : hn::ConvertTo(FloatTag(), values) * hn::Set(FloatTag(), precision);
}

template <bool IsInteger>
void select_type(const World& world, FloatField x_field, FloatField y_field, Point centre,
                 float radius, MaskSpan mask) {
  const FloatTag tag;
  const std::int32_t* x_values = world.get_column(x_field).data();
  const std::int32_t* y_values = world.get_column(y_field).data();
  const auto limit = hn::Set(tag, radius * radius);
  for (std::size_t block = 0; block < mask.size(); ++block) {
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
      const std::size_t slot = block * 64 + lane;
      const auto x =
          load_coordinates<IsInteger>(x_values + slot, x_field.precision) - hn::Set(tag, centre[0]);
      const auto y =
          load_coordinates<IsInteger>(y_values + slot, y_field.precision) - hn::Set(tag, centre[1]);
      add_lane_bits(tag, x * x + y * y <= limit, &mask[block], lane);
    }
  }
}

}  // namespace

void select_within_radius(const World& world, PlayerIndex viewer, float radius, MaskSpan mask) {
  const std::optional centre = find_centre(world, viewer);
  const TypeRange* range = world.get_layout().ranges.data();
  for (const TypeInfo& type : world.get_schema().get_types()) {
    const MaskSpan blocks = get_blocks(mask, *range++);
    if (type.position.empty()) {
      std::ranges::fill(blocks, ~std::uint64_t{0});
    } else if (centre) {
      const FloatField x = get_axis(type, 0);
      const FloatField y = get_axis(type, 1);
      x.precision == 1 && y.precision == 1
          ? select_type<true>(world, x, y, *centre, radius, blocks)
          : select_type<false>(world, x, y, *centre, radius, blocks);
    }
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(select_within_radius);

class WholeWorldRule final : public RelevanceRule {
 public:
  void select_objects(const World& /*world*/, PlayerIndex /*viewer*/,
                      ObjectMask& mask) const override {
    std::ranges::fill(mask.get_words(), ~std::uint64_t{0});
  }
};

class RadiusRule final : public RelevanceRule {
 public:
  explicit RadiusRule(double radius) : radius_(static_cast<float>(radius)) {}

  void select_objects(const World& world, PlayerIndex viewer, ObjectMask& mask) const override {
    HWY_DYNAMIC_DISPATCH(select_within_radius)(world, viewer, radius_, mask.get_words());
  }

 private:
  float radius_;
};

}  // namespace

std::shared_ptr<const RelevanceRule> make_whole_world_rule() {
  return std::make_shared<WholeWorldRule>();
}

std::shared_ptr<const RelevanceRule> make_radius_rule(double radius) {
  return std::make_shared<RadiusRule>(radius);
}

}  // namespace tickwire
#endif
