// The vectorized loops of the view hash. All sizes are multiples of 64.
#pragma once

#include <cstdint>
#include <span>

namespace tickwire {

// `words` holds `weights.size()` columns of `sums.size()` values. Overwrites each sum with the
// weighted sum of its slot's values.
void sum_weighted_columns(std::span<const std::int32_t> words,
                          std::span<const std::uint32_t> weights, std::span<std::uint64_t> sums);

inline std::uint64_t hash_object(std::uint64_t index, std::uint64_t generation, std::uint64_t sum) {
  std::uint64_t bits = sum + (generation << 16 | index) * 0xd6e8feb86659fd93;
  bits = (bits ^ (bits >> 32)) * 0xbf58476d1ce4e5b9;
  return bits ^ (bits >> 29);
}

// Replaces each sum, by object index, with its hash_object.
void hash_objects(std::span<const std::uint16_t> generations, std::span<std::uint64_t> sums);

// Returns the sum of the hash_object of the slots in `alive`, of which slot 0 has `first_index`. It
// equals the three other functions in sequence, but reads each value once and stores nothing.
[[nodiscard]] std::uint64_t hash_live_objects(std::span<const std::int32_t> words,
                                              std::span<const std::uint32_t> weights,
                                              std::span<const std::uint16_t> generations,
                                              std::span<const std::uint64_t> alive,
                                              std::size_t first_index);

// Adds the hashes whose bits are set in `mask`.
[[nodiscard]] std::uint64_t sum_selected_hashes(std::span<const std::uint64_t> hashes,
                                                std::span<const std::uint64_t> mask);

}  // namespace tickwire
