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

class SubsetWriter {
 public:
  // `members` lists a subset of `set`, in ascending order. The arguments must outlive the writer,
  // and kMaskPadding readable words must follow `set`.
  HWY_INLINE SubsetWriter(const CodecPlan& plan, ConstMaskSpan set, Indices members)
      : type_count_(plan.first_blocks.size() - 1),
        first_blocks_(plan.first_blocks.data()),
        block_types_(plan.layout->block_types.data()),
        set_(set.data()),
        members_(members) {
    compute_block_ranks(set, block_ranks_.data());
    object_count_ = block_ranks_[set.size()];
  }

  HWY_INLINE void write_subset(RangeWriter& writer, SubsetModel& model, std::uint32_t tick_count) {
    if (object_count_ == 0) {
      return;
    }
    SubsetModel::TypeModel* const types = model.types.data();
    std::uint64_t expected_sum = 0;
    place_types([&](std::size_t type, std::uint32_t object_count) HWY_ATTR {
      expected_sum += std::uint64_t{types[type].density} * object_count;
      types[type].object_tick_count += object_count * tick_count;
      return types[type].get_weight(tick_count);
    });
    // Only a count that is four standard deviations from the expected one is examined.
    const auto expected_count =
        static_cast<std::int64_t>(expected_sum * tick_count >> kDensityBits);
    const std::int64_t excess = std::ssize(members_) - expected_count;
    const bool is_explicit = excess * excess > 16 * expected_count + 8 && are_weights_costly();
    writer.write_flag(is_explicit, kExplicitWeightsProbability);
    if (is_explicit) [[unlikely]] {
      write_weights(writer);
      // The model may skip this sample, or discard the earlier ones.
      for (std::size_t type = 0; type < type_count_; ++type) {
        types[type].object_tick_count -= count_objects(type) * tick_count;
      }
    }
    if (!model.start_sample(is_explicit)) [[unlikely]] {
      write_members(writer, [](std::size_t) {});
      return;
    }
    for (std::size_t type = 0; is_explicit && type < type_count_; ++type) {
      types[type].object_tick_count += count_objects(type) * tick_count;
    }
    write_members(writer, [=](std::size_t type) { ++types[type].member_count; });
    model.finish_sample();
  }

  void write_explicit_subset(RangeWriter& writer) {
    write_weights(writer);
    write_members(writer, [](std::size_t) {});
  }

 private:
  using TypeCounts = std::array<std::uint32_t, kMaxTypeCount>;

  struct Segment {
    std::uint64_t origin;  // Where rank 0 would be if all objects had this weight, modulo 2^64.
    std::uint64_t weight;
  };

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
    std::uint64_t position = 0;
    std::uint32_t rank = 0;
    for (std::size_t type = 0; type < type_count_; ++type) {
      const std::uint32_t object_count = block_ranks_[first_blocks_[type + 1]] - rank;
      const std::uint64_t weight = get_weight(type, object_count);
      segments_[type] = {position - rank * weight, weight};
      position += object_count * weight;
      rank += object_count;
    }
    line_end_ = position;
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
      saved_bits += count_bits(segments_[type].weight) - (object_count != 0 ? 1.0F : 0);
      if (member_count != 0) {
        saved_bits -= kWeightLevelBits +
                      count_bits(get_level_weight(select_level(member_count, object_count)));
      }
    }
    return saved_bits > 0;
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
  template <class CountMember>
  HWY_INLINE void write_members(RangeWriter& output, CountMember count_member) const {
    RangeWriter writer = output;
    const TypeId* const block_types = block_types_;
    const std::uint64_t* const set = set_;
    std::uint64_t position = 0;
    for (const std::size_t index : members_) {
      const std::size_t type = block_types[index / 64].index;
      const auto [origin, weight] = segments_[type];
      const std::uint64_t rank =
          block_ranks_[index / 64] +
          static_cast<std::uint32_t>(std::popcount(set[index / 64] & make_low_mask(index % 64)));
      const std::uint64_t start = origin + rank * weight;
      std::uint64_t gap = start - std::exchange(position, start + weight);
      std::uint64_t end = gap + weight;
      if (HWY_UNLIKELY(end > kMaxGap)) {
        for (; gap >= kMaxGap; gap -= kMaxGap) {
          writer.write_units(0, count_tail_units(kMaxGap), kGapUnitBits);
        }
        end = std::min(gap + weight, kMaxGap);
      }
      const std::uint64_t first_unit = count_tail_units(end);
      writer.write_units(first_unit, count_tail_units(gap) - first_unit, kGapUnitBits);
      count_member(type);
    }
    std::uint64_t rest = line_end_ - position;
    for (; HWY_UNLIKELY(rest > kMaxGap); rest -= kMaxGap) {
      writer.write_units(0, count_tail_units(kMaxGap), kGapUnitBits);
    }
    writer.write_units(0, count_tail_units(rest), kGapUnitBits);
    output = writer;
  }

  const std::size_t type_count_;
  const std::uint16_t* const first_blocks_;
  const TypeId* const block_types_;
  const std::uint64_t* const set_;
  const Indices members_;
  std::uint32_t object_count_;
  std::uint64_t line_end_;
  std::array<Segment, kMaxTypeCount> segments_;
  std::array<std::uint16_t, kMaxBlockCount + 1 + kMaskPadding> block_ranks_;
};

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
