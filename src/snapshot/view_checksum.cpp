#include "snapshot/view_checksum.h"

#include <algorithm>

#include "common/bit_stream.h"
#include "tickwire/random.h"
#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/view_checksum.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

// The key of word `n` is (2n + 1) times this odd number. Generations follow the words of the world.
constexpr Word kKeyFactor = 0x9e3779b1;
constexpr Word kMixFactor = 0x85ebca6b;

// A bijection of `values` for each word index, which maps zero to zero.
HWY_INLINE UnsignedVector hash_words(UnsignedVector values, std::size_t first_word) {
  const UnsignedVector keys = hn::Iota(UnsignedTag(), 0) * broadcast(2 * kKeyFactor) +
                              broadcast(static_cast<Word>(2 * first_word + 1) * kKeyFactor);
  UnsignedVector hashes = values * keys;
  hashes = (hashes ^ hn::ShiftRight<16>(hashes)) * broadcast(kMixFactor);
  return hashes ^ hn::ShiftRight<15>(hashes);
}

HWY_INLINE UnsignedVector hash_generations(const World& world, std::size_t index) {
  const hn::Rebind<std::uint16_t, UnsignedTag> narrow_tag;
  const auto generations = hn::LoadU(narrow_tag, &WorldAccess::get_generations(world)[index]);
  return hash_words(hn::PromoteTo(UnsignedTag(), generations), world.get_words().size() + index);
}

}  // namespace

Word sum_word_hashes(const World& view) {
  const std::size_t lane_count = hn::Lanes(UnsignedTag());
  const std::span words = view.get_words();
  UnsignedVector sum = broadcast(0);
  for (std::size_t word = 0; word < words.size(); word += lane_count) {
    sum = sum + hash_words(load_words(&words[word]), word);
  }
  for (std::size_t index = 0; index < view.get_layout().index_count; index += lane_count) {
    sum = sum + hash_generations(view, index);
  }
  return sum_lanes(sum);
}

void hash_slots(const World& world, const TypePlan& type, Visibility visibility,
                std::int32_t* hashes) {
  const std::size_t lane_count = hn::Lanes(UnsignedTag());
  const std::size_t stride = type.range.stride;
  for (std::size_t slot = 0; slot < stride; slot += lane_count) {
    store_words(visibility == Visibility::kAll
                    ? hash_generations(world, type.range.first_index + slot)
                    : broadcast(0),
                hashes + slot);
  }
  for (const ColumnPlan& column : type.columns) {
    if (column.visibility != visibility) {
      continue;
    }
    const std::size_t first_word = column.first_word;
    const std::int32_t* values = world.get_words().data() + first_word;
    for (std::size_t slot = 0; slot < stride; slot += lane_count) {
      store_words(
          load_words(hashes + slot) + hash_words(load_words(values + slot), first_word + slot),
          hashes + slot);
    }
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(sum_word_hashes);
HWY_EXPORT(hash_slots);

}  // namespace

Word hash_view_header(const World& world, PlayerIndex viewer) {
  const Viewer& entry = world.get_viewer(viewer);
  const std::uint64_t packed =
      std::uint64_t{std::bit_cast<Word>(entry.avatar)} << 32 | Word{entry.group} << 16 | viewer;
  return static_cast<Word>(Random(Random(world.get_tick()).draw_bits() ^ packed).draw_bits());
}

Word compute_view_checksum(const World& view, PlayerIndex viewer) {
  return hash_view_header(view, viewer) + HWY_DYNAMIC_DISPATCH(sum_word_hashes)(view);
}

void hash_objects(const World& world, const TypePlan& type, Visibility visibility,
                  std::int32_t* hashes) {
  HWY_DYNAMIC_DISPATCH(hash_slots)(world, type, visibility, hashes);
}

}  // namespace tickwire
#endif
