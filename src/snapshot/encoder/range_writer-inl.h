// The encoding side of format/range_coder.h. Compiled once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_RANGE_WRITER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_RANGE_WRITER_INL_H
#undef TICKWIRE_SNAPSHOT_RANGE_WRITER_INL_H
#else
#define TICKWIRE_SNAPSHOT_RANGE_WRITER_INL_H
#endif

#include <hwy/highway.h>

#include "snapshot/encoder/record_packer.h"
#include "snapshot/format/range_coder.h"

// Highway requires LZCNT for these targets, but does not enable it. Every such processor has MOVBE.
#undef TICKWIRE_HAS_BMI2
#define TICKWIRE_HAS_BMI2 (HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2)

HWY_BEFORE_NAMESPACE();
#if TICKWIRE_HAS_BMI2 && HWY_COMPILER_GCC_ACTUAL
#pragma GCC target("lzcnt,movbe")
#endif
namespace tickwire::HWY_NAMESPACE {

// Does not check the size of its output. It accesses one byte before it, and 8 bytes after it.
class RangeWriter {
 public:
  explicit RangeWriter(std::byte* output) : begin_(output), position_(output) {}

  // Requires `interval.width >= kMinIntervalWidth`.
  HWY_INLINE void write_interval(const Interval& interval) {
    const std::uint64_t range = scale_range(interval.width);
    narrow_range(scale_range(interval.low), range);
  }

  // `record` is an entry of RecordSet::intervals. `pieces` is rarely read, so it needs no register.
  HWY_INLINE void write_record(const Interval& record, const Piece* const& pieces) {
    if (record.width != 0) [[likely]] {
      write_interval(record);
      return;
    }
    for (std::size_t next = record.low; next != 0; next = pieces[next].next) {
      write_interval(pieces[next].interval);
    }
  }

  // Writes the symbol that has `[first, first + count)` of `2^bit_count` units, up to 2^48.
  HWY_INLINE void write_units(std::uint64_t first, std::uint64_t count, unsigned bit_count) {
    const std::uint64_t unit = range_ >> bit_count;
    narrow_range(unit * first, unit * count);
  }

  HWY_INLINE void write_bits(std::uint32_t value, unsigned bit_count) {
    write_units(value, 1, bit_count);
  }

  // `probability` is that of true. False comes first, so a few false flags alone take no byte.
  HWY_INLINE void write_flag(bool value, std::uint32_t probability) {
    const std::uint32_t false_units = make_probability(1) - probability;
    const std::uint32_t selector = 0U - value;
    write_units(false_units & selector, false_units ^ ((false_units ^ probability) & selector),
                kProbabilityBits);
  }

  HWY_INLINE void write_flag(bool value, FlagModel& model) {
    write_flag(value, model.probability);
    model.record_value(value);
  }

  HWY_INLINE void write_symbol(unsigned symbol, SymbolModel& model) {
    const SymbolModel old_model = model;
    model.record_value(symbol);
    write_units(old_model.get_start(symbol), old_model.get_count(symbol), SymbolModel::kUnitBits);
  }

  // An exponential-Golomb code that is a single symbol. Requires `order <= 16`.
  HWY_INLINE void write_short_number(std::uint16_t value, unsigned order) {
    const std::uint64_t biased = value + (std::uint64_t{1} << order);
    const unsigned unused_bits =
        kMaxShortCodeBits + 1 + order - 2 * static_cast<unsigned>(std::bit_width(biased));
    write_units(biased << unused_bits, std::uint64_t{1} << unused_bits, kMaxShortCodeBits);
  }

  // An exponential-Golomb code.
  HWY_INLINE void write_number(std::uint32_t value) {
    const std::uint64_t biased = std::uint64_t{value} + 1;
    const auto suffix_bits = static_cast<unsigned>(std::bit_width(biased >> 1));
    // The prefix is a run of zeros and a one. The longest has no one.
    const std::uint64_t unit_count = std::uint64_t{1} << 31 >> suffix_bits;
    write_units(unit_count, std::max<std::uint64_t>(unit_count, 1), 32);
    write_bits(static_cast<std::uint32_t>(biased & make_low_mask(suffix_bits)), suffix_bits);
  }

  // Returns the output, which the reader extends with zeros. No write may follow.
  ByteSpan finish() {
    const bool needs_byte = 0 - low_ >= range_;
    add_to_low(needs_byte ? make_low_mask(56) : 0 - low_);
    *position_ = static_cast<std::byte>(low_ >> 56);
    return {begin_, position_ + (needs_byte ? 1 : 0)};
  }

 private:
  // GCC 12 makes twice as many instructions of the portable forms of these three.
  [[nodiscard]] HWY_INLINE std::uint64_t scale_range(const std::uint64_t& fraction) const {
#if TICKWIRE_HAS_BMI2
    std::uint64_t high = 0;
    asm("mulx %2, %0, %0" : "=r"(high) : "d"(range_), "m"(fraction));
    return high;
#else
    return multiply_high(range_, fraction);
#endif
  }

  // Returns the bits of the leading zero bytes of `range`.
  HWY_INLINE static std::uint64_t count_shift(std::uint64_t range) {
#if TICKWIRE_HAS_BMI2
    std::uint64_t shift = 0;
    asm("lzcnt %1, %0\n\tand $56, %k0" : "=r"(shift) : "r"(range) : "cc");
    return shift;
#else
    return static_cast<std::uint64_t>(__builtin_clzll(range)) & 56;
#endif
  }

  HWY_INLINE void add_to_low(std::uint64_t offset) {
    auto* const end = reinterpret_cast<std::uint8_t*>(position_);
#if TICKWIRE_HAS_BMI2
    bool has_carry = false;
    asm("add %3, %0\n\tadcb $0, %1" : "+&r"(low_), "+m"(end[-1]), "=@ccc"(has_carry) : "r"(offset));
#else
    const std::uint8_t carry = __builtin_add_overflow(low_, offset, &low_) ? 1 : 0;
    const bool has_carry = __builtin_add_overflow(end[-1], carry, &end[-1]);
#endif
    if (HWY_UNLIKELY(has_carry)) {
      for (std::uint8_t* byte = end - 2; ++*byte == 0; --byte) {
      }
    }
  }

  HWY_INLINE void narrow_range(std::uint64_t offset, std::uint64_t range) {
    add_to_low(offset);
    const std::uint64_t bytes = __builtin_bswap64(low_);
    std::memcpy(position_, &bytes, sizeof bytes);
    const std::uint64_t shift = count_shift(range);
    low_ <<= shift;
    range_ = range << shift;
    position_ += shift / 8;
  }

  std::byte* begin_;
  std::byte* position_;
  std::uint64_t low_ = 0;
  std::uint64_t range_ = ~std::uint64_t{0};
};

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
