#include "snapshot/format/subset_code.h"

namespace tickwire {
namespace {

using TypeCounts = std::array<std::uint32_t, kMaxTypeCount>;

class SubsetReader {
 public:
  SubsetReader(RangeReader& reader, const CodecPlan& plan, ConstMaskSpan set)
      : reader_(reader), plan_(plan), set_(set) {
    for (std::size_t type = 0; type < plan.types.size(); ++type) {
      object_counts[type] = member_counts[type] = 0;
      for (std::size_t block = plan.first_blocks[type]; block < plan.first_blocks[type + 1];
           ++block) {
        // Without an instruction for it, counting takes a call.
        const std::uint64_t word = set[block];
        block_counts_[block] =
            static_cast<std::uint8_t>(word + 1 <= 1 ? word & 64 : std::popcount(word));
        object_counts[type] += block_counts_[block];
      }
    }
  }

  void read_weights() {
    for (std::size_t type = 0; type < plan_.types.size(); ++type) {
      const bool has_members = object_counts[type] != 0 && reader_.read_bits(1) != 0;
      weights[type] = has_members ? get_level_weight(reader_.read_bits(kWeightLevelBits)) : 0;
    }
  }

  void read_members(const MemberVisitor& visit) {
    for (std::size_t type = 0; type < plan_.types.size(); ++type) {
      line_end_ += std::uint64_t{weights[type]} * object_counts[type];
    }
    std::uint64_t type_start = 0;
    std::uint64_t point = peek_point();
    for (std::size_t type = 0; point < line_end_; ++type) {
      const std::uint64_t weight = weights[type];
      const std::uint64_t type_end = type_start + weight * object_counts[type];
      std::size_t block = plan_.first_blocks[type];
      std::uint64_t next_rank = 0;
      std::uint64_t block_end = block_counts_[block];  // The rank after the objects of `block`.
      std::uint64_t candidates = set_[block];          // Those of `block` from `next_rank` on.
      for (; point < type_end; point = peek_point(), ++next_rank) {
        const std::uint64_t rank = (point - type_start) / weight;
        if (!skip_member(type_start + rank * weight, weight)) {
          return;
        }
        while (rank >= block_end) {
          next_rank = block_end;
          candidates = set_[++block];
          block_end += block_counts_[block];
        }
        if (~set_[block] == 0) {
          candidates = ~std::uint64_t{0} << (64 - (block_end - rank));
          next_rank = rank;
        }
        for (; next_rank < rank; ++next_rank) {
          candidates &= candidates - 1;
        }
        visit(block * 64 + static_cast<std::size_t>(std::countr_zero(candidates)));
        candidates &= candidates - 1;
        ++member_counts[type];
      }
      type_start = type_end;
    }
  }

  TypeCounts object_counts;
  TypeCounts member_counts;
  TypeCounts weights;

 private:
  // Returns a point of the next member, or the end of the line after the last.
  std::uint64_t peek_point() {
    for (;; position_ += kMaxGap) {
      const std::uint64_t unit = reader_.peek_unit(kGapUnitBits);
      const std::uint64_t rest = line_end_ - position_;
      const std::uint64_t end_units = count_tail_units(kMaxGap - std::min(rest, kMaxGap));
      if (unit >= end_units) {
        const auto shift = static_cast<unsigned>(std::bit_width(unit)) - 1 - kWeightBits;
        const std::uint64_t headroom =
            std::uint64_t{shift} << kWeightBits | (unit >> shift & make_low_mask(kWeightBits));
        return position_ + (kMaxGap - 1 - headroom);
      }
      reader_.skip_units(0, end_units, kGapUnitBits);
      if (rest <= kMaxGap) {
        return line_end_;
      }
    }
  }

  bool skip_member(std::uint64_t start, std::uint64_t weight) {
    if (start < position_) [[unlikely]] {
      reader_.fail();  // The object begins in a distance that was split off.
      return false;
    }
    const std::uint64_t headroom = std::exchange(position_, start + weight) + kMaxGap - start;
    const std::uint64_t first_unit = count_tail_units(headroom - std::min(weight, headroom));
    reader_.skip_units(first_unit, count_tail_units(headroom) - first_unit, kGapUnitBits);
    return true;
  }

  RangeReader& reader_;
  const CodecPlan& plan_;
  ConstMaskSpan set_;
  std::array<std::uint8_t, kMaxBlockCount> block_counts_;
  std::uint64_t line_end_ = 0;
  std::uint64_t position_ = 0;
};

}  // namespace

std::uint32_t compute_weight(std::uint32_t density) {
  // -ln(1 - p) is about p / sqrt(1 - p). IEEE 754 defines the result of a square root exactly.
  constexpr std::uint64_t kBitsPerNat = 369;  // In units of 2^-8.
  const auto root = static_cast<std::uint64_t>(
      std::sqrt(static_cast<double>((1U << kDensityBits) + 1 - density)));
  return static_cast<std::uint32_t>(std::clamp<std::uint64_t>(
      (density * kBitsPerNat << (kWeightBits - kDensityBits / 2 - 8)) / root, kMinWeight,
      kMaxWeight));
}

// The weights stay until the next update, which then uses only the new samples.
void SubsetModel::discard_samples() {
  sample_count_ = 0;
  for (TypeModel& type : types) {
    type.update_count = 0;
    type.member_count = type.object_tick_count = 0;
  }
}

void SubsetModel::update_weights() {
  constexpr unsigned kMaxUpdateCount = 5;  // A sample has at least the inverse as its share.
  for (TypeModel& type : types) {
    if (type.object_tick_count == 0) {
      continue;
    }
    const std::uint32_t sample = compute_density(std::exchange(type.member_count, 0),
                                                 std::exchange(type.object_tick_count, 0));
    const std::uint32_t count = std::min(type.update_count + 1U, kMaxUpdateCount);
    const std::uint32_t density = (type.density * (count - 1) + sample) / count;
    if (density != type.density) {
      type.weight = compute_weight(density);
    }
    type.update_count = count;
    type.density = density;
  }
}

void read_subset(RangeReader& reader, const CodecPlan& plan, SubsetModel& model,
                 std::uint32_t tick_count, ConstMaskSpan set, const MemberVisitor& visit) {
  if (is_empty(set)) {
    return;
  }
  SubsetReader subset(reader, plan, set);
  const bool is_explicit = reader.read_flag(kExplicitWeightsProbability);
  if (is_explicit) {
    subset.read_weights();
  }
  for (std::size_t type = 0; !is_explicit && type < model.types.size(); ++type) {
    subset.weights[type] = model.types[type].get_weight(tick_count);
  }
  subset.read_members(visit);
  if (model.start_sample(is_explicit)) {
    for (std::size_t type = 0; type < model.types.size(); ++type) {
      model.types[type].member_count += subset.member_counts[type];
      model.types[type].object_tick_count += subset.object_counts[type] * tick_count;
    }
    model.finish_sample();
  }
}

void read_explicit_subset(RangeReader& reader, const CodecPlan& plan, ConstMaskSpan set,
                          const MemberVisitor& visit) {
  SubsetReader subset(reader, plan, set);
  subset.read_weights();
  subset.read_members(visit);
}

ConstMaskSpan get_all_indices(const CodecPlan& plan) {
  static constexpr auto kOnes = [] {
    std::array<std::uint64_t, kMaxBlockCount + 8> words{};  // Vector code reads past the end.
    words.fill(~std::uint64_t{0});
    return words;
  }();
  return std::span(kOnes).first(plan.block_count);
}

}  // namespace tickwire
