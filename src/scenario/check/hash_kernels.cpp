// Plain loops, which the compiler vectorizes once for each instruction set that Highway selects.
#include "scenario/check/hash_kernels.h"

#include <algorithm>
#include <array>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "scenario/check/hash_kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

void sum_columns(std::span<const std::int32_t> words, std::span<const std::uint32_t> weights,
                 std::span<std::uint64_t> sums) {
  for (std::size_t base = 0; base < sums.size(); base += 64) {
    std::array<std::uint64_t, 64> block{};
    for (std::size_t column = 0; column < weights.size(); ++column) {
      const std::uint32_t weight = weights[column];
      const std::int32_t* const values = &words[column * sums.size() + base];
      for (std::size_t lane = 0; lane < 64 && weight != 0; ++lane) {
        block[lane] += std::uint64_t{static_cast<std::uint32_t>(values[lane])} * weight;
      }
    }
    std::copy(block.begin(), block.end(), &sums[base]);
  }
}

void hash_sums(std::span<const std::uint16_t> generations, std::span<std::uint64_t> sums) {
  for (std::size_t index = 0; index < sums.size(); ++index) {
    sums[index] = hash_object(index, generations[index], sums[index]);
  }
}

std::uint64_t sum_hashes(std::span<const std::uint64_t> hashes,
                         std::span<const std::uint64_t> mask) {
  std::uint64_t sum = 0;
  for (std::size_t block = 0; block < mask.size(); ++block) {
    const std::uint64_t bits = mask[block];
    for (std::uint64_t lane = 0; lane < 64; ++lane) {
      sum += hashes[block * 64 + lane] & (0 - ((bits >> lane) & 1));
    }
  }
  return sum;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(sum_columns);
HWY_EXPORT(hash_sums);
HWY_EXPORT(sum_hashes);

void sum_weighted_columns(std::span<const std::int32_t> words,
                          std::span<const std::uint32_t> weights, std::span<std::uint64_t> sums) {
  HWY_DYNAMIC_DISPATCH(sum_columns)(words, weights, sums);
}

void hash_objects(std::span<const std::uint16_t> generations, std::span<std::uint64_t> sums) {
  HWY_DYNAMIC_DISPATCH(hash_sums)(generations, sums);
}

std::uint64_t sum_selected_hashes(std::span<const std::uint64_t> hashes,
                                  std::span<const std::uint64_t> mask) {
  return HWY_DYNAMIC_DISPATCH(sum_hashes)(hashes, mask);
}

}  // namespace tickwire
#endif
