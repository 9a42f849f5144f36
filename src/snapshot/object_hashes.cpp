#include "snapshot/object_hashes.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "snapshot/view_checksum.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/object_hashes.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/bit_list-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

Word sum_selected(const std::int32_t* hashes, ConstMaskSpan selected) {
  const UnsignedTag tag;
  std::array<Word, 32> shifts;  // Moves the bit of each lane to the top.
  std::iota(shifts.rbegin(), shifts.rend(), 0);
  UnsignedVector sum = broadcast(0);
  UnsignedVector other_sum = broadcast(0);
#pragma GCC unroll 2
  for (std::size_t half = 0; half < 2 * selected.size(); ++half, hashes += 32) {
    Word bits;
    std::memcpy(&bits, reinterpret_cast<const char*>(selected.data()) + half * 4, sizeof bits);
    for (std::size_t lane = 0; lane < 32; lane += hn::Lanes(tag)) {
      const UnsignedVector values = load_words(hashes + lane);
      if constexpr (HWY_MAX_BYTES >= 64) {
        sum = hn::IfThenElse(load_lane_mask(tag, selected.data(), half * 32 + lane), sum + values,
                             sum);
      } else {
        const auto top_bits =
            hn::BitCast(IntTag(), broadcast(bits) << hn::LoadU(tag, &shifts[lane]));
        sum = sum + (values & hn::BitCast(tag, hn::BroadcastSignBit(top_bits)));
      }
      std::swap(sum, other_sum);
    }
  }
  return sum_lanes(sum + other_sum);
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
    std::ranges::fill(view.entitled, 0);
    check(std::exchange(views_by_owner_[view.viewer + 1], &view) == nullptr,
          "two requests of one call have the same viewer");
  }
  for (const TypePlan& type : plan.types) {
    if (has_columns(type, Visibility::kOwner)) {
      add_owner_columns(world, type, private_changes);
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
      view->entitled[block] |= bit;
      view->checksum += static_cast<Word>(hashes_[slot]) * (bit != 0 ? 1 : 0);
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
                                             group, get_blocks(view.entitled, type.range));
    }
  }
}

}  // namespace tickwire
#endif
