// Compiled per instruction set for the sake of the bit manipulation instructions.
#include "snapshot/record_reader.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/record_reader.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

// Returns the symbol at the start of `bits`, and its length. `prefix_bits` starts with the same
// bits.
HWY_INLINE std::pair<Word, unsigned> match_symbol(std::uint64_t prefix_bits, std::uint64_t bits,
                                                  const RecordReader::Step& step) {
  const CodeShape::Match& match = step.matches[prefix_bits & make_low_mask(kMaxPrefixBits)];
  const std::uint64_t suffix = bits >> match.prefix_length;
  if (HWY_UNLIKELY(match.base == CodeShape::kEscapeBase)) {
    const auto width = static_cast<unsigned>(suffix & make_low_mask(kNibbleCountBits)) * 4 + 4;
    return {static_cast<Word>(suffix >> kNibbleCountBits & make_low_mask(width)),
            match.prefix_length + kNibbleCountBits + width};
  }
  const unsigned offset_bits = match.offset_bits + (step.scale & match.nonzero_mask);
  return {(Word{match.base} << step.scale) +
              static_cast<Word>(suffix & make_low_mask(offset_bits)) +
              (step.zero_offset & match.nonzero_mask),
          match.prefix_length + offset_bits};
}

template <bool CountsBits>
HWY_INLINE void read_all(BitReader& input, const std::array<RecordReader::Steps, 2>& steps,
                         std::size_t record_count, Word* HWY_RESTRICT remainders,
                         std::size_t stride, std::uint64_t* bit_counts) {
  BitReader reader = input;
  const unsigned flag_bits = steps[0].count != steps[1].count ? 1 : 0;
  for (std::size_t record = 0; record < record_count; ++record) {
    const RecordReader::Steps& present = flag_bits != 0 && reader.read_bool() ? steps[1] : steps[0];
    // A symbol leaves enough bits for the next prefix, whose look-up then need not wait for a load.
    std::uint64_t prefix_bits = reader.peek_bits();
    for (const RecordReader::Step& step : std::span(present.steps).first(present.count)) {
      const std::uint64_t bits = reader.peek_bits();
      const auto [symbol, length] = match_symbol(prefix_bits, bits, step);
      prefix_bits = bits >> length;
      reader.skip_bits(length);
      remainders[step.value_index * stride + record] = symbol >> 1 ^ (0 - (symbol & 1));
      if constexpr (CountsBits) {
        bit_counts[step.value_index] += length;
      }
    }
  }
  input = reader;
}

}  // namespace

void read_remainders(BitReader& reader, const std::array<RecordReader::Steps, 2>& steps,
                     std::size_t record_count, Word* remainders, std::size_t stride,
                     std::uint64_t* bit_counts) {
  bit_counts == nullptr
      ? read_all<false>(reader, steps, record_count, remainders, stride, bit_counts)
      : read_all<true>(reader, steps, record_count, remainders, stride, bit_counts);
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(read_remainders);

RecordReader::RecordReader(const RecordTable& table) {
  std::array<std::size_t, 2> counts{};
  std::uint8_t index = 0;
  for (const ValueCode& code : table.codes) {
    const CodeShape& shape = kCodeShapes[code.shape];
    const Step step{shape.matches.data(), index++, code.scale,
                    static_cast<std::uint8_t>(shape.zero_offset)};
    steps_[0].steps[counts[0]] = step;
    steps_[1].steps[counts[1]] = step;
    counts[0] += code.usage == Usage::kFrequent ? 1 : 0;
    counts[1] += code.usage != Usage::kConstant ? 1 : 0;
  }
  steps_[0].count = counts[0];
  steps_[1].count = counts[1];
}

void RecordReader::read_records(BitReader& reader, std::size_t record_count, Word* remainders,
                                std::size_t stride, std::uint64_t* bit_counts) const {
  HWY_DYNAMIC_DISPATCH(read_remainders)(reader, steps_, record_count, remainders, stride,
                                        bit_counts);
}

}  // namespace tickwire
#endif
