#include "snapshot/encoder/object_hashes.h"

#include <algorithm>
#include <cstring>

#include "snapshot/format/view_checksum.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/object_hashes.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/bit_list-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// Adds those of the values at `hashes + lane` to `sum` whose bit of `word` is set.
HWY_INLINE UnsignedVector add_selected(UnsignedVector sum, const std::int32_t* hashes,
                                       const std::uint64_t& word, std::size_t lane) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  __mmask16 is_selected;
  // GCC would load it through a general register.
  asm("kmovw %1, %0"
      : "=k"(is_selected)
      : "m"(reinterpret_cast<const char(*)[2]>(&word)[lane / 16]));
  return {_mm512_mask_add_epi32(sum.raw, is_selected, sum.raw, load_words(hashes + lane).raw)};
#else
  const UnsignedTag tag;
  Word bits;
  std::memcpy(&bits, reinterpret_cast<const char*>(&word) + lane / 32 * sizeof bits, sizeof bits);
  const auto top_bits =
      hn::BitCast(IntTag(), broadcast(bits) << (broadcast(31) - hn::Iota(tag, lane % 32)));
#if HWY_TARGET == HWY_AVX2
  return sum + UnsignedVector{_mm256_maskload_epi32(hashes + lane, top_bits.raw)};
#else
  return sum + (load_words(hashes + lane) & hn::BitCast(tag, hn::BroadcastSignBit(top_bits)));
#endif
#endif
}

Word sum_selected(const std::int32_t* hashes, ConstMaskSpan selected) {
  const std::size_t lane_count = hn::Lanes(UnsignedTag());
  std::array sums{broadcast(0), broadcast(0), broadcast(0), broadcast(0)};
  for (const std::uint64_t& word : selected) {
    for (std::size_t lane = 0; lane < 64; lane += lane_count) {
      UnsignedVector& sum = sums[lane / lane_count % sums.size()];
      sum = add_selected(sum, hashes, word, lane);
    }
    hashes += 64;
  }
  return sum_lanes(sums[0] + sums[1] + sums[2] + sums[3]);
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

// Lists the slots that are in `changed` or have an owner-only value other than zero.
std::span<const std::uint16_t> list_owned_slots(const World& world, const TypePlan& type,
                                                ConstMaskSpan changed, std::uint16_t* output) {
  MaskBuffer buffer;
  const MaskSpan slots = std::span(buffer).first(changed.size());
  std::ranges::copy(changed, slots.begin());
  for (const std::uint8_t index : type.private_columns) {
    const ColumnPlan& column = type.columns[index];
    if (column.visibility == Visibility::kOwner) {
      add_nonzero_slots(world.get_words().data() + column.first_word, column.value_mask, slots);
    }
  }
  return list_bits(slots, output);
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(sum_selected);
HWY_EXPORT(sum_matching);
HWY_EXPORT(list_owned_slots);

bool has_columns(const TypePlan& type, Visibility visibility) {
  return std::ranges::any_of(type.private_columns, [&](std::uint8_t column) {
    return type.columns[column].visibility == visibility;
  });
}

}  // namespace

void ObjectHashes::sum_views(const CodecPlan& plan, const World& world,
                             ConstMaskSpan private_changes, std::span<ClientView> views) {
  grow_to(hashes_, plan.layout->index_count);
  grow_to(slots_, plan.layout->index_count + kListPadding);
  for (const TypePlan& type : plan.types) {
    hash_objects(world, type, Visibility::kAll, hashes_.data() + type.range.first_index);
  }
  views_by_owner_.fill(nullptr);
  for (ClientView& view : views) {
    view.checksum = hash_view_header(world, view.viewer) +
                    HWY_DYNAMIC_DISPATCH(sum_selected)(hashes_.data(), view.visible);
    std::ranges::fill(view.private_visible, 0);
    check(std::exchange(views_by_owner_[view.viewer + 1], &view) == nullptr,
          "two requests of one call have the same viewer");
  }
  for (const ClientView& view : views) {
    if (world.get_viewer(view.viewer).shares_owner_fields()) {
      views_by_owner_[view.viewer + 1] = nullptr;
    }
  }
  for (const TypePlan& type : plan.types) {
    if (has_columns(type, Visibility::kOwner)) {
      add_owner_columns(world, type, private_changes);
      add_followed_owner_columns(world, type, views);
    }
    if (has_columns(type, Visibility::kGroup)) {
      add_group_columns(world, type, views);
    }
  }
}

// An object has one owner, so this visits each object once instead of once per view.
void ObjectHashes::add_owner_columns(const World& world, const TypePlan& type,
                                     ConstMaskSpan private_changes) {
  hash_objects(world, type, Visibility::kOwner, hashes_.data());
  for (const std::size_t slot : HWY_DYNAMIC_DISPATCH(list_owned_slots)(
           world, type, get_blocks(private_changes, type.range), slots_.data())) {
    const Word owner = type.get_word(world, *type.owner_column, slot);
    if (ClientView* view = owner < views_by_owner_.size() ? views_by_owner_[owner] : nullptr) {
      const std::size_t block = (type.range.first_index + slot) / 64;
      const std::uint64_t bit = view->visible[block] & std::uint64_t{1} << (slot % 64);
      view->private_visible[block] |= bit;
      view->checksum += static_cast<Word>(hashes_[slot]) * (bit != 0 ? 1 : 0);
    }
  }
}

// Requires the hashes that `add_owner_columns` has left.
void ObjectHashes::add_followed_owner_columns(const World& world, const TypePlan& type,
                                              std::span<ClientView> views) {
  for (ClientView& view : views) {
    if (views_by_owner_[view.viewer + 1] == nullptr) {
      view.checksum += HWY_DYNAMIC_DISPATCH(sum_matching)(
          hashes_.data(), get_blocks(view.visible, type.range),
          world.get_column({type.id, *type.owner_column}).data(),
          world.get_viewer(view.viewer).get_followed_player() + 1U,
          get_blocks(view.private_visible, type.range));
    }
  }
}

void ObjectHashes::add_group_columns(const World& world, const TypePlan& type,
                                     std::span<ClientView> views) {
  hash_objects(world, type, Visibility::kGroup, hashes_.data());
  for (ClientView& view : views) {
    if (const GroupId group = world.get_viewer(view.viewer).group; group != kNoGroup) {
      view.checksum +=
          HWY_DYNAMIC_DISPATCH(sum_matching)(hashes_.data(), get_blocks(view.visible, type.range),
                                             world.get_column({type.id, *type.group_column}).data(),
                                             group, get_blocks(view.private_visible, type.range));
    }
  }
}

}  // namespace tickwire
#endif
