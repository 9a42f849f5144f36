// Arrays of vectors. Compiled once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_VECTOR_ARRAY_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_VECTOR_ARRAY_INL_H
#undef TICKWIRE_SNAPSHOT_VECTOR_ARRAY_INL_H
#else
#define TICKWIRE_SNAPSHOT_VECTOR_ARRAY_INL_H
#endif

#include <utility>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

template <class Tag, std::size_t... Index>
HWY_INLINE auto make_zero_vectors(Tag tag, std::index_sequence<Index...> /*indices*/) {
  return std::array{(static_cast<void>(Index), hn::Zero(tag))...};
}

// On Arm, GCC cannot inline a vector's constructor into the default constructor of an array.
template <std::size_t Count, class Tag>
HWY_INLINE auto make_zero_vectors(Tag tag) {
  return make_zero_vectors(tag, std::make_index_sequence<Count>());
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
