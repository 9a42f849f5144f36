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

HWY_INLINE Word sum_lanes(UnsignedVector vector) {
  return hn::GetLane(hn::SumOfLanes(UnsignedTag(), vector));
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

// Overwrites `hashes`, by slot, with the sums over the columns that have `visibility`.
void hash_objects(const World& world, const TypePlan& type, Visibility visibility,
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

Word sum_selected(const std::int32_t* hashes, ConstMaskSpan selected) {
  const UnsignedTag tag;
  UnsignedVector sum = broadcast(0);
  for (std::size_t block = 0; block < selected.size(); ++block) {
    UnsignedVector block_sum = broadcast(0);
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
      block_sum = block_sum + hn::IfThenElseZero(load_lane_mask(tag, &selected[block], lane),
                                                 load_words(hashes + block * 64 + lane));
    }
    sum = sum + block_sum;
  }
  return sum_lanes(sum);
}

// Sums over the selected slots whose key is `key`, and adds them to `matching`.
Word sum_matching(const std::int32_t* hashes, ConstMaskSpan selected, const std::int32_t* keys,
                  Word key, MaskSpan matching) {
  const UnsignedTag tag;
  UnsignedVector sum = broadcast(0);
  for (std::size_t block = 0; block < selected.size(); ++block) {
    std::uint64_t bits = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
      const std::size_t slot = block * 64 + lane;
      const auto is_match = hn::And(load_lane_mask(tag, &selected[block], lane),
                                    load_words(keys + slot) == broadcast(key));
      sum = sum + hn::IfThenElseZero(is_match, load_words(hashes + slot));
      bits |= to_bits(tag, is_match) << lane;
    }
    matching[block] |= bits;
  }
  return sum_lanes(sum);
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(sum_word_hashes);
HWY_EXPORT(hash_objects);
HWY_EXPORT(sum_selected);
HWY_EXPORT(sum_matching);

Word hash_header(const World& world, PlayerIndex viewer) {
  const Viewer& entry = world.get_viewer(viewer);
  const std::uint64_t packed =
      std::uint64_t{std::bit_cast<Word>(entry.avatar)} << 32 | Word{entry.group} << 16 | viewer;
  return static_cast<Word>(Random(Random(world.get_tick()).draw_bits() ^ packed).draw_bits());
}

bool has_columns(const TypePlan& type, Visibility visibility) {
  return std::ranges::any_of(type.private_columns, [&](std::uint8_t column) {
    return type.columns[column].visibility == visibility;
  });
}

}  // namespace

Word compute_view_checksum(const World& view, PlayerIndex viewer) {
  return hash_header(view, viewer) + HWY_DYNAMIC_DISPATCH(sum_word_hashes)(view);
}

ObjectHashes::ObjectHashes(const CodecPlan& plan) : plan_(plan) {
  hashes_.fill(AlignedVector<std::int32_t>(plan.layout->index_count));
}

void ObjectHashes::update(const World& world) {
  for (const TypePlan& type : plan_.types) {
    for (const Visibility visibility : {Visibility::kAll, Visibility::kOwner, Visibility::kGroup}) {
      if (visibility == Visibility::kAll || has_columns(type, visibility)) {
        std::int32_t* hashes = hashes_[static_cast<std::size_t>(visibility)].data();
        HWY_DYNAMIC_DISPATCH(hash_objects)(world, type, visibility,
                                           hashes + type.range.first_index);
      }
    }
  }
}

Word ObjectHashes::sum_view(const World& world, PlayerIndex viewer, ConstMaskSpan visible,
                            MaskSpan entitled) const {
  Word sum =
      hash_header(world, viewer) + HWY_DYNAMIC_DISPATCH(sum_selected)(hashes_[0].data(), visible);
  std::ranges::fill(entitled, 0);
  const GroupId group = world.get_viewer(viewer).group;
  for (const TypePlan& type : plan_.types) {
    const auto add_matching = [&](Visibility visibility, std::uint8_t key_column, Word key) {
      sum += HWY_DYNAMIC_DISPATCH(sum_matching)(
          hashes_[static_cast<std::size_t>(visibility)].data() + type.range.first_index,
          get_blocks(visible, type.range), world.get_column({type.id, key_column}).data(), key,
          get_blocks(entitled, type.range));
    };
    if (has_columns(type, Visibility::kOwner)) {
      add_matching(Visibility::kOwner, *type.owner_column, viewer + 1U);
    }
    if (group != kNoGroup && has_columns(type, Visibility::kGroup)) {
      add_matching(Visibility::kGroup, *type.group_column, group);
    }
  }
  return sum;
}

}  // namespace tickwire
#endif
