// Little-endian integers, LEB128 varints and byte strings.
#pragma once

#include <algorithm>
#include <bit>
#include <concepts>
#include <cstring>
#include <string_view>

#include "tickwire/types.h"

namespace tickwire {

static_assert(std::endian::native == std::endian::little, "only little-endian hosts are supported");

inline ByteSpan to_byte_span(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view to_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// For C libraries.
inline const unsigned char* to_unsigned(const std::byte* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

inline unsigned char* to_unsigned(std::byte* bytes) {
  return reinterpret_cast<unsigned char*>(bytes);
}

// Maps signed values of small magnitude to small unsigned values.
constexpr std::uint64_t encode_zigzag(std::int64_t value) {
  return (static_cast<std::uint64_t>(value) << 1) ^ static_cast<std::uint64_t>(value >> 63);
}

constexpr std::int64_t decode_zigzag(std::uint64_t value) {
  return static_cast<std::int64_t>((value >> 1) ^ (0 - (value & 1)));
}

inline constexpr std::size_t kMaxVarintBytes = 10;

// Appends to a vector. Reuse the vector to avoid allocation.
class ByteWriter {
 public:
  explicit ByteWriter(Bytes& output) : output_(output) {}

  void write_bytes(ByteSpan bytes) { output_.insert(output_.end(), bytes.begin(), bytes.end()); }

  template <std::integral Integer>
  void write_fixed(Integer value) {
    const std::size_t offset = output_.size();
    output_.resize(offset + sizeof value);
    std::memcpy(&output_[offset], &value, sizeof value);
  }

  void write_varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) {
      output_.push_back(static_cast<std::byte>(value | 0x80));
    }
    output_.push_back(static_cast<std::byte>(value));
  }

  void write_sized_bytes(ByteSpan bytes) {
    write_varint(bytes.size());
    write_bytes(bytes);
  }

 private:
  Bytes& output_;
};

// Reads untrusted bytes. After a read past the end, `is_ok` is false and every read returns zero or
// an empty span, so a parser needs one check at its end.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan input) : remaining_(input) {}

  ByteSpan read_bytes(std::uint64_t size) {
    if (size > remaining_.size()) {
      fail();
      return {};
    }
    const ByteSpan bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }

  template <std::integral Integer>
  Integer read_fixed() {
    Integer value{};
    if (const ByteSpan bytes = read_bytes(sizeof value); !bytes.empty()) {
      std::memcpy(&value, bytes.data(), sizeof value);
    }
    return value;
  }

  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    const std::size_t max_size = std::min(remaining_.size(), kMaxVarintBytes);
    for (std::size_t index = 0; index < max_size; ++index) {
      const auto byte = std::to_integer<std::uint64_t>(remaining_[index]);
      value |= (byte & 0x7f) << (7 * index);
      if (byte < 0x80) {
        remaining_ = remaining_.subspan(index + 1);
        return value;
      }
    }
    fail();
    return 0;
  }

  ByteSpan read_sized_bytes() { return read_bytes(read_varint()); }

  void fail() {
    is_ok_ = false;
    remaining_ = {};
  }
  [[nodiscard]] bool is_ok() const { return is_ok_; }
  // True if every read succeeded and no byte is left.
  [[nodiscard]] bool is_complete() const { return is_ok_ && remaining_.empty(); }
  [[nodiscard]] ByteSpan get_remaining() const { return remaining_; }

 private:
  ByteSpan remaining_;
  bool is_ok_ = true;
};

}  // namespace tickwire
