// The packed form is the alive mask and the format of each column. Then, for each type and each
// word of its formats, it has that word of every live object. The generations of a type count as
// its first column.
#include "snapshot/decoder/packed_view.h"

#include <algorithm>
#include <cstring>

#include "common/bit_stream.h"
#include "common/byte_stream.h"
#include "common/prefetch.h"
#include "world/bit_set.h"
#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/decoder/packed_view.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

constexpr std::size_t kMaxFollowerCount = 3;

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

// The inverse of compress_lanes. The lanes whose bit is not set are unspecified.
HWY_INLINE UnsignedVector expand_lanes(UnsignedVector vector, std::uint64_t bits) {
  const UnsignedTag tag;
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  return UnsignedVector{
      _mm512_mask_expand_epi32(vector.raw, to_lane_mask(tag, bits).raw, vector.raw)};
#elif HWY_MAX_BYTES <= 32
  static constexpr auto kRanks = [] {
    std::array<std::array<std::uint8_t, 8>, 256> ranks{};
    for (unsigned mask = 0; mask < ranks.size(); ++mask) {
      for (unsigned lane = 0; lane < 8; ++lane) {
        ranks[mask][lane] = static_cast<std::uint8_t>(std::popcount(mask & make_low_mask(lane)));
      }
    }
    return ranks;
  }();
  return hn::TableLookupLanes(vector, hn::IndicesFromVec(tag, load_widened(kRanks[bits].data())));
#else
  std::array<std::int32_t, 16> ranks{};
  for (unsigned lane = 0; lane < hn::Lanes(tag); ++lane) {
    ranks[lane] = std::popcount(bits & make_low_mask(lane));
  }
  return hn::TableLookupLanes(vector, hn::SetTableIndices(tag, ranks.data()));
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
    HWY_UNROLL(4)
    for (std::size_t lane = 0; lane < 64; lane += lane_count) {
      const std::uint64_t bits = word >> lane & ((std::uint64_t{1} << lane_count) - 1);
      visit(block * 64 + lane, bits, rank);
      rank += static_cast<std::size_t>(std::popcount(bits));
    }
  }
  return rank;
}

// The live values of a column are from `least` to `least + extent`, modulo 2^32.
struct ValueRange {
  Word least;
  Word extent;
};

template <class Value>
ValueRange measure_range(ConstMaskSpan alive, const Value* column) {
  const IntTag tag;
  IntVector min = hn::Set(tag, INT32_MAX);
  IntVector max = hn::Set(tag, INT32_MIN);
  for_each_vector(alive, [&](std::size_t slot, std::uint64_t bits, std::size_t /*rank*/) HWY_ATTR {
    const IntVector values = hn::BitCast(tag, load_widened(column + slot));
    min = hn::IfThenElse(to_lane_mask(tag, bits), hn::Min(min, values), min);
    max = hn::IfThenElse(to_lane_mask(tag, bits), hn::Max(max, values), max);
  });
  const auto least = static_cast<Word>(hn::GetLane(hn::MinOfLanes(tag, min)));
  return {least, static_cast<Word>(hn::GetLane(hn::MaxOfLanes(tag, max))) - least};
}

// Lays out the columns of one word. They share its unused bits, so that they fit more later views.
void fill_word(std::span<ColumnFormat> formats, const ValueRange* ranges, unsigned used_bits) {
  const auto count = static_cast<unsigned>(formats.size());
  unsigned spare_bits = used_bits == 0 ? 0 : 32 - used_bits;
  unsigned shift = 0;
  for (unsigned index = 0; index < count; ++index) {
    const unsigned extra_bits = spare_bits / (count - index);
    const unsigned bit_count = formats[index].bit_count + extra_bits;
    const ValueRange range = ranges[index];
    formats[index] = {
        static_cast<Word>(range.least - (make_low_mask(bit_count) - range.extent) / 2),
        static_cast<std::uint8_t>(bit_count), static_cast<std::uint8_t>(shift % 32),
        static_cast<std::uint16_t>(index == 0 ? count - 1 : 0)};
    spare_bits -= extra_bits;
    shift += bit_count;
  }
}

// Gives each column a margin on both sides, and consecutive columns the same word while they fit.
void assign_words(std::span<ColumnFormat> formats, const ValueRange* ranges) {
  std::size_t leader = 0;
  unsigned used_bits = 0;
  for (std::size_t index = 0; index < formats.size(); ++index) {
    const std::uint64_t extent = ranges[index].extent;
    const auto bit_count =
        std::min(static_cast<unsigned>(std::bit_width(extent + (extent + 7) / 8)), 32U);
    if (used_bits + bit_count > 32 || index - leader > kMaxFollowerCount) {
      fill_word(formats.subspan(leader, index - leader), ranges + leader,
                std::exchange(used_bits, 0));
      leader = index;
    }
    formats[index].bit_count = static_cast<std::uint8_t>(bit_count);
    used_bits += bit_count;
  }
  fill_word(formats.subspan(leader), ranges + leader, used_bits);
}

// Locates the columns that share a word. `Leader` is the value type of the first.
template <class Leader, class Follower, std::size_t FollowerCount>
struct WordLocation {
  Leader* leader;
  Follower* words;
  const ColumnFormat* formats;
  const std::size_t* first_words;
};

// Those columns, in a form that stays in registers.
template <class Leader, class Follower, std::size_t FollowerCount>
struct WordColumns {
  HWY_INLINE explicit WordColumns(const WordLocation<Leader, Follower, FollowerCount>& location)
      : leader(location.leader) {
    formats[0] = location.formats[0];
    HWY_UNROLL(4)
    for (std::size_t index = 0; index != FollowerCount; ++index) {
      followers[index] = location.words + location.first_words[index + 1];
      formats[index + 1] = location.formats[index + 1];
    }
  }

  // Calls `visit(values, format)` for each column.
  template <class Visitor>
  HWY_INLINE void for_each(Visitor visit) const {
    visit(leader, formats[0]);
    HWY_UNROLL(4)
    for (std::size_t index = 0; index != FollowerCount; ++index) {
      visit(followers[index], formats[index + 1]);
    }
  }

  // A word of constant columns takes no space: the mask maps the rank of every object to 0.
  [[nodiscard]] HWY_INLINE std::size_t get_rank_mask() const {
    unsigned bit_count = 0;
    for_each(
        [&](const auto* /*values*/, const ColumnFormat& format) { bit_count += format.bit_count; });
    return bit_count != 0 ? SIZE_MAX : 0;
  }

  Leader* leader;
  std::array<Follower*, FollowerCount> followers{};
  std::array<ColumnFormat, FollowerCount + 1> formats{};
};

// Calls `visit(location)` with the WordLocation that starts at `formats`.
template <std::size_t FollowerCount = 0, class Leader, class Follower, class Visitor>
HWY_INLINE void visit_word(Leader* leader, Follower* words, const ColumnFormat* formats,
                           const std::size_t* first_words, Visitor visit) {
  if constexpr (FollowerCount < kMaxFollowerCount) {
    if (formats->follower_count > FollowerCount) {
      visit_word<FollowerCount + 1>(leader, words, formats, first_words, visit);
      return;
    }
  }
  visit(WordLocation<Leader, Follower, FollowerCount>{leader, words, formats, first_words});
}

template <class View, class Visitor>
HWY_INLINE void for_each_word(View& view, const TypeRange& range,
                              std::span<const ColumnFormat> formats, const std::size_t* first_words,
                              Visitor visit) {
  auto* const words = WorldAccess::get_words(view).data();
  visit_word(WorldAccess::get_generations(view).data() + range.first_index, words, formats.data(),
             first_words, visit);
  for (std::size_t index = 1 + formats[0].follower_count; index < formats.size();
       index += 1 + formats[index].follower_count) {
    visit_word(words + first_words[index], words, &formats[index], first_words + index, visit);
  }
}

HWY_INLINE UnsignedVector broadcast_mask(const ColumnFormat& format) {
  return broadcast(static_cast<Word>(make_low_mask(format.bit_count)));
}

// Advances `output`, and may write one vector beyond it. Returns false if a value does not fit.
template <class Location>
HWY_NOINLINE bool pack_word(ConstMaskSpan alive, const Location& location, std::int32_t*& output) {
  const WordColumns columns(location);
  const UnsignedTag tag;
  UnsignedVector live_excess = hn::Zero(tag);
  std::int32_t* const words = output;
  const std::size_t rank_mask = columns.get_rank_mask();
  const std::size_t count =
      for_each_vector(alive, [&](std::size_t slot, std::uint64_t bits, std::size_t rank) HWY_ATTR {
        UnsignedVector word = hn::Zero(tag);
        UnsignedVector excess = hn::Zero(tag);
        columns.for_each([&](const auto* values, const ColumnFormat& format) HWY_ATTR {
          const UnsignedVector offsets = load_widened(values + slot) - broadcast(format.base);
          excess = excess | hn::AndNot(broadcast_mask(format), offsets);
          word = word | offsets << broadcast(format.shift);
        });
        live_excess = live_excess | hn::IfThenElseZero(to_lane_mask(tag, bits), excess);
        store_words(compress_lanes(word, bits), words + (rank & rank_mask));
      });
  output += count & rank_mask;
  return hn::AllTrue(tag, live_excess == hn::Zero(tag));
}

// May read one vector beyond the words.
template <class Location>
HWY_NOINLINE void unpack_word(ConstMaskSpan alive, const Location& location,
                              const std::int32_t* input) {
  const WordColumns columns(location);
  const std::size_t rank_mask = columns.get_rank_mask();
  for_each_vector(alive, [&](std::size_t slot, std::uint64_t bits, std::size_t rank) HWY_ATTR {
    const UnsignedVector word = expand_lanes(load_words(input + (rank & rank_mask)), bits);
    const auto is_alive = to_lane_mask(UnsignedTag(), bits);
    columns.for_each([&](auto* values, const ColumnFormat& format) HWY_ATTR {
      const UnsignedVector offsets = word >> broadcast(format.shift) & broadcast_mask(format);
      store_narrowed(hn::IfThenElseZero(is_alive, offsets + broadcast(format.base)), values + slot);
    });
  });
}

}  // namespace

void fit_formats(const World& view, const TypeRange& range, std::span<ColumnFormat> formats,
                 const std::size_t* first_words) {
  const ConstMaskSpan alive = get_blocks(view.get_alive_mask().get_words(), range);
  std::array<ValueRange, 1 + kMaxColumnsPerType> ranges;
  ranges[0] = measure_range(alive, WorldAccess::get_generations(view).data() + range.first_index);
  for (std::size_t index = 1; index < formats.size(); ++index) {
    ranges[index] = measure_range(alive, view.get_words().data() + first_words[index]);
  }
  assign_words(formats, ranges.data());
}

// Returns the end of the output, or null if a value does not fit its format.
std::int32_t* pack_type(const World& view, const TypeRange& range,
                        std::span<const ColumnFormat> formats, const std::size_t* first_words,
                        std::int32_t* output) {
  const ConstMaskSpan alive = get_blocks(view.get_alive_mask().get_words(), range);
  bool fits = true;
  for_each_word(view, range, formats, first_words,
                [&](const auto& location) HWY_ATTR { fits &= pack_word(alive, location, output); });
  return fits ? output : nullptr;
}

// Skips the words without a column of `is_selected`, which is parallel to `formats`.
const std::int32_t* unpack_type(World& view, const TypeRange& range,
                                std::span<const ColumnFormat> formats,
                                const std::size_t* first_words, const bool* is_selected,
                                const std::int32_t* input) {
  const ConstMaskSpan alive = get_blocks(view.get_alive_mask().get_words(), range);
  const std::size_t object_count = count_bits(alive);
  for_each_word(view, range, formats, first_words, [&](const auto& location) HWY_ATTR {
    const std::span flags(is_selected + (location.formats - formats.data()),
                          1U + location.formats->follower_count);
    if (std::ranges::count(flags, true) != 0) {
      unpack_word(alive, location, input);
    }
    input += object_count & WordColumns(location).get_rank_mask();
  });
  return input;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(fit_formats);
HWY_EXPORT(pack_type);
HWY_EXPORT(unpack_type);

constexpr std::size_t kMaxLaneCount = 16;
// Once per this many views, the formats of one type are fitted although they still fit, so that
// they can shrink.
constexpr std::size_t kRefitInterval = 32;

std::size_t count_columns(const TypePlan& type) {
  return 1 + type.public_columns.size() + type.private_columns.size();
}

// Returns the number of words per object.
std::size_t count_words(std::span<const ColumnFormat> formats) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < formats.size(); index += 1 + formats[index].follower_count) {
    count += std::ranges::any_of(formats.subspan(index, 1 + formats[index].follower_count),
                                 &ColumnFormat::bit_count)
                 ? 1
                 : 0;
  }
  return count;
}

void grow_output(PackedView& output, std::size_t min_size) {
  if (output.capacity() < min_size) {
    // The margin ends the allocations once the size of the views only fluctuates.
    output.reserve(min_size * 3 / 2);
  }
  output.resize(std::max(output.size(), min_size));
}

}  // namespace

ViewPacker::ViewPacker(const CodecPlan& plan) : plan_(plan) {
  for (const TypePlan& type : plan.types) {
    first_words_.push_back(0);
    for (const ColumnPlan& column : type.columns) {
      if (column.visibility != Visibility::kServer) {
        first_words_.push_back(column.first_word);
      }
    }
  }
  formats_.resize(first_words_.size());
  header_size_ =
      (plan.block_count * sizeof(std::uint64_t) + formats_.size() * sizeof(ColumnFormat)) /
      sizeof(Word);
}

void ViewPacker::pack_view(const World& view, const PackedView* previous, PackedView& output) {
  if (previous != nullptr) {
    load_formats(*previous);
  }
  const std::size_t refit_phase =
      pack_count_++ % (kRefitInterval * std::max<std::size_t>(plan_.types.size(), 1));
  grow_output(output, std::max(last_size_, header_size_ + kMaxLaneCount));
  std::size_t size = header_size_;
  std::size_t first_column = 0;
  for (const TypePlan& type : plan_.types) {
    const std::span formats = std::span(formats_).subspan(first_column, count_columns(type));
    const std::size_t* const first_words = &first_words_[first_column];
    const std::size_t object_count = view.count_objects(type.id);
    const auto pack = [&] {
      grow_output(output, size + object_count * count_words(formats) + kMaxLaneCount);
      return HWY_DYNAMIC_DISPATCH(pack_type)(view, type.range, formats, first_words, &output[size]);
    };
    const std::int32_t* end = refit_phase == kRefitInterval * type.id.index ? nullptr : pack();
    if (end == nullptr) {
      HWY_DYNAMIC_DISPATCH(fit_formats)(view, type.range, formats, first_words);
      end = pack();
    }
    size = static_cast<std::size_t>(end - output.data());
    first_column += formats.size();
  }
  last_size_ = size + kMaxLaneCount;
  output.resize(last_size_);
  std::byte* header = std::as_writable_bytes(std::span(output)).data();
  header = std::ranges::copy(std::as_bytes(view.get_alive_mask().get_words()), header).out;
  std::ranges::copy(std::as_bytes(std::span(formats_)), header);
}

void ViewPacker::load_formats(const PackedView& packed) {
  last_size_ = packed.size();
  const std::span formats = std::as_writable_bytes(std::span(formats_));
  std::copy_n(std::as_bytes(std::span(packed)).data() + plan_.block_count * sizeof(std::uint64_t),
              formats.size(), formats.data());
}

void ViewPacker::unpack_view(const PackedView& packed, World& view) {
  prefetch_elements(packed);
  unpack_columns(packed, nullptr, view);
}

void ViewPacker::unpack_baseline(const PackedView& packed, const RecordFormats& record_formats,
                                 World& view) {
  unpack_columns(packed, &record_formats, view);
}

void ViewPacker::unpack_columns(const PackedView& packed, const RecordFormats* record_formats,
                                World& view) {
  load_formats(packed);
  const std::span alive = std::as_writable_bytes(WorldAccess::get_alive_mask(view).get_words());
  std::copy_n(std::as_bytes(std::span(packed)).data(), alive.size(), alive.data());
  const std::int32_t* input = packed.data() + header_size_;
  std::size_t first_column = 0;
  for (const TypePlan& type : plan_.types) {
    std::array<bool, 1 + kMaxColumnsPerType> is_selected;
    is_selected[0] = record_formats == nullptr;
    std::size_t count = 1;
    for (const ColumnPlan& column : type.columns) {
      if (column.visibility != Visibility::kServer) {
        is_selected[count++] = record_formats == nullptr || column.visibility != Visibility::kAll ||
                               contains_column(record_formats->get_direct_columns(type), column);
      }
    }
    input = HWY_DYNAMIC_DISPATCH(unpack_type)(
        view, type.range, std::span(formats_).subspan(first_column, count),
        &first_words_[first_column], is_selected.data(), input);
    first_column += count;
  }
}

}  // namespace tickwire
#endif
