// Compares blocks of 64 values.
#pragma once

#include <cstdint>

namespace tickwire {

// Bit `n` of the result is set if `left[n] != right[n]`.
[[nodiscard]] std::uint64_t find_differences(const std::uint16_t* left, const std::uint16_t* right);
[[nodiscard]] std::uint64_t find_differences(const std::int32_t* left, const std::int32_t* right);
// Bit `n` of the result is set if `values[n]` has one of the bits of `flags`.
[[nodiscard]] std::uint64_t find_flagged(const std::int32_t* values, std::int32_t flags);

}  // namespace tickwire
