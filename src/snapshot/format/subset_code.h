// Codes a subset of a set of objects of all types, as one list of gaps.
//
// Each object has a weight that depends on its type: the bits that it costs not to be a member. The
// objects lie on a line in index order, each as long as its weight. The distance from one member to
// the next then has an exponential distribution, whatever the types between them are. The end of
// the list has the probability of all distances beyond the line, so no count is sent.
#pragma once

#include <bit>
#include <functional>

#include "snapshot/format/codec_plan.h"
#include "snapshot/format/range_coder.h"
#include "world/bit_set.h"

namespace tickwire {

// Weights and distances are in units of 2^-kWeightBits bits.
inline constexpr unsigned kWeightBits = 20;
inline constexpr std::uint32_t kMinWeight = 16;
inline constexpr std::uint32_t kMaxWeight = 8 << kWeightBits;
// A longer distance is split, which keeps a symbol within 2^kGapUnitBits units.
inline constexpr unsigned kMaxGapBits = 20;
inline constexpr std::uint64_t kMaxGap = std::uint64_t{kMaxGapBits} << kWeightBits;
inline constexpr unsigned kGapUnitBits = kWeightBits + kMaxGapBits;

// Returns the units of all distances from `kMaxGap - headroom` on, which halve with each bit of
// distance and are linear in between. Requires `headroom <= kMaxGap`.
inline std::uint64_t count_tail_units(std::uint64_t headroom) {
  return ((headroom & make_low_mask(kWeightBits)) | 1 << kWeightBits) << (headroom >> kWeightBits);
}

// A subset names its own weights, in half octaves, if those of its model would cost much more.
inline constexpr std::uint32_t kExplicitWeightsProbability = make_probability(128);
inline constexpr unsigned kWeightLevelBits = 6;
constexpr std::uint32_t get_level_weight(unsigned level) {
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(
      std::uint64_t{kMinWeight / 2 * (2 + level % 2)} << level / 2, kMaxWeight));
}

// The share of a set's objects that are members, in units of 2^-kDensityBits.
inline constexpr unsigned kDensityBits = 24;
inline std::uint32_t compute_density(std::uint64_t member_count, std::uint64_t object_count) {
  return static_cast<std::uint32_t>((member_count << kDensityBits) / object_count);
}
// Returns about `-log2(1 - density)`, from kMinWeight to kMaxWeight.
[[nodiscard]] std::uint32_t compute_weight(std::uint32_t density);

// The densities of a recurring subset, which both sides learn from its earlier values.
class SubsetModel {
 public:
  struct TypeModel {
    // For a subset that collects the members of `tick_count` ticks.
    [[nodiscard]] std::uint32_t get_weight(std::uint32_t tick_count) const {
      return std::min(weight * tick_count, kMaxWeight);
    }

    std::uint32_t weight = kMinWeight;
    std::uint32_t density : 29 = 0;
    std::uint32_t update_count : 3 = 0;
    // These two are sums since the last update. The caller of `start_sample` adds to them.
    std::uint32_t member_count = 0;
    std::uint32_t object_tick_count = 0;
  };

  void reset(std::size_t type_count) {
    types.assign(type_count, {});
    sample_count_ = 0;
    was_explicit_ = false;
  }

  // Returns false for a single subset with explicit weights, as after a teleport, which says
  // nothing about the next ones. Otherwise the caller adds the counts and calls `finish_sample`.
  bool start_sample(bool is_explicit) {
    const bool was_explicit = std::exchange(was_explicit_, is_explicit);
    if (is_explicit && was_explicit && sample_count_ >= kUpdateInterval) [[unlikely]] {
      discard_samples();
    }
    return was_explicit || !is_explicit || sample_count_ == 0;
  }
  void finish_sample() {
    ++sample_count_;
    if (sample_count_ % kUpdateInterval == 0 || (sample_count_ & (sample_count_ - 1)) == 0) {
      update_weights();
    }
  }

  std::vector<TypeModel> types;

 private:
  static constexpr std::uint32_t kUpdateInterval = 16;

  void discard_samples();
  void update_weights();

  std::uint32_t sample_count_ = 0;
  bool was_explicit_ = false;
};

// Gets the index of each member, in ascending order. It may read what follows that member's gap.
using MemberVisitor = std::function<void(std::size_t index)>;

// These two read a subset of `set`, which has a bit for every index.
void read_subset(RangeReader& reader, const CodecPlan& plan, SubsetModel& model,
                 std::uint32_t tick_count, ConstMaskSpan set, const MemberVisitor& visit);
// For a subset without a model, which always names its weights.
void read_explicit_subset(RangeReader& reader, const CodecPlan& plan, ConstMaskSpan set,
                          const MemberVisitor& visit);

// Returns the set of all indices.
[[nodiscard]] ConstMaskSpan get_all_indices(const CodecPlan& plan);

}  // namespace tickwire
