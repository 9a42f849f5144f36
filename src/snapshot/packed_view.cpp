// The packed form is the alive mask, the format of each column, and then for each column one offset
// per live object. The generations of a type count as its first column.
#include "snapshot/packed_view.h"

#include <algorithm>
#include <cstring>

#include "common/bit_stream.h"
#include "world/bit_set.h"
#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/packed_view.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

template <class Offset>
constexpr unsigned kOffsetBytes = sizeof(Offset);
template <>
constexpr unsigned kOffsetBytes<void> = 0;

// Returns the size of `count` offsets, padded so that the next column is aligned.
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

// Returns the narrowest format for the live values, with equal margins on both sides.
template <class Value>
ColumnFormat fit_format(ConstMaskSpan alive, const Value* column) {
  const IntTag tag;
  IntVector min = hn::Set(tag, INT32_MAX);
  IntVector max = hn::Set(tag, INT32_MIN);
  for_each_vector(alive, [&](std::size_t slot, std::uint64_t bits, std::size_t /*rank*/) HWY_ATTR {
    const IntVector values = hn::BitCast(tag, load_widened(column + slot));
    min = hn::IfThenElse(to_lane_mask(tag, bits), hn::Min(min, values), min);
    max = hn::IfThenElse(to_lane_mask(tag, bits), hn::Max(max, values), max);
  });
  const auto least = static_cast<Word>(hn::GetLane(hn::MinOfLanes(tag, min)));
  const Word range = static_cast<Word>(hn::GetLane(hn::MaxOfLanes(tag, max))) - least;
  const Word offset_bytes =
      range == 0 ? 0 : std::bit_ceil((static_cast<Word>(std::bit_width(range)) + 7) / 8);
  const auto max_offset = static_cast<Word>(make_low_mask(offset_bytes * 8));
  return {least - (max_offset - range) / 2, offset_bytes};
}

// `Offset` is void for a column whose values should all be `base`. Returns the end of the offsets,
// and may write one vector beyond it. Returns null if an offset does not fit.
template <class Offset, class Value>
HWY_INLINE std::byte* write_offsets(ConstMaskSpan alive, Word base,
                                    const Value* HWY_RESTRICT column,
                                    std::byte* HWY_RESTRICT output) {
  const UnsignedTag tag;
  UnsignedVector used_bits = broadcast(0);
  const std::size_t count =
      for_each_vector(alive, [&](std::size_t slot, std::uint64_t bits, std::size_t rank) HWY_ATTR {
        const UnsignedVector offsets = hn::IfThenElseZero(
            to_lane_mask(tag, bits), load_widened(column + slot) - broadcast(base));
        used_bits = used_bits | offsets;
        if constexpr (!std::is_void_v<Offset>) {
          store_narrowed(compress_lanes(offsets, bits), reinterpret_cast<Offset*>(output) + rank);
        }
      });
  const auto excess_bits = static_cast<Word>(~make_low_mask(kOffsetBytes<Offset> * 8));
  return hn::AllTrue(tag, (used_bits & broadcast(excess_bits)) == hn::Zero(tag))
             ? output + get_padded_size(count, kOffsetBytes<Offset>)
             : nullptr;
}

template <class Value>
std::byte* pack_column(ConstMaskSpan alive, ColumnFormat format, const Value* column,
                       std::byte* output) {
  switch (format.offset_bytes) {
    case 0:
      return write_offsets<void>(alive, format.base, column, output);
    case 1:
      return write_offsets<std::uint8_t>(alive, format.base, column, output);
    case 2:
      return write_offsets<std::uint16_t>(alive, format.base, column, output);
    default:
      return write_offsets<Word>(alive, format.base, column, output);
  }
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
  return offsets + get_padded_size(count, kOffsetBytes<Offset>);
}

// Returns the end of the packed column, and may read one vector beyond it.
template <class Value>
const std::byte* unpack_column(ConstMaskSpan alive, ColumnFormat format, const std::byte* input,
                               Value* column) {
  switch (format.offset_bytes) {
    case 0:
      return expand_offsets<void>(alive, format.base, input, column);
    case 1:
      return expand_offsets<std::uint8_t>(alive, format.base, input, column);
    case 2:
      return expand_offsets<std::uint16_t>(alive, format.base, input, column);
    default:
      return expand_offsets<Word>(alive, format.base, input, column);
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

std::byte* pack_columns(const CodecPlan& plan, const World& view, ColumnFormat* format,
                        std::byte* output) {
  for_each_column(plan, view, [&](ConstMaskSpan alive, const auto* column) HWY_ATTR {
    std::byte* end = pack_column(alive, *format, column, output);
    if (end == nullptr) {
      *format = fit_format(alive, column);
      end = pack_column(alive, *format, column, output);
    }
    output = end;
    ++format;
  });
  return output;
}

void unpack_columns(const CodecPlan& plan, const ColumnFormat* format, const std::byte* input,
                    World& view) {
  for_each_column(plan, view, [&](ConstMaskSpan alive, auto* column) HWY_ATTR {
    input = unpack_column(alive, *format++, input, column);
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
  std::size_t max_size = plan.block_count * sizeof(std::uint64_t) + kMaxVectorBytes;
  for (const TypePlan& type : plan.types) {
    const std::size_t column_count = 1 + type.public_columns.size() + type.private_columns.size();
    formats_.resize(formats_.size() + column_count);
    max_size += column_count * (sizeof(ColumnFormat) + type.range.stride * sizeof(Word));
  }
  output_.resize(max_size);
}

ByteSpan ViewPacker::pack_view(const World& view) {
  if (!formats_.empty()) {
    formats_[refitted_index_++ % formats_.size()] = {};
  }
  const ByteSpan formats = std::as_bytes(std::span(formats_));
  std::byte* const header =
      std::ranges::copy(std::as_bytes(view.get_alive_mask().get_words()), output_.data()).out;
  const std::byte* const end =
      HWY_DYNAMIC_DISPATCH(pack_columns)(plan_, view, formats_.data(), header + formats.size());
  std::ranges::copy(formats, header);
  return {output_.data(), end + kMaxVectorBytes};
}

void ViewPacker::unpack_view(ByteSpan packed, World& view) {
  for (const std::span<std::byte> array :
       {std::as_writable_bytes(WorldAccess::get_alive_mask(view).get_words()),
        std::as_writable_bytes(std::span(formats_))}) {
    std::ranges::copy(packed.first(array.size()), array.begin());
    packed = packed.subspan(array.size());
  }
  HWY_DYNAMIC_DISPATCH(unpack_columns)(plan_, formats_.data(), packed.data(), view);
}

}  // namespace tickwire
#endif
