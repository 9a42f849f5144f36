// Bit strings, least significant bit first, with exponential-Golomb codes.
#pragma once

#include <bit>
#include <cstring>

#include "common/byte_stream.h"

namespace tickwire {

// The longest string that one call of write_bits or read_bits handles.
inline constexpr unsigned kMaxBitsPerCall = 56;

// Requires `bit_count < 64`.
constexpr std::uint64_t make_low_mask(unsigned bit_count) {
  return (std::uint64_t{1} << bit_count) - 1;
}

// Writes to memory without checking its size: the caller provides 8 bytes more than it writes.
// A local copy stays in registers, which makes this the writer for inner loops.
class BitCursor {
 public:
  explicit BitCursor(std::byte* position) : position_(position) {}

  // Requires `bit_count <= kMaxBitsPerCall` and `value < 2^bit_count`.
  void write_bits(std::uint64_t value, unsigned bit_count) {
    const std::uint64_t bits = pending_ | value << pending_count_;
    const unsigned total_count = pending_count_ + bit_count;
    std::memcpy(position_, &bits, sizeof bits);
    position_ += total_count / 8;
    pending_ = bits >> (total_count & ~7U);
    pending_count_ = total_count & 7;
  }

  void write_bool(bool value) { write_bits(value ? 1 : 0, 1); }

  // Takes `order + 1` bits for values below 2^order, and two more for each doubling. Requires
  // `value < 2^55` and `order < 55`.
  void write_golomb(std::uint64_t value, unsigned order = 0) {
    const std::uint64_t biased = value + (std::uint64_t{1} << order);
    const auto suffix_bits = static_cast<unsigned>(std::bit_width(biased >> 1));
    write_bits(std::uint64_t{1} << (suffix_bits - order), suffix_bits - order + 1);
    write_bits(biased & make_low_mask(suffix_bits), suffix_bits);
  }

  // The number of bits from `begin` to the cursor.
  [[nodiscard]] std::size_t count_bits_from(const std::byte* begin) const {
    return static_cast<std::size_t>(position_ - begin) * 8 + pending_count_;
  }

  // Continues in a copy of the memory, in which the current byte is at `position`.
  void relocate(std::byte* position) { position_ = position; }

 private:
  std::byte* position_;
  std::uint64_t pending_ = 0;
  unsigned pending_count_ = 0;
};

// Appends to a vector, whose content is valid only after `finish`. Reuse the vector to avoid
// allocation. The write functions are those of BitCursor.
class BitWriter {
 public:
  explicit BitWriter(Bytes& output)
      : output_(output), first_byte_(output.size()), cursor_(output.data() + first_byte_) {}

  void write_bits(std::uint64_t value, unsigned bit_count) {
    reserve().write_bits(value, bit_count);
  }
  void write_bool(bool value) { reserve().write_bool(value); }
  void write_golomb(std::uint64_t value, unsigned order = 0) {
    reserve().write_golomb(value, order);
  }
  // Requires `-2^54 <= value < 2^54`.
  void write_signed_golomb(std::int64_t value, unsigned order = 0) {
    write_golomb(encode_zigzag(value), order);
  }

  [[nodiscard]] std::size_t get_bit_count() const {
    return cursor_.count_bits_from(output_.data() + first_byte_);
  }

  // Pads the last byte with zeros. No write may follow.
  void finish() { output_.resize(first_byte_ + (get_bit_count() + 7) / 8); }

 private:
  static constexpr std::size_t kMaxBytesPerCall = 16;
  static constexpr std::size_t kGrowthBytes = 128;

  BitCursor& reserve() {
    const std::size_t byte_index = first_byte_ + get_bit_count() / 8;
    if (output_.size() - byte_index < kMaxBytesPerCall) [[unlikely]] {
      output_.resize(byte_index + kGrowthBytes);
      cursor_.relocate(&output_[byte_index]);
    }
    return cursor_;
  }

  Bytes& output_;
  std::size_t first_byte_;
  BitCursor cursor_;
};

// Reads untrusted bytes. Bits past the end read as zero and make `is_ok` false, so a parser needs
// one check at its end, and a bound on every loop whose count it has read.
class BitReader {
 public:
  explicit BitReader(ByteSpan input) : input_(input) {}

  // Returns the next bits without consuming them. At least kMaxBitsPerCall of them are valid.
  [[nodiscard]] std::uint64_t peek_bits() const {
    const std::size_t byte_index = bit_index_ / 8;
    std::uint64_t bits = 0;
    if (byte_index + sizeof bits <= input_.size()) [[likely]] {
      std::memcpy(&bits, &input_[byte_index], sizeof bits);
    } else {
      for (std::size_t index = input_.size(); index > byte_index; --index) {
        bits = bits << 8 | std::to_integer<std::uint64_t>(input_[index - 1]);
      }
    }
    return bits >> (bit_index_ % 8);
  }

  void skip_bits(std::size_t bit_count) { bit_index_ += bit_count; }

  // Requires `bit_count <= kMaxBitsPerCall`.
  std::uint64_t read_bits(unsigned bit_count) {
    const std::uint64_t value = peek_bits() & make_low_mask(bit_count);
    skip_bits(bit_count);
    return value;
  }

  bool read_bool() { return read_bits(1) != 0; }

  std::uint64_t read_golomb(unsigned order = 0) {
    const auto zero_count = static_cast<unsigned>(std::countr_zero(peek_bits()));
    const unsigned suffix_bits = zero_count + order;
    if (suffix_bits >= kMaxBitsPerCall) [[unlikely]] {
      fail();
      return 0;
    }
    skip_bits(zero_count + 1);
    return read_bits(suffix_bits) + (std::uint64_t{1} << suffix_bits) - (std::uint64_t{1} << order);
  }

  std::int64_t read_signed_golomb(unsigned order = 0) { return decode_zigzag(read_golomb(order)); }

  void fail() { bit_index_ = input_.size() * 8 + 1; }
  [[nodiscard]] bool is_ok() const { return bit_index_ <= input_.size() * 8; }
  // True if every read succeeded and only the zero padding of the last byte is left.
  [[nodiscard]] bool is_complete() const {
    return (bit_index_ + 7) / 8 == input_.size() && peek_bits() == 0;
  }
  [[nodiscard]] ByteSpan get_input() const { return input_; }
  // The number of bits consumed.
  [[nodiscard]] std::size_t get_bit_count() const { return bit_index_; }

 private:
  ByteSpan input_;
  std::size_t bit_index_ = 0;
};

}  // namespace tickwire
