// The packed form is the alive mask, then for each type its generations and columns. Each of those
// is a ColumnHeader, then one offset from `base` for each live object.
#include "snapshot/packed_view.h"

#include <algorithm>
#include <cstring>

#include "world/bit_set.h"
#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/packed_view.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

struct ColumnHeader {
  Word base = 0;
  Word offset_bytes = 0;  // 0, 1, 2 or 4.
};

// Returns the size of `count` offsets, padded so that the next header is aligned.
HWY_INLINE std::size_t get_padded_size(std::size_t count, std::size_t offset_bytes) {
  return (count * offset_bytes + sizeof(Word) - 1) / sizeof(Word) * sizeof(Word);
}

template <class Element>
HWY_INLINE UnsignedVector load_widened(const Element* source) {
  if constexpr (sizeof(Element) == sizeof(Word)) {
    return hn::LoadU(UnsignedTag(), reinterpret_cast<const Word*>(source));
  } else {
    return hn::PromoteTo(UnsignedTag(), hn::LoadU(hn::Rebind<Element, UnsignedTag>(), source));
  }
}

// Requires that each lane fits an `Element`.
template <class Element>
HWY_INLINE void store_narrowed(UnsignedVector vector, Element* destination) {
  if constexpr (sizeof(Element) == sizeof(Word)) {
    hn::StoreU(vector, UnsignedTag(), reinterpret_cast<Word*>(destination));
  } else {
    const hn::Rebind<Element, UnsignedTag> tag;
    hn::StoreU(hn::DemoteTo(tag, hn::BitCast(IntTag(), vector)), tag, destination);
  }
}

// The inverse of compress_lanes. The lanes whose bit is not set become zero.
HWY_INLINE UnsignedVector expand_lanes(UnsignedVector vector, std::uint64_t bits) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  return UnsignedVector{_mm512_maskz_expand_epi32(static_cast<__mmask16>(bits), vector.raw)};
#elif HWY_MAX_BYTES <= 32
  // The source lane of each lane, or -1.
  static constexpr auto kSourceLanes = [] {
    std::array<std::array<std::int8_t, 8>, 256> lanes{};
    for (std::size_t mask = 0; mask < lanes.size(); ++mask) {
      for (std::size_t lane = 0, count = 0; lane < 8; ++lane) {
        lanes[mask][lane] = (mask >> lane & 1) != 0 ? static_cast<std::int8_t>(count++) : -1;
      }
    }
    return lanes;
  }();
  const IntTag tag;
  const IntVector lanes =
      hn::PromoteTo(tag, hn::LoadU(hn::Rebind<std::int8_t, IntTag>(), kSourceLanes[bits].data()));
  const IntVector is_free = hn::BroadcastSignBit(lanes);
  return hn::AndNot(
      hn::BitCast(UnsignedTag(), is_free),
      hn::TableLookupLanes(vector, hn::IndicesFromVec(UnsignedTag(), hn::AndNot(is_free, lanes))));
#else
  const UnsignedTag tag;
  std::array<std::int32_t, 16> lanes{};
  for (std::size_t lane = 0; lane < hn::Lanes(tag); ++lane) {
    lanes[lane] = std::popcount(bits & ((std::uint64_t{1} << lane) - 1));
  }
  return hn::IfThenElseZero(to_lane_mask(tag, bits),
                            hn::TableLookupLanes(vector, hn::SetTableIndices(tag, lanes.data())));
#endif
}

// Calls `visit(slot, bits, rank)` for each vector of slots, where `bits` are its live lanes and
// `rank` is the number of live slots before it. Returns the number of live slots.
template <class Visitor>
HWY_INLINE std::size_t for_each_vector(ConstMaskSpan alive, Visitor visit) {
  const std::size_t lane_count = hn::Lanes(UnsignedTag());
  std::size_t rank = 0;
  for (std::size_t block = 0; block < alive.size(); ++block) {
    const std::uint64_t word = alive[block];
    for (std::size_t lane = 0; lane < 64; lane += lane_count) {
      const std::uint64_t bits = word >> lane & ((std::uint64_t{1} << lane_count) - 1);
      visit(block * 64 + lane, bits, rank);
      rank += static_cast<std::size_t>(std::popcount(bits));
    }
  }
  return rank;
}

// `values` is padded to whole vectors with copies of one of them.
HWY_INLINE ColumnHeader measure_range(const std::int32_t* values, std::size_t count) {
  const IntTag tag;
  IntVector min = hn::Load(tag, values);
  IntVector max = min;
  for (std::size_t index = hn::Lanes(tag); index < count; index += hn::Lanes(tag)) {
    min = hn::Min(min, hn::Load(tag, values + index));
    max = hn::Max(max, hn::Load(tag, values + index));
  }
  const auto base = static_cast<Word>(hn::GetLane(hn::MinOfLanes(tag, min)));
  const Word range = static_cast<Word>(hn::GetLane(hn::MaxOfLanes(tag, max))) - base;
  return {base, range == 0 ? 0U : range <= 0xff ? 1U : range <= 0xffff ? 2U : 4U};
}

template <class Offset>
HWY_INLINE void write_offsets(const std::int32_t* values, std::size_t count, Word base,
                              std::byte* output) {
  const std::size_t lane_count = hn::Lanes(UnsignedTag());
  for (std::size_t index = 0; index < count; index += lane_count) {
    store_narrowed(load_words(values + index) - broadcast(base),
                   reinterpret_cast<Offset*>(output) + index);
  }
}

// Returns the end of the packed column, and may write one vector beyond it.
template <class Value>
std::byte* pack_column(ConstMaskSpan alive, const Value* HWY_RESTRICT column,
                       std::int32_t* HWY_RESTRICT live_values, std::byte* HWY_RESTRICT output) {
  const std::size_t count =
      for_each_vector(alive, [&](std::size_t slot, std::uint64_t bits, std::size_t rank) HWY_ATTR {
        store_words(compress_lanes(load_widened(column + slot), bits), live_values + rank);
      });
  store_words(broadcast(static_cast<Word>(live_values[0])), live_values + count);
  const ColumnHeader header = measure_range(live_values, count);
  std::memcpy(output, &header, sizeof header);
  output += sizeof header;
  if (header.offset_bytes == 1) {
    write_offsets<std::uint8_t>(live_values, count, header.base, output);
  } else if (header.offset_bytes == 2) {
    write_offsets<std::uint16_t>(live_values, count, header.base, output);
  } else if (header.offset_bytes == 4) {
    write_offsets<Word>(live_values, count, header.base, output);
  }
  return output + get_padded_size(count, header.offset_bytes);
}

// `Offset` is void for a column whose values are all `base`. Returns the end of `offsets`.
template <class Offset, class Value>
HWY_INLINE const std::byte* expand_offsets(ConstMaskSpan alive, Word base,
                                           const std::byte* HWY_RESTRICT offsets,
                                           Value* HWY_RESTRICT column) {
  const std::size_t count =
      for_each_vector(alive, [&](std::size_t slot, std::uint64_t bits, std::size_t rank) HWY_ATTR {
        UnsignedVector values = broadcast(base);
        if constexpr (!std::is_void_v<Offset>) {
          values = values + load_widened(reinterpret_cast<const Offset*>(offsets) + rank);
        }
        store_narrowed(expand_lanes(values, bits), column + slot);
      });
  if constexpr (!std::is_void_v<Offset>) {
    return offsets + get_padded_size(count, sizeof(Offset));
  }
  return offsets;
}

// Returns the end of the packed column, and may read one vector beyond it.
template <class Value>
const std::byte* unpack_column(ConstMaskSpan alive, const std::byte* input, Value* column) {
  ColumnHeader header;
  std::memcpy(&header, input, sizeof header);
  input += sizeof header;
  switch (header.offset_bytes) {
    case 0:
      return expand_offsets<void>(alive, header.base, input, column);
    case 1:
      return expand_offsets<std::uint8_t>(alive, header.base, input, column);
    case 2:
      return expand_offsets<std::uint16_t>(alive, header.base, input, column);
    default:
      return expand_offsets<Word>(alive, header.base, input, column);
  }
}

// Calls `visit(alive, values)` for the generations and for each column that a view can hold.
template <class View, class Visitor>
HWY_INLINE void for_each_column(const CodecPlan& plan, View& view, Visitor visit) {
  for (const TypePlan& type : plan.types) {
    const ConstMaskSpan alive = get_blocks(view.get_alive_mask().get_words(), type.range);
    visit(alive, WorldAccess::get_generations(view).data() + type.range.first_index);
    for (std::size_t index = 0; index < type.columns.size(); ++index) {
      if (type.columns[index].visibility != Visibility::kServer) {
        visit(alive, view.get_column({type.id, static_cast<std::uint8_t>(index)}).data());
      }
    }
  }
}

}  // namespace

std::byte* pack_columns(const CodecPlan& plan, const World& view, std::int32_t* live_values,
                        std::byte* output) {
  for_each_column(plan, view, [&](ConstMaskSpan alive, const auto* column) {
    output = pack_column(alive, column, live_values, output);
  });
  return output;
}

void unpack_columns(const CodecPlan& plan, const std::byte* input, World& view) {
  for_each_column(plan, view, [&](ConstMaskSpan alive, auto* column) {
    input = unpack_column(alive, input, column);
  });
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(pack_columns);
HWY_EXPORT(unpack_columns);

constexpr std::size_t kMaxVectorBytes = 64;

}  // namespace

ViewPacker::ViewPacker(const CodecPlan& plan) : plan_(plan) {
  std::size_t max_stride = 0;
  std::size_t max_size = plan.block_count * sizeof(std::uint64_t) + kMaxVectorBytes;
  for (const TypePlan& type : plan.types) {
    max_stride = std::max(max_stride, type.range.stride);
    max_size += (1 + type.public_columns.size() + type.private_columns.size()) *
                (sizeof(HWY_NAMESPACE::ColumnHeader) + type.range.stride * sizeof(Word));
  }
  live_values_.resize(max_stride + kMaxVectorBytes / sizeof(Word));
  output_.resize(max_size);
}

ByteSpan ViewPacker::pack_view(const World& view) {
  std::byte* const columns =
      std::ranges::copy(std::as_bytes(view.get_alive_mask().get_words()), output_.data()).out;
  const std::byte* const end =
      HWY_DYNAMIC_DISPATCH(pack_columns)(plan_, view, live_values_.data(), columns);
  return {output_.data(), end + kMaxVectorBytes};
}

void ViewPacker::unpack_view(ByteSpan packed, World& view) const {
  const std::span alive = std::as_writable_bytes(WorldAccess::get_alive_mask(view).get_words());
  std::ranges::copy(packed.first(alive.size()), alive.begin());
  HWY_DYNAMIC_DISPATCH(unpack_columns)(plan_, packed.data() + alive.size(), view);
}

}  // namespace tickwire
#endif
