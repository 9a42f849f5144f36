#include "snapshot/format/subset_code.h"

namespace tickwire {
namespace {

// Returns the next gap, or `limit` at the end of the list.
std::size_t read_gap(RangeReader& reader, GapCode code, std::size_t limit) {
  for (std::size_t skipped = 0;; skipped += code.get_max_gap()) {
    const std::uint64_t unit = reader.peek_unit(code.get_unit_bits());
    const std::size_t end = std::min(limit - skipped, code.get_max_gap());
    if (unit >= code.count_tail_units(end)) {
      const unsigned quotient = code.get_unit_bits() - static_cast<unsigned>(std::bit_width(unit));
      const std::size_t gap =
          (std::size_t{quotient} << code.order) +
          (~(unit >> (GapCode::kMaxQuotient - quotient)) & make_low_mask(code.order));
      reader.skip_units(code.count_tail_units(gap + 1), code.count_gap_units(gap),
                        code.get_unit_bits());
      return skipped + gap;
    }
    reader.skip_units(0, code.count_tail_units(end), code.get_unit_bits());
    if (end < code.get_max_gap()) {
      return limit;
    }
  }
}

}  // namespace

void read_subset(RangeReader& reader, SubsetModel& model, ConstMaskSpan set, MaskSpan members) {
  std::ranges::fill(members, 0);
  std::array<std::uint8_t, kMaxBlockCount> counts;
  std::size_t set_size = 0;
  for (std::size_t block = 0; block < set.size(); ++block) {
    set_size += counts[block] = static_cast<std::uint8_t>(std::popcount(set[block]));
  }
  if (set_size == 0) {
    return;
  }
  GapCode code = GapCode::select_for_density(model.density);
  if (reader.read_flag(GapCode::kExplicitProbability)) {
    const std::uint32_t bits = reader.read_bits(GapCode::kOrderBits + 1);
    code = {bits / 2, bits % 2 != 0};
    model.sample_count = 0;
  }
  std::size_t listed_count = 0;
  std::size_t block = 0;
  std::size_t block_end = counts[0];  // The rank after the objects of `block`.
  std::uint64_t candidates = set[0];  // Those of `block` from `next_rank` on.
  for (std::size_t next_rank = 0;; ++next_rank, ++listed_count) {
    const std::size_t rank = next_rank + read_gap(reader, code, set_size - next_rank);
    if (rank == set_size) {
      break;
    }
    while (rank >= block_end) {
      next_rank = block_end;
      candidates = set[++block];
      block_end += counts[block];
    }
    for (; next_rank < rank; ++next_rank) {
      candidates &= candidates - 1;
    }
    members[block] |= candidates & (0 - candidates);
    candidates &= candidates - 1;
  }
  if (code.is_inverted) {
    std::ranges::transform(members, set, members.begin(), std::bit_xor());
  }
  model.record_sample(
      compute_density(code.is_inverted ? set_size - listed_count : listed_count, set_size));
}

ConstMaskSpan get_all_slots(const TypeRange& range) {
  static constexpr auto kOnes = [] {
    std::array<std::uint64_t, kMaxBlockCount> words{};
    words.fill(~std::uint64_t{0});
    return words;
  }();
  return std::span(kOnes).first(range.stride / 64);
}

}  // namespace tickwire
