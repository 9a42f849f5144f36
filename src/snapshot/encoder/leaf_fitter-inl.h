// Fits one leaf of a model to a range of rows. Compiled once per instruction set, with the same
// results on each.
#if defined(TICKWIRE_SNAPSHOT_LEAF_FITTER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_LEAF_FITTER_INL_H
#undef TICKWIRE_SNAPSHOT_LEAF_FITTER_INL_H
#else
#define TICKWIRE_SNAPSHOT_LEAF_FITTER_INL_H
#endif

#include "snapshot/encoder/model_fitter.h"
#include "snapshot/encoder/token_costs.h"
#include "snapshot/kernels/value_model-inl.h"
#include "snapshot/kernels/vector_array-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// These cover the overfitting of a parameter, and its transmission.
inline constexpr double kLeafPenaltyBits = 14;
inline constexpr double kParameterPenaltyBits = 4;

using SampleColumn = std::array<std::int32_t, kMaxSampleRowCount + kSamplePadding>;
using Histogram = std::array<std::int32_t, kTokenCount + 1>;

// Sorts without branches, which would be mispredicted.
template <class Value, std::size_t Size>
HWY_INLINE std::array<Value, Size> sort_values(const std::array<Value, Size>& values) {
  std::array<std::uint32_t, Size> ranks{};
  for (std::uint32_t other = 0; other < Size; ++other) {
    const Value value = values[other];
    for (std::uint32_t index = 0; index < Size; ++index) {
      ranks[index] +=
          Word{value < values[index]} | (Word{value == values[index]} & Word{other < index});
    }
  }
  std::array<Value, Size> sorted;
  for (std::size_t index = 0; index < Size; ++index) {
    sorted[ranks[index]] = values[index];
  }
  return sorted;
}

// Returns the bits of the errors in `counts`, of which there are `row_count`.
inline double fit_distribution(const Histogram& counts, std::size_t row_count,
                               Distribution& result) {
  const TokenCosts& costs = get_token_costs();
  const auto nonzero_count = static_cast<std::int32_t>(row_count) - counts[0];
  const double zero_frequency =
      (counts[0] + 0.2) / (static_cast<double>(row_count) + 0.4) * (1 << kFrequencyBits);
  // The nearest frequency is above the midpoints of all lower pairs.
  const auto doubled_frequency = static_cast<std::int32_t>(2 * zero_frequency);
  std::uint32_t level = 0;
  for (std::size_t index = 1; index < kZeroFrequencies.size(); ++index) {
    level += kZeroFrequencies[index - 1] + kZeroFrequencies[index] <= doubled_frequency ? 1 : 0;
  }
  result = {kZeroFrequencies[level]};
  const double bit_count =
      counts[0] * costs.zero_bits[level] + nonzero_count * costs.nonzero_bits[level];
  if (nonzero_count == 0) {
    return bit_count;
  }
  std::uint64_t used_tokens = 0;
  for (std::size_t token = 0; token < counts.size(); token += kLaneCount) {
    used_tokens |= to_bits(UnsignedTag(), load_words(&counts[token]) != broadcast(0)) << token;
  }
  used_tokens &= ~std::uint64_t{1};
  // The best scale is near the median token.
  constexpr unsigned kSearchedScaleCount = 8;
  unsigned median = 0;
  std::int32_t raw_bit_count = 0;
  std::int32_t lower_count = 0;
  for (std::uint64_t rest = used_tokens; rest != 0; rest &= rest - 1) {
    const auto token = static_cast<unsigned>(std::countr_zero(rest));
    median = 2 * lower_count < nonzero_count ? token : median;
    lower_count += counts[token];
    raw_bit_count += counts[token] * static_cast<std::int32_t>(get_raw_bits(token));
  }
  const unsigned first_curve =
      std::min(std::max(median, 2U) - 2, kScaleCount - kSearchedScaleCount) * kShapeCount;
  constexpr std::size_t kCandidateCount = kSearchedScaleCount * kShapeCount;
  const hn::CappedTag<float, 8> tag;
  auto sums = make_zero_vectors<kCandidateCount / hn::MaxLanes(tag)>(tag);
  const auto add_token = [&](unsigned token, float count) HWY_ATTR {
    const float* const bits = &costs.token_bits[token][first_curve];
    for (std::size_t index = 0; index < sums.size(); ++index) {
      sums[index] =
          sums[index] + hn::Set(tag, count) * hn::LoadU(tag, bits + index * hn::Lanes(tag));
    }
  };
  // A small sample does not rule out larger errors.
  add_token(std::min(median + 5, kTokenCount - 1), 0.25F);
  for (std::uint64_t rest = used_tokens; rest != 0; rest &= rest - 1) {
    const auto token = static_cast<unsigned>(std::countr_zero(rest));
    add_token(token, static_cast<float>(counts[token]));
  }
  auto least = sums[0];
  for (const auto sum : sums) {
    least = hn::Min(least, sum);
  }
  least = hn::MinOfLanes(tag, least);
  std::uint64_t best_curves = 0;
  for (std::size_t index = 0; index < sums.size(); ++index) {
    best_curves |= to_bits(tag, sums[index] == least) << index * hn::Lanes(tag);
  }
  result.curve = static_cast<std::uint16_t>(first_curve + std::countr_zero(best_curves));
  return bit_count + raw_bit_count + hn::GetLane(least);
}

// Returns the multiple of a power of two, at most `tolerance`, that is nearest to `value`.
inline std::int32_t round_parameter(double value, double tolerance) {
  const double step = std::bit_floor(static_cast<Word>(std::clamp(tolerance, 1.0, 1e9)));
  return static_cast<std::int32_t>(std::round(std::clamp(value, -1e9, 1e9) / step) * step);
}

// A least-squares line through up to kCapacity points, reweighted so that outliers count little.
class LineFitter {
 public:
  static constexpr std::size_t kCapacity = 96;

  LineFitter(const std::int32_t* x_values, const std::int32_t* y_values, std::size_t row_count) {
    const std::size_t step = row_count / kCapacity + 1;
    for (std::size_t row = 0; row < row_count; row += step, ++count_) {
      x_values_[count_] = static_cast<float>(x_values[row]);
      y_values_[count_] = static_cast<float>(y_values[row]);
    }
    std::fill_n(&x_values_[count_], kGroupSize, 0);
    std::fill_n(&y_values_[count_], kGroupSize, 0);
  }

  [[nodiscard]] Leaf fit_line(bool has_bias) const {
    constexpr double kUnitSlope = 1 << kSlopeShift;
    // An origin among the points keeps the precision of the sums.
    const float origin_x = has_bias ? x_values_[0] : 0;
    const float origin_y = has_bias ? y_values_[0] : 0;
    double slope = 0;
    double bias = 0;
    double spread = 0;
    double mean_square = 0;
    for (int round = 0; round < 3; ++round) {
      const auto [sum, sum_x, sum_y, sum_xx, sum_xy, sum_errors] =
          sum_points(origin_x, origin_y, static_cast<float>(slope), static_cast<float>(bias),
                     round == 0 ? 0 : 1, round == 0 ? 1 : static_cast<float>(spread / 2 + 0.25));
      const double mean_x = has_bias ? sum_x / sum : 0;
      const double variation = sum_xx - mean_x * sum_x;
      mean_square = (sum_xx + origin_x * (2 * sum_x + origin_x * sum)) / sum;
      slope = variation > 1e-5 * sum_xx + 1e-6 * mean_square * sum
                  ? (sum_xy - mean_x * sum_y) / variation
                  : 0;
      bias = has_bias ? sum_y / sum - slope * mean_x : 0;
      spread = round == 0 ? 0 : sum_errors / sum;
    }
    const double regressor_norm = std::sqrt(std::max(mean_square, 0.0)) + 1;
    return {round_parameter(slope * kUnitSlope, (spread + 0.2) / 4 / regressor_norm * kUnitSlope),
            round_parameter(bias + origin_y - slope * origin_x, spread / 4)};
  }

 private:
  // Every instruction set adds up this many partial sums, in the same order.
  static constexpr std::size_t kGroupSize = 16;
  static constexpr std::size_t kSumCount = 6;

  // A point has the weight `1 / (error_factor * error + tolerance)`.
  [[nodiscard]] HWY_INLINE std::array<double, kSumCount> sum_points(float origin_x, float origin_y,
                                                                    float slope, float bias,
                                                                    float error_factor,
                                                                    float tolerance) const {
    const FloatTag tag;
    alignas(64) std::array<std::array<float, kGroupSize>, kSumCount> partial_sums;
    for (std::size_t lane = 0; lane < kGroupSize; lane += kLaneCount) {
      auto sums = make_zero_vectors<kSumCount>(tag);
      for (std::size_t row = lane; row < count_; row += kGroupSize) {
        const auto x = hn::LoadU(tag, &x_values_[row]) - hn::Set(tag, origin_x);
        const auto y = hn::LoadU(tag, &y_values_[row]) - hn::Set(tag, origin_y);
        const auto error = hn::Abs(y - hn::Set(tag, slope) * x - hn::Set(tag, bias));
        const auto weight = hn::IfThenElseZero(
            hn::FirstN(tag, std::min(count_ - row, kLaneCount)),
            hn::Set(tag, 1) / (error * hn::Set(tag, error_factor) + hn::Set(tag, tolerance)));
        const std::array terms{weight,         weight * x,     weight * y,
                               weight * x * x, weight * x * y, weight * error};
        for (std::size_t index = 0; index < kSumCount; ++index) {
          sums[index] = sums[index] + terms[index];
        }
      }
      for (std::size_t index = 0; index < kSumCount; ++index) {
        hn::Store(sums[index], tag, &partial_sums[index][lane]);
      }
    }
    std::array<double, kSumCount> result;
    const hn::CappedTag<float, 4> quarter_tag;
    for (std::size_t index = 0; index < kSumCount; ++index) {
      float* const sums = partial_sums[index].data();
      for (std::size_t lane = 0; lane < 4; lane += hn::Lanes(quarter_tag)) {
        const auto load = [&](std::size_t first)
                              HWY_ATTR { return hn::Load(quarter_tag, sums + first + lane); };
        hn::Store((load(0) + load(4)) + (load(8) + load(12)), quarter_tag, sums + lane);
      }
      result[index] = (sums[0] + sums[1]) + (sums[2] + sums[3]);
    }
    return result;
  }

  std::size_t count_ = 0;
  std::array<float, kCapacity + kGroupSize> x_values_;
  std::array<float, kCapacity + kGroupSize> y_values_;
};

// The rows of one value, each with the sign that makes its regressor positive.
struct Points {
  void load(const RecordSample& sample, std::size_t value_index, const ValueModel& model) {
    count = sample.rows.row_count;
    unused_bits = std::countl_zero(sample.format.values[value_index].mask);
    const std::int32_t* const inputs =
        load_sample_inputs(sample, value_index, model.regressor, model.radius, regressors);
    for (std::size_t row = 0; row < count; row += kLaneCount) {
      const UnsignedVector values = load_words(inputs + row);
      const UnsignedVector oriented = orient_values(
          model.has_raw_sign(), values, load_words(sample.rows.get_predictions(value_index) + row),
          load_words(sample.rows.get_residuals(value_index) + row));
      store_words(extend_lane_signs(oriented, unused_bits), &targets[row]);
      store_words(get_magnitudes(values), &regressors[row]);
    }
  }

  static const std::int32_t* load_sample_inputs(const RecordSample& sample, std::size_t value_index,
                                                ModelInput input, Word radius,
                                                SampleColumn& buffer) {
    return load_inputs(input, radius, sample.format, value_index, pad_rows(sample.rows),
                       buffer.data());
  }

  [[nodiscard]] HWY_INLINE UnsignedVector compute_tokens(UnsignedVector slopes,
                                                         UnsignedVector biases,
                                                         std::size_t row) const {
    return split_magnitudes(get_magnitudes(compute_errors(load_words(&targets[row]),
                                                          load_words(&regressors[row]), slopes,
                                                          biases, unused_bits)))
        .tokens;
  }

  [[nodiscard]] Histogram count_tokens(const Leaf& leaf, std::size_t first, std::size_t end) const {
    const hn::CappedTag<std::uint8_t, 64> byte_tag;
    const hn::Rebind<std::uint8_t, IntTag> narrow_tag;
    std::array<std::uint8_t, kMaxSampleRowCount + 64> tokens;
    const std::size_t row_count = end - first;
    IntVector max_tokens = hn::Zero(IntTag());
    for (std::size_t row = 0; row < row_count; row += kLaneCount) {
      const IntVector values = hn::IfThenElse(
          hn::FirstN(IntTag(), std::min(row_count - row, kLaneCount)),
          hn::BitCast(IntTag(),
                      compute_tokens(broadcast(static_cast<Word>(leaf.slope)),
                                     broadcast(static_cast<Word>(leaf.bias)), first + row)),
          hn::Zero(IntTag()));
      max_tokens = hn::Max(max_tokens, values);
      hn::StoreU(hn::DemoteTo(narrow_tag, values), narrow_tag, &tokens[row]);
    }
    hn::StoreU(hn::Zero(byte_tag), byte_tag, &tokens[row_count]);
    // A comparison counts one token in a whole vector, which is quicker than a row at a time.
    Histogram counts{};
    counts[0] = static_cast<std::int32_t>(row_count);
    for (auto token = hn::GetLane(hn::MaxOfLanes(IntTag(), max_tokens)); token > 0; --token) {
      std::size_t match_count = 0;
      for (std::size_t row = 0; row < row_count; row += hn::Lanes(byte_tag)) {
        match_count +=
            hn::CountTrue(byte_tag, hn::LoadU(byte_tag, &tokens[row]) ==
                                        hn::Set(byte_tag, static_cast<std::uint8_t>(token)));
      }
      counts[static_cast<Word>(token)] = static_cast<std::int32_t>(match_count);
      counts[0] -= static_cast<std::int32_t>(match_count);
    }
    return counts;
  }

  [[nodiscard]] std::int32_t find_median(std::size_t first, std::size_t end) const {
    std::array<std::int32_t, 16> values;
    values.back() = INT32_MAX;
    for (std::size_t index = 0; index < 15; ++index) {
      values[index] = targets[first + (end - first) * index / 15];
    }
    values = sort_values(values);
    return round_parameter(values[7], (static_cast<double>(values[11]) - values[3]) / 8);
  }

  // Returns the bits of the rows from `first` to `end`, with penalties. Only rows of many objects
  // get parameters that describe their values. With a `root`, which is the leaf of all rows, it
  // tries fewer parameters.
  double fit_leaf(std::size_t first, std::size_t end, bool has_regressor, bool has_many_objects,
                  Leaf& result, const Leaf* root = nullptr) const {
    if (first == end) {
      result = {};
      return kLeafPenaltyBits;
    }
    double best_bits = HUGE_VAL;
    const auto try_leaf = [&](Leaf leaf, int parameter_count) HWY_ATTR {
      if (best_bits <= kParameterPenaltyBits ||
          (best_bits != HUGE_VAL && leaf.slope == result.slope && leaf.bias == result.bias)) {
        return;
      }
      const double bits =
          fit_distribution(count_tokens(leaf, first, end), end - first, leaf.distribution) +
          parameter_count * kParameterPenaltyBits;
      if (bits < best_bits) {
        best_bits = bits;
        result = leaf;
      }
    };
    try_leaf(root != nullptr ? *root : Leaf(), 0);
    if (has_regressor && root == nullptr) {
      try_leaf({1 << kSlopeShift}, 0);
    }
    if (best_bits > kParameterPenaltyBits && has_many_objects) {
      const LineFitter lines(&regressors[first], &targets[first], end - first);
      if (root == nullptr) {
        try_leaf(has_regressor ? lines.fit_line(false) : Leaf{0, find_median(first, end)}, 1);
      }
      try_leaf(lines.fit_line(true), has_regressor ? 2 : 1);
    }
    return best_bits + kLeafPenaltyBits;
  }

  std::size_t count = 0;
  int unused_bits = 0;
  SampleColumn regressors;
  SampleColumn targets;
};

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
