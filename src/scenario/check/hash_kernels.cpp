// The compiler vectorizes the plain loops once for each instruction set that Highway selects.
#include "scenario/check/hash_kernels.h"

#include <algorithm>
#include <array>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "scenario/check/hash_kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Overwrites `sums` with those of the 64 slots at `words`, whose columns are `stride` apart.
HWY_INLINE void sum_block(const std::int32_t* words, std::size_t stride,
                          std::span<const std::uint32_t> weights, std::uint64_t* sums) {
#if HWY_TARGET == HWY_SCALAR
  std::fill_n(sums, 64, 0);
  for (std::size_t index = 0; index < weights.size() * 64; ++index) {
    const auto value = static_cast<std::uint32_t>(words[index / 64 * stride + index % 64]);
    sums[index % 64] += std::uint64_t{value} * weights[index / 64];
  }
#else
  const hn::CappedTag<std::uint32_t, 16> tag;
  const hn::Repartition<std::uint64_t, decltype(tag)> wide_tag;
  const std::size_t lane_count = hn::Lanes(tag);
  for (std::size_t slot = 0; slot < 64; slot += 2 * lane_count) {
    auto first_even = hn::Zero(wide_tag);
    auto first_odd = first_even;
    auto second_even = first_even;
    auto second_odd = first_even;
    const auto* values = reinterpret_cast<const std::uint32_t*>(words) + slot;
    for (std::size_t column = 0; column < weights.size(); ++column) {
      const auto weight = hn::Set(tag, weights[column]);
      const auto first = hn::LoadU(tag, values + column * stride);
      const auto second = hn::LoadU(tag, values + column * stride + lane_count);
      first_even = first_even + hn::MulEven(first, weight);
      first_odd = first_odd + hn::MulEven(hn::Reverse2(tag, first), weight);
      second_even = second_even + hn::MulEven(second, weight);
      second_odd = second_odd + hn::MulEven(hn::Reverse2(tag, second), weight);
    }
    hn::StoreInterleaved2(first_even, first_odd, wide_tag, sums + slot);
    hn::StoreInterleaved2(second_even, second_odd, wide_tag, sums + slot + lane_count);
  }
#endif
}

}  // namespace

void sum_columns(std::span<const std::int32_t> words, std::span<const std::uint32_t> weights,
                 std::span<std::uint64_t> sums) {
  for (std::size_t base = 0; base < sums.size(); base += 64) {
    sum_block(words.data() + base, sums.size(), weights, &sums[base]);
  }
}

std::uint64_t hash_blocks(std::span<const std::int32_t> words,
                          std::span<const std::uint32_t> weights,
                          std::span<const std::uint16_t> generations,
                          std::span<const std::uint64_t> alive, std::size_t first_index) {
  std::uint64_t total = 0;
  for (std::size_t base = 0; base < generations.size(); base += 64) {
    const std::uint64_t bits = alive[base / 64];
    std::array<std::uint64_t, 64> sums;
    sum_block(words.data() + base, generations.size(), weights, sums.data());
    for (std::uint64_t lane = 0; lane < 64; ++lane) {
      total += hash_object(first_index + base + lane, generations[base + lane], sums[lane]) &
               (0 - ((bits >> lane) & 1));
    }
  }
  return total;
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
HWY_EXPORT(hash_blocks);
HWY_EXPORT(hash_sums);
HWY_EXPORT(sum_hashes);

void sum_weighted_columns(std::span<const std::int32_t> words,
                          std::span<const std::uint32_t> weights, std::span<std::uint64_t> sums) {
  HWY_DYNAMIC_DISPATCH(sum_columns)(words, weights, sums);
}

std::uint64_t hash_live_objects(std::span<const std::int32_t> words,
                                std::span<const std::uint32_t> weights,
                                std::span<const std::uint16_t> generations,
                                std::span<const std::uint64_t> alive, std::size_t first_index) {
  return HWY_DYNAMIC_DISPATCH(hash_blocks)(words, weights, generations, alive, first_index);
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
