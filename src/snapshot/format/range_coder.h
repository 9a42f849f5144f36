// A range coder with a 64-bit range. Besides single symbols it takes whole intervals, so the
// symbols of a record are multiplied out once and then appended to many payloads.
#pragma once

#include <algorithm>
#include <cmath>

#include "common/bit_stream.h"
#include "snapshot/format/wide_arithmetic.h"

namespace tickwire {

// A part of [0, 1), in units of 2^-64.
struct Interval {
  std::uint64_t low;
  std::uint64_t width;
};

inline constexpr Interval kWholeInterval{0, ~std::uint64_t{0}};

// The coder's range is at least 2^56, so an interval of this width leaves it at least 2.
inline constexpr std::uint64_t kMinIntervalWidth = 1 << 9;
// Probabilities of flags are in units of 2^-kProbabilityBits, and are neither 0 nor 1.
inline constexpr unsigned kProbabilityBits = 12;

constexpr std::uint32_t make_probability(std::uint32_t denominator) {
  return (1U << kProbabilityBits) / denominator;
}

// The probability of a flag, which both sides learn from its earlier values.
struct FlagModel {
  void record_value(bool value) {
    constexpr int kMargin = 24;
    const int target = kMargin + (((1 << kProbabilityBits) - 2 * kMargin) & -int{value});
    count += count < 16 ? 1 : 0;
    probability = static_cast<std::uint16_t>(
        probability + ((target - probability) >> std::bit_width(count | 1U)));
  }

  std::uint16_t probability = make_probability(2);
  std::uint8_t count = 0;
};

// The probabilities of four symbols, which both sides learn from the earlier values.
class SymbolModel {
 public:
  static constexpr unsigned kUnitBits = 16;

  // A symbol has `get_count` units from `get_start` on.
  [[nodiscard]] std::uint16_t get_start(unsigned symbol) const {
    return static_cast<std::uint16_t>(rotate_to(symbol));
  }
  [[nodiscard]] std::uint16_t get_count(unsigned symbol) const {
    return static_cast<std::uint16_t>((rotate_to(symbol) >> kUnitBits) - rotate_to(symbol));
  }

  // Every symbol loses a share of its units. Each gets one back, and `symbol` gets the rest.
  void record_value(unsigned symbol) {
    constexpr unsigned kShift = 4;
    constexpr std::uint64_t kLanes = 0x0001'0001'0001'0001;
    constexpr std::uint64_t kRest = (1 << kUnitBits >> kShift) - 5;
    starts_ += kLaneNumbers + (kRest * kLanes << kUnitBits << kUnitBits * symbol) -
               (starts_ >> kShift & (UINT16_MAX >> kShift) * kLanes);
  }

 private:
  static constexpr std::uint64_t kLaneNumbers = 0x0003'0002'0001'0000;

  [[nodiscard]] std::uint64_t rotate_to(unsigned symbol) const {
    return std::rotr(starts_, static_cast<int>(kUnitBits * symbol));
  }

  std::uint64_t starts_ = kLaneNumbers << (kUnitBits - 2);  // With kUnitBits each.
};

// The longest exponential-Golomb code of a 16-bit number.
inline constexpr unsigned kMaxShortCodeBits = 33;

// Reads untrusted bytes. After a failure it returns arbitrary values within the requested ranges.
class RangeReader {
 public:
  explicit RangeReader(ByteSpan input) : input_(input), code_(load_bytes(0)) {
    narrow_range(0, range_);
  }

  // Returns a point of the next interval.
  [[nodiscard]] std::uint64_t peek_point() const {
    return divide_wide(std::min(code_, range_ - 1), ~std::uint64_t{0}, range_);
  }
  void skip_interval(Interval interval) {
    narrow_range(multiply_high(range_, interval.low), multiply_high(range_, interval.width));
  }

  // Returns one of the `2^bit_count` units of the next symbol.
  [[nodiscard]] std::uint64_t peek_unit(unsigned bit_count) const {
    return std::min(code_ / (range_ >> bit_count), make_low_mask(bit_count));
  }
  void skip_units(std::uint64_t first, std::uint64_t count, unsigned bit_count) {
    const std::uint64_t unit = range_ >> bit_count;
    narrow_range(unit * first, unit * count);
  }

  std::uint32_t read_bits(unsigned bit_count) {
    const std::uint64_t value = peek_unit(bit_count);
    skip_units(value, 1, bit_count);
    return static_cast<std::uint32_t>(value);
  }

  bool read_flag(std::uint32_t probability) {
    const std::uint32_t false_units = make_probability(1) - probability;
    const bool value = code_ >= (range_ >> kProbabilityBits) * false_units;
    skip_units(false_units & (0U - value), value ? probability : false_units, kProbabilityBits);
    return value;
  }

  bool read_flag(FlagModel& model) {
    const bool value = read_flag(model.probability);
    model.record_value(value);
    return value;
  }

  unsigned read_symbol(SymbolModel& model) {
    const std::uint64_t unit = peek_unit(SymbolModel::kUnitBits);
    const unsigned symbol = unsigned{unit >= model.get_start(1)} +
                            unsigned{unit >= model.get_start(2)} +
                            unsigned{unit >= model.get_start(3)};
    skip_units(model.get_start(symbol), model.get_count(symbol), SymbolModel::kUnitBits);
    model.record_value(symbol);
    return symbol;
  }

  // Reads an exponential-Golomb code that is a single symbol. Requires `order <= 16`.
  std::uint16_t read_short_number(unsigned order) {
    const std::uint64_t unit = peek_unit(kMaxShortCodeBits);
    const int unused_bits = 2 * static_cast<int>(std::bit_width(unit)) -
                            static_cast<int>(kMaxShortCodeBits + 1 + order);
    if (unused_bits < 0) {
      fail();
      return 0;
    }
    skip_units(unit >> unused_bits << unused_bits, std::uint64_t{1} << unused_bits,
               kMaxShortCodeBits);
    return static_cast<std::uint16_t>((unit >> unused_bits) - (1U << order));
  }

  // Fails, and returns 0, if the number exceeds `max_value`.
  std::uint32_t read_number(std::uint32_t max_value = UINT32_MAX) {
    const auto suffix_bits = static_cast<unsigned>(32 - std::bit_width(peek_unit(32)));
    const std::uint64_t unit_count = std::uint64_t{1} << 31 >> suffix_bits;
    skip_units(unit_count, std::max<std::uint64_t>(unit_count, 1), 32);
    const std::uint64_t value = read_bits(suffix_bits) + make_low_mask(suffix_bits);
    if (value > max_value) {
      fail();
      return 0;
    }
    return static_cast<std::uint32_t>(value);
  }

  void fail() { has_failed_ = true; }
  [[nodiscard]] bool is_ok() const { return !has_failed_ && byte_index_ <= input_.size(); }
  // True if every read succeeded and no byte is left.
  [[nodiscard]] bool is_complete() const { return is_ok() && byte_index_ + 1 >= input_.size(); }
  [[nodiscard]] std::size_t get_byte_index() const { return byte_index_; }
  // The information that has been read.
  [[nodiscard]] double count_bits() const {
    return 8 * static_cast<double>(byte_index_) + 64 - std::log2(static_cast<double>(range_));
  }

 private:
  [[nodiscard]] std::uint64_t load_bytes(std::size_t index) const {
    std::uint64_t bytes = 0;
    if (index + sizeof bytes <= input_.size()) [[likely]] {
      std::memcpy(&bytes, &input_[index], sizeof bytes);
    } else if (index < input_.size()) {
      std::memcpy(&bytes, &input_[index], input_.size() - index);
    }
    return reverse_bytes(bytes);
  }

  void narrow_range(std::uint64_t offset, std::uint64_t range) {
    code_ -= offset;
    if (code_ >= range) [[unlikely]] {
      has_failed_ = true;
      code_ = 0;
    }
    const int shift = std::countl_zero(range) & 56;
    code_ = code_ << shift | load_bytes(byte_index_ + 8) >> 1 >> (63 - shift);
    range_ = range << shift;
    byte_index_ += static_cast<std::size_t>(shift / 8);
  }

  ByteSpan input_;
  std::size_t byte_index_ = 0;  // Of the highest byte of `code_`.
  std::uint64_t code_;          // The input minus the low end of the range; below `range_`.
  std::uint64_t range_ = ~std::uint64_t{0};
  bool has_failed_ = false;
};

}  // namespace tickwire
