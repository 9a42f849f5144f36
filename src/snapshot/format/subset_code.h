// Codes a subset of the objects of one type, by the gaps between the ranks of its members.
//
// A gap has a Rice code. The end of the list has the probability of all gaps that would exceed the
// set, so no count is sent. A dense subset lists the objects that it lacks.
#pragma once

#include "snapshot/format/range_coder.h"
#include "world/bit_set.h"

namespace tickwire {

// The density of a recurring subset, which both sides learn from its earlier values.
struct SubsetModel {
  static constexpr unsigned kDensityBits = 24;
  static constexpr std::uint32_t kFullDensity = 1U << kDensityBits;

  void record_sample(std::uint32_t sample) {
    const auto difference = static_cast<std::int32_t>(sample - density);
    density += static_cast<std::uint32_t>(difference >> std::bit_width(sample_count));
    sample_count += sample_count < 16 ? 1 : 0;
  }

  std::uint32_t density = 0;
  std::uint32_t sample_count = 0;
};

inline std::uint32_t compute_density(std::size_t member_count, std::size_t set_size) {
  return static_cast<std::uint32_t>((member_count << SubsetModel::kDensityBits) / set_size);
}

struct GapCode {
  static constexpr unsigned kOrderBits = 4;
  // A longer run of zeros is split, which keeps a symbol within 2^32 units.
  static constexpr unsigned kMaxQuotient = 14;
  // That of a subset which names its own code, because the model's would be much longer.
  static constexpr std::uint32_t kExplicitProbability = make_probability(128);

  static GapCode select_for_density(std::uint32_t density) {
    const std::uint32_t listed = std::min(density, SubsetModel::kFullDensity - density);
    const auto width = static_cast<unsigned>(std::bit_width(listed + listed / 4));
    return {std::min(SubsetModel::kDensityBits - width, 15U), listed != density};
  }

  [[nodiscard]] unsigned get_unit_bits() const { return order + kMaxQuotient + 1; }
  [[nodiscard]] std::size_t get_max_gap() const { return std::size_t{kMaxQuotient} << order; }
  // Returns the units of all gaps from `gap` on. Requires `gap <= get_max_gap()`.
  [[nodiscard]] std::uint64_t count_tail_units(std::size_t gap) const {
    return ((std::uint64_t{2} << order) - (gap & make_low_mask(order)))
           << (kMaxQuotient - (gap >> order));
  }
  [[nodiscard]] std::uint64_t count_gap_units(std::size_t gap) const {
    return std::uint64_t{1} << (kMaxQuotient - (gap >> order));
  }
  [[nodiscard]] std::size_t estimate_bits(std::size_t member_count, std::size_t set_size) const {
    const std::size_t listed_count = is_inverted ? set_size - member_count : member_count;
    return listed_count * (order + 1) + ((set_size - listed_count) >> order);
  }

  unsigned order = 0;
  bool is_inverted = false;
};

// `members` is a subset of `set`, and `slots` lists it. This is inline so that the instruction set
// of its caller applies.
HWY_INLINE HWY_FLATTEN void write_subset(RangeWriter& writer, SubsetModel& model, ConstMaskSpan set,
                                         const std::uint64_t* members,
                                         std::span<const std::uint16_t> slots) {
  constexpr std::size_t kExplicitCodeBits = 14;
  std::array<std::uint16_t, kMaxBlockCount> block_ranks;
  std::size_t set_size = 0;
  for (std::size_t block = 0; block < set.size(); ++block) {
    block_ranks[block] = static_cast<std::uint16_t>(set_size);
    set_size += static_cast<std::size_t>(std::popcount(set[block]));
  }
  const std::size_t member_count = slots.size();
  if (set_size == 0) {
    return;
  }
  const std::uint32_t density = compute_density(member_count, set_size);
  const GapCode best = GapCode::select_for_density(density);
  GapCode code = GapCode::select_for_density(model.density);
  const bool is_explicit = code.estimate_bits(member_count, set_size) >
                           best.estimate_bits(member_count, set_size) + kExplicitCodeBits;
  writer.write_flag(is_explicit, GapCode::kExplicitProbability);
  if (is_explicit) {
    code = best;
    model.sample_count = 0;
    writer.write_bits(2 * code.order + (code.is_inverted ? 1 : 0), GapCode::kOrderBits + 1);
  }
  model.record_sample(density);
  // Returns the rest of `gap`, which is below the longest.
  const auto split_gap = [&](std::size_t gap) {
    for (; gap >= code.get_max_gap(); gap -= code.get_max_gap()) {
      writer.write_units(0, code.count_tail_units(code.get_max_gap()), code.get_unit_bits());
    }
    return gap;
  };
  std::size_t next_rank = 0;
  const auto write_slot = [&](std::size_t slot) {
    const std::size_t rank =
        block_ranks[slot / 64] +
        static_cast<std::size_t>(std::popcount(set[slot / 64] & make_low_mask(slot % 64)));
    const std::size_t gap = split_gap(rank - next_rank);
    writer.write_units(code.count_tail_units(gap + 1), code.count_gap_units(gap),
                       code.get_unit_bits());
    next_rank = rank + 1;
  };
  if (!code.is_inverted) {
    for (const std::size_t slot : slots) {
      write_slot(slot);
    }
  }
  for (std::size_t block = 0; code.is_inverted && block < set.size(); ++block) {
    for (std::uint64_t bits = set[block] ^ members[block]; bits != 0; bits &= bits - 1) {
      write_slot(block * 64 + static_cast<std::size_t>(std::countr_zero(bits)));
    }
  }
  writer.write_units(0, code.count_tail_units(split_gap(set_size - next_rank)),
                     code.get_unit_bits());
}

// Overwrites `members`, which has the size of `set`, with a subset of `set`.
void read_subset(RangeReader& reader, SubsetModel& model, ConstMaskSpan set, MaskSpan members);

// Returns the set of all slots of a type.
[[nodiscard]] ConstMaskSpan get_all_slots(const TypeRange& range);

}  // namespace tickwire
