// Masks as spans of 64-bit words, one word per block of 64 objects.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "tickwire/world.h"

namespace tickwire {

// The greatest length of a mask. Padding adds less than one block per type.
inline constexpr std::size_t kMaxBlockCount = kMaxObjectCount / 64 + kMaxTypeCount;

using MaskSpan = std::span<std::uint64_t>;
using ConstMaskSpan = std::span<const std::uint64_t>;

// Returns the words of `mask` that cover one type. Their bits are numbered by slot.
template <class Word>
std::span<Word> get_blocks(std::span<Word> mask, const TypeRange& range) {
  return mask.subspan(range.first_index / 64, range.stride / 64);
}

inline bool test_bit(ConstMaskSpan words, std::size_t index) {
  return ((words[index / 64] >> (index % 64)) & 1) != 0;
}

inline void set_bit(MaskSpan words, std::size_t index) {
  words[index / 64] |= std::uint64_t{1} << (index % 64);
}

inline bool is_empty(ConstMaskSpan words) {
  std::uint64_t bits = 0;
  for (const std::uint64_t word : words) {
    bits |= word;
  }
  return bits == 0;
}

inline std::size_t count_bits(ConstMaskSpan words) {
  std::size_t count = 0;
  for (const std::uint64_t word : words) {
    count += static_cast<std::size_t>(std::popcount(word));
  }
  return count;
}

// Calls `visit(first_index + n)` for each set bit `n` of `bits`, in ascending order.
template <class Visitor>
void for_each_bit(std::uint64_t bits, std::size_t first_index, Visitor&& visit) {
  for (; bits != 0; bits &= bits - 1) {
    visit(first_index + static_cast<std::size_t>(std::countr_zero(bits)));
  }
}

template <class Visitor>
void for_each_bit(ConstMaskSpan words, Visitor&& visit) {
  for (std::size_t block = 0; block < words.size(); ++block) {
    for_each_bit(words[block], block * 64, visit);
  }
}

}  // namespace tickwire
