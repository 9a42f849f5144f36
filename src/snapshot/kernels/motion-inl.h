// The motion model for a vector of objects. Compiled once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_MOTION_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_MOTION_INL_H
#undef TICKWIRE_SNAPSHOT_MOTION_INL_H
#else
#define TICKWIRE_SNAPSHOT_MOTION_INL_H
#endif

#include "snapshot/format/codec_plan.h"
#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// The vector form of Motion::compute_travel.
HWY_INLINE UnsignedVector compute_travels(const Motion& motion, UnsignedVector velocities,
                                          UnsignedVector ages) {
#if HWY_TARGET == HWY_SCALAR
  return broadcast(motion.compute_travel(hn::GetLane(velocities), hn::GetLane(ages)));
#else
  const UnsignedVector sums =
      velocities * ages + broadcast(motion.acceleration) * hn::ShiftRight<1>(ages * ages + ages);
  if (motion.shift == 0) {
    return sums * broadcast(static_cast<Word>(motion.multiplier));
  }
  // The shift is below 32, so the 32 bits of the result need no sign extension of the product.
  const hn::Repartition<std::uint64_t, UnsignedTag> wide_tag;
  const auto multiply_low_halves = [&](hn::Vec<decltype(wide_tag)> pairs) HWY_ATTR {
    return hn::BitCast(wide_tag, hn::MulEven(hn::BitCast(IntTag(), pairs),
                                             hn::Set(IntTag(), motion.multiplier))) +
           hn::Set(wide_tag, std::uint64_t{1} << motion.shift >> 1);
  };
  const auto pairs = hn::BitCast(wide_tag, sums);
  const auto shift = static_cast<int>(motion.shift);
  const auto even = hn::ShiftRightSame(multiply_low_halves(pairs), shift);
  const auto odd = hn::ShiftLeftSame(multiply_low_halves(hn::ShiftRight<32>(pairs)), 32 - shift);
  return hn::OddEven(hn::BitCast(UnsignedTag(), odd), hn::BitCast(UnsignedTag(), even));
#endif
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
