#include "snapshot/format/view_checksum.h"

#include <algorithm>

#include "common/bit_stream.h"
#include "tickwire/random.h"
#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/format/view_checksum.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

// The key of object `n` is (2n + 1) times this odd number.
constexpr Word kKeyFactor = 0x9e3779b1;
constexpr Word kMixFactor = 0x85ebca6b;

// A bijection for odd `factors`, which maps zero to zero.
HWY_INLINE UnsignedVector mix_lanes(UnsignedVector values, UnsignedVector factors) {
  const UnsignedVector products = values * factors;
  return products ^ hn::ShiftRight<15>(products);
}

// Calls `consume(hashes, slot)` for each vector of slots, unless the type has nothing to hash. An
// object's hash absorbs one column after another, so a change of any one word changes it.
template <class Consumer>
HWY_INLINE void hash_columns(const World& world, const TypePlan& type, Visibility visibility,
                             Consumer consume) {
  std::array<const std::int32_t*, kMaxColumnsPerType> columns;
  std::size_t column_count = 0;
  const bool is_public = visibility == Visibility::kAll;
  for (const std::uint8_t index : is_public ? type.public_columns : type.private_columns) {
    if (type.columns[index].visibility == visibility) {
      columns[column_count++] = world.get_words().data() + type.columns[index].first_word;
    }
  }
  if (!is_public && column_count == 0) {
    return;
  }
  const UnsignedTag tag;
  const std::size_t lane_count = hn::Lanes(tag);
  const TypeRange range = type.range;
  const std::uint16_t* const generations =
      WorldAccess::get_generations(world).data() + range.first_index;
  const UnsignedVector factors = broadcast(kMixFactor);
  const auto start_hashes = [&](std::size_t slot) HWY_ATTR {
    const hn::Rebind<std::uint16_t, UnsignedTag> narrow_tag;
    return is_public
               ? mix_lanes(hn::PromoteTo(tag, hn::LoadU(narrow_tag, generations + slot)), factors)
               : hn::Zero(tag);
  };
  UnsignedVector keys =
      (hn::Iota(tag, static_cast<Word>(range.first_index)) * broadcast(2) + broadcast(1)) *
      broadcast(kKeyFactor);
  const auto finish_hashes = [&](UnsignedVector hashes, std::size_t slot) HWY_ATTR {
    consume(mix_lanes(hashes, keys), slot);
    keys = keys + broadcast(static_cast<Word>(2 * lane_count) * kKeyFactor);
  };
  // Four independent chains hide the latency of the multiplication.
  for (std::size_t slot = 0; slot < range.stride; slot += 4 * lane_count) {
    UnsignedVector first = start_hashes(slot);
    UnsignedVector second = start_hashes(slot + lane_count);
    UnsignedVector third = start_hashes(slot + 2 * lane_count);
    UnsignedVector fourth = start_hashes(slot + 3 * lane_count);
    for (const std::int32_t* const column : std::span(columns).first(column_count)) {
      first = mix_lanes(first + load_words(column + slot), factors);
      second = mix_lanes(second + load_words(column + slot + lane_count), factors);
      third = mix_lanes(third + load_words(column + slot + 2 * lane_count), factors);
      fourth = mix_lanes(fourth + load_words(column + slot + 3 * lane_count), factors);
    }
    finish_hashes(first, slot);
    finish_hashes(second, slot + lane_count);
    finish_hashes(third, slot + 2 * lane_count);
    finish_hashes(fourth, slot + 3 * lane_count);
  }
}

}  // namespace

Word sum_object_hashes(const CodecPlan& plan, const World& view) {
  UnsignedVector sum = broadcast(0);
  for (const TypePlan& type : plan.types) {
    for (const Visibility visibility : {Visibility::kAll, Visibility::kOwner, Visibility::kGroup}) {
      hash_columns(view, type, visibility,
                   [&](UnsignedVector hashes, std::size_t /*slot*/)
                       HWY_ATTR { sum = sum + hashes; });
    }
  }
  return sum_lanes(sum);
}

void hash_slots(const World& world, const TypePlan& type, Visibility visibility,
                std::int32_t* output) {
  hash_columns(world, type, visibility, [&](UnsignedVector hashes, std::size_t slot) HWY_ATTR {
    store_words(hashes, output + slot);
  });
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(sum_object_hashes);
HWY_EXPORT(hash_slots);

}  // namespace

Word hash_view_header(const World& world, PlayerIndex viewer) {
  const Viewer& entry = world.get_viewer(viewer);
  const std::uint64_t packed =
      std::uint64_t{std::bit_cast<Word>(entry.avatar)} << 32 | Word{entry.group} << 16 | viewer;
  return static_cast<Word>(Random(Random(world.get_tick()).draw_bits() ^ packed).draw_bits());
}

Word compute_view_checksum(const CodecPlan& plan, const World& view, PlayerIndex viewer) {
  return hash_view_header(view, viewer) + HWY_DYNAMIC_DISPATCH(sum_object_hashes)(plan, view);
}

void hash_objects(const World& world, const TypePlan& type, Visibility visibility,
                  std::int32_t* hashes) {
  HWY_DYNAMIC_DISPATCH(hash_slots)(world, type, visibility, hashes);
}

}  // namespace tickwire
#endif
