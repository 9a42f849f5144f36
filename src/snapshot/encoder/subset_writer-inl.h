// Writes the subsets of format/subset_code.h. Compiled once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H
#undef TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H
#else
#define TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H
#endif

#include "snapshot/encoder/range_writer-inl.h"
#include "snapshot/format/subset_code.h"
#include "snapshot/kernels/bit_list-inl.h"

HWY_BEFORE_NAMESPACE();
#if TICKWIRE_HAS_BMI2 && HWY_COMPILER_GCC_ACTUAL
#pragma GCC target("lzcnt,movbe")
#endif
namespace tickwire::HWY_NAMESPACE {

// Stores, for each word of `set` and for its end, the number of bits in the words before it.
// Overwrites kMaskPadding more entries.
HWY_INLINE void compute_block_ranks(ConstMaskSpan set, std::uint16_t* ranks) {
  ranks[0] = 0;
#if HWY_TARGET == HWY_AVX3_DL
  const hn::Full128<std::uint16_t> tag;
  auto total = hn::Zero(tag);
  for (std::size_t block = 0; block < set.size(); block += 8) {
    hn::Vec128<std::uint16_t> sums{
        _mm512_maskz_cvtepi64_epi16(0xff, _mm512_popcnt_epi64(_mm512_loadu_si512(&set[block])))};
    sums = sums + hn::ShiftLeftLanes<1>(tag, sums);
    sums = sums + hn::ShiftLeftLanes<2>(tag, sums);
    sums = sums + hn::ShiftLeftLanes<4>(tag, sums) + total;
    hn::StoreU(sums, tag, ranks + block + 1);
    total = hn::Broadcast<7>(sums);
  }
#else
  int rank = 0;
#pragma GCC unroll 4
  for (const std::uint64_t word : set) {
    rank += std::popcount(word);
    *++ranks = static_cast<std::uint16_t>(rank);
  }
#endif
}

// The rank of each word of a set, and of its end: the number of bits in the words before it.
using BlockRanks = std::array<std::uint16_t, kMaxBlockCount + 1 + kMaskPadding>;

inline constexpr BlockRanks kIndexRanks = [] {
  BlockRanks ranks{};
  for (std::size_t block = 0; block < ranks.size(); ++block) {
    ranks[block] = static_cast<std::uint16_t>(64 * block);
  }
  return ranks;
}();

// Lays the objects of a set out on the line, and writes the gaps between its members.
class SubsetWriter {
 public:
  // `members` lists a subset of the set of `block_ranks`, in ascending order. The arguments must
  // outlive the writer.
  HWY_INLINE SubsetWriter(const CodecPlan& plan, const BlockRanks& block_ranks, Indices members)
      : type_count_(plan.first_blocks.size() - 1),
        first_blocks_(plan.first_blocks.data()),
        block_types_(plan.layout->block_types.data()),
        block_ranks_(block_ranks.data()),
        members_(members) {}

  // `get_rank(index)` counts the objects of the set before a member. `visit(writer, index, type)`
  // is called after the gap of each.
  template <class GetRank, class Visitor>
  HWY_INLINE void write_subset(RangeWriter& writer, SubsetModel& model, std::uint32_t tick_count,
                               GetRank get_rank, Visitor visit) {
    if (block_ranks_[first_blocks_[type_count_]] == 0) {
      return;
    }
    SubsetModel::TypeModel* const types = model.types.data();
    const auto apply_model = [&](std::uint32_t ticks) HWY_ATTR {
      place_types([=](std::size_t type, std::uint32_t object_count) HWY_ATTR {
        types[type].object_tick_count += object_count * ticks;
        return ticks == 1 ? types[type].weight : types[type].get_weight(ticks);
      });
    };
    tick_count == 1 ? apply_model(1) : apply_model(tick_count);
    // A bit of the line has ln 2 members, or fewer in a dense subset. Only a count that is four
    // standard deviations from that is examined.
    const auto expected_count = static_cast<std::int64_t>(line_end_ * 11 / 16 >> kWeightBits);
    const std::int64_t excess = std::ssize(members_) - expected_count;
    bool is_sample = true;
    if (excess * excess > 16 * expected_count + 8 && are_weights_costly()) [[unlikely]] {
      writer.write_flag(true, kExplicitWeightsProbability);
      write_weights(writer);
      is_sample = start_explicit_sample(model, tick_count);
    } else {
      writer.write_flag(false, kExplicitWeightsProbability);
      model.start_sample(/*is_explicit=*/false);
    }
    write_members(writer, get_rank,
                  [=](RangeWriter& output, std::size_t index, std::size_t type) HWY_ATTR {
                    ++types[type].member_count;
                    visit(output, index, type);
                  });
    if (is_sample) {
      model.finish_sample();
    }
  }

  template <class GetRank>
  HWY_INLINE void write_explicit_subset(RangeWriter& writer, GetRank get_rank) {
    write_weights(writer);
    write_members(writer, get_rank, [](RangeWriter&, std::size_t, std::size_t) {});
  }

 private:
  using TypeCounts = std::array<std::uint32_t, kMaxTypeCount>;

  [[nodiscard]] std::uint32_t count_objects(std::size_t type) const {
    return block_ranks_[first_blocks_[type + 1]] - block_ranks_[first_blocks_[type]];
  }

  [[nodiscard]] TypeCounts count_members() const {
    TypeCounts counts{};
    for (const std::size_t index : members_) {
      ++counts[block_types_[index / 64].index];
    }
    return counts;
  }

  template <class GetWeight>
  HWY_INLINE void place_types(GetWeight get_weight) {
    const std::uint16_t* const first_blocks = first_blocks_;
    const std::uint16_t* const block_ranks = block_ranks_;
    std::uint64_t origin = 0;
    std::uint64_t weight = 0;
    std::uint64_t rank = 0;
    for (std::size_t type = 0, type_count = type_count_; type < type_count; ++type) {
      const std::uint64_t end_rank = block_ranks[first_blocks[type + 1]];
      const std::uint64_t next_weight =
          get_weight(type, static_cast<std::uint32_t>(end_rank - rank));
      origins_[type] = origin += rank * (weight - next_weight);
      weights_[type] = weight = next_weight;
      rank = end_rank;
    }
    line_end_ = origin + rank * weight;
  }

  static unsigned select_level(std::uint32_t member_count, std::uint32_t object_count) {
    const std::uint32_t weight = compute_weight(compute_density(member_count, object_count));
    const std::uint32_t halves = (weight + weight / 5) / (kMinWeight / 2);
    const auto octave = static_cast<unsigned>(std::bit_width(halves)) - 2;
    return 2 * octave + (halves >> octave & 1);
  }

  // True if explicit weights would save bits.
  [[nodiscard]] HWY_NOINLINE bool are_weights_costly() const {
    const TypeCounts member_counts = count_members();
    float saved_bits = -12;  // The flag, and a margin because the model does not learn.
    for (std::size_t type = 0; type < type_count_; ++type) {
      const std::uint32_t object_count = count_objects(type);
      const std::uint32_t member_count = member_counts[type];
      const auto count_bits = [&](std::uint64_t weight) {
        const float bits = static_cast<float>(weight) / (1 << kWeightBits);
        return static_cast<float>(object_count - member_count) * bits -
               (member_count == 0
                    ? 0
                    : static_cast<float>(member_count) * std::log2(1 - std::exp2(-bits)));
      };
      saved_bits += count_bits(weights_[type]) - (object_count != 0 ? 1.0F : 0);
      if (member_count != 0) {
        saved_bits -= kWeightLevelBits +
                      count_bits(get_level_weight(select_level(member_count, object_count)));
      }
    }
    return saved_bits > 0;
  }

  // The model may skip this sample, or discard the earlier ones. It has the counts of the objects
  // already, and gets those of the members afterwards in any case.
  HWY_NOINLINE bool start_explicit_sample(SubsetModel& model, std::uint32_t tick_count) const {
    for (std::size_t type = 0; type < type_count_; ++type) {
      model.types[type].object_tick_count -= count_objects(type) * tick_count;
    }
    const bool is_sample = model.start_sample(/*is_explicit=*/true);
    const TypeCounts member_counts = count_members();
    for (std::size_t type = 0; type < type_count_; ++type) {
      if (is_sample) {
        model.types[type].object_tick_count += count_objects(type) * tick_count;
      } else {
        model.types[type].member_count -= member_counts[type];
      }
    }
    return is_sample;
  }

  HWY_NOINLINE void write_weights(RangeWriter& writer) {
    const TypeCounts member_counts = count_members();
    place_types([&](std::size_t type, std::uint32_t object_count) HWY_ATTR -> std::uint32_t {
      if (object_count != 0) {
        writer.write_bits(member_counts[type] != 0 ? 1 : 0, 1);
      }
      if (member_counts[type] == 0) {
        return 0;
      }
      const unsigned level = select_level(member_counts[type], object_count);
      writer.write_bits(level, kWeightLevelBits);
      return get_level_weight(level);
    });
  }

  // Works on a copy of the writer, which stays in registers.
  template <class GetRank, class Visitor>
  HWY_INLINE void write_members(RangeWriter& output, GetRank get_rank, Visitor visit) const {
    constexpr auto kStep = static_cast<std::int64_t>(kMaxGap);
    RangeWriter writer = output;
    const TypeId* const block_types = block_types_;
    std::uint64_t limit = kMaxGap;  // The position of the next split.
    for (const std::size_t index : members_) {
      const std::size_t type = block_types[index / 64].index;
      const std::uint64_t weight = weights_[type];
      const std::uint64_t start = origins_[type] + get_rank(index) * weight;
      auto headroom = static_cast<std::int64_t>(limit - start);
      std::int64_t end_headroom = headroom - static_cast<std::int64_t>(weight);
      limit = start + weight + kMaxGap;
      if (HWY_UNLIKELY(end_headroom < 0)) {
        for (; headroom <= 0; headroom += kStep) {
          writer.write_units(0, count_tail_units(0), kGapUnitBits);
        }
        end_headroom = std::max<std::int64_t>(headroom - static_cast<std::int64_t>(weight), 0);
      }
      const std::uint64_t first_unit = count_tail_units(end_headroom);
      writer.write_units(first_unit, count_tail_units(headroom) - first_unit, kGapUnitBits);
      visit(writer, index, type);
    }
    auto headroom = static_cast<std::int64_t>(limit - line_end_);
    for (; HWY_UNLIKELY(headroom < 0); headroom += kStep) {
      writer.write_units(0, count_tail_units(0), kGapUnitBits);
    }
    writer.write_units(0, count_tail_units(headroom), kGapUnitBits);
    output = writer;
  }

  const std::size_t type_count_;
  const std::uint16_t* const first_blocks_;
  const TypeId* const block_types_;
  const std::uint16_t* const block_ranks_;
  const Indices members_;
  std::uint64_t line_end_;
  // By type. An origin is where rank 0 would be if all objects had this weight, modulo 2^64.
  std::array<std::uint64_t, kMaxTypeCount> origins_;
  std::array<std::uint64_t, kMaxTypeCount> weights_;
};

// A set of objects, with the rank of each.
struct RankedMask {
  // Call it after `bits` has changed.
  HWY_INLINE void compute_ranks(std::size_t block_count) {
    compute_block_ranks({bits.data(), block_count}, block_ranks.data());
  }
  [[nodiscard]] HWY_INLINE std::uint64_t get_rank(std::size_t index) const {
    // The shift leaves the object's own bit, and those below it.
    return block_ranks[index / 64] - std::uint64_t{1} +
           static_cast<std::uint64_t>(std::popcount(bits[index / 64] << (~index % 64)));
  }

  MaskBuffer bits;
  BlockRanks block_ranks;
};

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
