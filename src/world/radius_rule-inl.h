// The arithmetic that defines the radius rule. Compiled once per instruction set.
#if defined(TICKWIRE_WORLD_RADIUS_RULE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_WORLD_RADIUS_RULE_INL_H
#undef TICKWIRE_WORLD_RADIUS_RULE_INL_H
#else
#define TICKWIRE_WORLD_RADIUS_RULE_INL_H
#endif

#include "world/radius_rule.h"
#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// The first two position columns of a type.
class Axes {
 public:
  HWY_INLINE Axes(const World& world, const TypeInfo& type)
      : values_{world.get_column(type.position[0]).data(),
                world.get_column(type.position[1]).data()},
        precisions_{type.position_precisions[0], type.position_precisions[1]} {}

  // The vector form of FloatField::dequantize.
  [[nodiscard]] HWY_INLINE hn::Vec<FloatTag> load_coordinates(std::size_t axis,
                                                              std::size_t slot) const {
    const IntVector stored = hn::LoadU(IntTag(), values_[axis] + slot);
    return precisions_[axis] == 0
               ? hn::BitCast(FloatTag(), stored)
               : hn::ConvertTo(FloatTag(), stored) * hn::Set(FloatTag(), precisions_[axis]);
  }

  // Returns the slots of a block that are within `radius` of `centre`.
  [[nodiscard]] HWY_INLINE std::uint64_t select_block(std::size_t block, Point centre,
                                                      float radius) const {
    const FloatTag tag;
    std::uint64_t bits = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
      const auto x = load_coordinates(0, block * 64 + lane) - hn::Set(tag, centre[0]);
      const auto y = load_coordinates(1, block * 64 + lane) - hn::Set(tag, centre[1]);
      bits |= to_bits(tag, x * x + y * y <= hn::Set(tag, radius * radius)) << lane;
    }
    return bits;
  }

 private:
  std::array<const std::int32_t*, 2> values_;
  std::array<float, 2> precisions_;
};

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
