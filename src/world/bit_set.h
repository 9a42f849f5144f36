// Iteration over the set bits of a mask.
#pragma once

#include <bit>
#include <cstdint>
#include <span>

namespace tickwire {

// Calls `visit(first_index + n)` for each set bit `n` of `bits`, in ascending order.
template <class Visitor>
void for_each_bit(std::uint64_t bits, std::size_t first_index, Visitor&& visit) {
  for (; bits != 0; bits &= bits - 1) {
    visit(first_index + static_cast<std::size_t>(std::countr_zero(bits)));
  }
}

template <class Visitor>
void for_each_bit(std::span<const std::uint64_t> words, Visitor&& visit) {
  for (std::size_t block = 0; block < words.size(); ++block) {
    for_each_bit(words[block], block * 64, visit);
  }
}

}  // namespace tickwire
