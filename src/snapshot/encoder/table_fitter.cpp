#include "snapshot/encoder/table_fitter.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "snapshot/format/codebook.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxSampleCount = 256;
constexpr std::size_t kMinSampleCountForPredictor = 16;
constexpr int kImpossibleCost = std::numeric_limits<int>::max() / 128;
// A rare value that is not zero makes the record spell out its other rare values too.
constexpr int kRarePenaltyBits = 8;
// A new code must save this many bits over the sample, and 1/64 of the old size.
constexpr int kMinGainBits = 6;
constexpr std::size_t kHalfOctaveCount = 64;

template <class Value>
using SampleArray = std::array<Value, kMaxSampleCount>;

struct Sample {
  std::size_t count = 0;
  Word value_mask = 0;
  SampleArray<Word> values;
  SampleArray<Word> regressors;

  [[nodiscard]] std::int32_t get_remainder(const Predictor& predictor, std::size_t index) const {
    return extend_sign(values[index] - predictor.predict(regressors[index]), value_mask);
  }
};

// Numbers 0, 1, 2, 3, 4-5, 6-7, 8-11 and so on.
std::size_t get_half_octave(Word value) {
  const auto shift = static_cast<unsigned>(std::bit_width(value >> 2));
  return 2 * shift + (value >> shift);
}

// The distribution of the symbols that a predictor leaves, from which the size under any code
// follows.
class SymbolHistogram {
 public:
  SymbolHistogram(const Sample& sample, const Predictor& predictor)
      : count_(static_cast<int>(sample.count)) {
    for (std::size_t index = 0; index < sample.count; ++index) {
      const Word symbol = to_symbol(
          sample.values[index] - predictor.predict(sample.regressors[index]), sample.value_mask);
      ++totals_[0][get_half_octave(symbol) + 1];
      if (symbol != 0) {
        ++totals_[1][get_half_octave(symbol - 1) + 1];
      }
    }
    zero_count_ = totals_[0][1];
    for (std::size_t bucket = 0; bucket < kHalfOctaveCount; ++bucket) {
      const int nibble_count = static_cast<int>(bucket / 8 + 1);
      for (std::size_t offset = 0; offset < 2; ++offset) {
        nibble_totals_[offset][bucket + 1] =
            nibble_totals_[offset][bucket] + totals_[offset][bucket + 1] * nibble_count;
        totals_[offset][bucket + 1] += totals_[offset][bucket];
      }
    }
  }

  [[nodiscard]] bool is_all_zero() const { return zero_count_ == count_; }

  // Without them, a shape with the zero class cannot be the best.
  [[nodiscard]] bool has_many_zeros() const { return 8 * zero_count_ > count_; }

  // The width of the median of the symbols other than 0.
  [[nodiscard]] int get_median_width() const {
    const auto median = std::ranges::lower_bound(totals_[1], (totals_[1].back() + 1) / 2);
    return static_cast<int>(median - totals_[1].begin() + 1) / 2;
  }

  // What the size under every shape with one scale and one CodeShape::zero_offset follows from.
  struct ClassCounts {
    std::array<std::int16_t, kClassCount> counts{};  // Without the zero and escape classes.
    // By the first class that a shape escapes: the bits that follow all prefixes, and the number of
    // escapes.
    std::array<int, kClassCount> suffix_bits{};
    std::array<int, kClassCount> escape_counts{};
  };

  [[nodiscard]] ClassCounts count_classes(Word zero_offset, unsigned scale) const {
    const Totals& totals = totals_[zero_offset];
    const Totals& nibbles = nibble_totals_[zero_offset];
    ClassCounts classes;
    int offset_bits = 0;
    std::size_t bucket = 0;
    for (std::size_t index = 1; index < kClassCount; ++index) {
      classes.escape_counts[index] = totals.back() - totals[bucket];
      classes.suffix_bits[index] =
          offset_bits + 4 * (nibbles.back() - nibbles[bucket]) +
          classes.escape_counts[index] * static_cast<int>(kNibbleCountBits);
      const std::size_t end = scale > 0 && index == 1 ? 2 * scale : 2 * scale + index;
      const int count = index == kEscapeClass ? 0 : totals[end] - totals[bucket];
      classes.counts[index] = static_cast<std::int16_t>(count);
      offset_bits += count * static_cast<int>(get_offset_bits(index) + scale);
      bucket = end;
    }
    return classes;
  }

  // Requires the counts for the code's scale and shape.
  [[nodiscard]] int compute_cost(const ValueCode& code, const ClassCounts& classes) const {
    const CodeShape& shape = kCodeShapes[code.shape];
    const std::size_t first_escaped = get_half_octave(shape.scaled_limit) + 1;
    int nonzero_bits = classes.suffix_bits[first_escaped] +
                       classes.escape_counts[first_escaped] * shape.lengths[kEscapeClass];
#pragma GCC unroll 1  // The compiler then vectorizes the loop.
    for (std::size_t index = 0; index < kClassCount; ++index) {
      nonzero_bits += classes.counts[index] * std::int16_t{shape.lengths[index]};
    }
    if (code.usage == Usage::kFrequent) {
      return nonzero_bits + zero_count_ * shape.lengths[kZeroClass];
    }
    return nonzero_bits + (count_ - zero_count_) * kRarePenaltyBits + (count_ + 3) / 4;
  }

  [[nodiscard]] int compute_cost(const ValueCode& code) const {
    if (code.usage == Usage::kConstant) {
      return is_all_zero() ? 0 : kImpossibleCost;
    }
    return compute_cost(code, count_classes(kCodeShapes[code.shape].zero_offset, code.scale));
  }

 private:
  using Totals = std::array<int, kHalfOctaveCount + 1>;  // Entry n counts the buckets below n.

  int count_;
  int zero_count_ = 0;
  std::array<Totals, 2> totals_{};  // By CodeShape::zero_offset.
  std::array<Totals, 2> nibble_totals_{};
};

struct Candidate {
  ValueCode code;
  int cost = kImpossibleCost;
};

Candidate fit_prefix_code(const Sample& sample, const Predictor& predictor) {
  const SymbolHistogram histogram(sample, predictor);
  if (histogram.is_all_zero()) {
    return {{predictor, Usage::kConstant}, 0};
  }
  const int max_scale = std::clamp<int>(histogram.get_median_width() - 1, 0, kMaxScale);
  Candidate best;
  const auto consider = [&](const ValueCode& code, int cost) {
    if (cost < best.cost) {
      best = {code, cost};
    }
  };
  for (int scale = std::max(max_scale - 3, 0); scale <= max_scale; ++scale) {
    const std::array classes{histogram.count_classes(0, scale), histogram.count_classes(1, scale)};
    for (std::uint8_t shape = 0; shape < kShapeCount; ++shape) {
      const Word zero_offset = kCodeShapes[shape].zero_offset;
      if (zero_offset == 0 || histogram.has_many_zeros()) {
        const ValueCode code{predictor, Usage::kFrequent, shape, static_cast<std::uint8_t>(scale)};
        consider(code, histogram.compute_cost(code, classes[zero_offset]));
      }
    }
  }
  const ValueCode rare{predictor, Usage::kRare, best.code.shape, best.code.scale};
  consider(rare, histogram.compute_cost(rare));
  return best;
}

// Order statistics of the remainders of a predictor.
struct Spread {
  std::int64_t median = 0;
  std::int64_t interquartile_range = 0;
  std::int64_t midrange = 0;
};

// Returns the element that sorting would put at `rank`, which is between `low` and `high`. A
// bisection by vectorized counts is several times faster than the branches of std::nth_element.
std::int32_t find_by_rank(std::span<const std::int32_t> values, std::size_t rank, std::int32_t low,
                          std::int32_t high) {
  while (low < high) {
    const std::int32_t pivot = std::midpoint(low, high);
    std::int32_t count = 0;
    for (const std::int32_t value : values) {
      count += value > pivot ? 1 : 0;
    }
    const bool is_above = static_cast<std::size_t>(count) >= values.size() - rank;
    low = is_above ? pivot + 1 : low;
    high = is_above ? high : pivot;
  }
  return low;
}

Spread measure_spread(const Sample& sample, const Predictor& predictor) {
  SampleArray<std::int32_t> storage;
  const std::span remainders = std::span(storage).first(sample.count);
  std::int32_t min = INT32_MAX;
  std::int32_t max = INT32_MIN;
  for (std::size_t index = 0; index < sample.count; ++index) {
    remainders[index] = sample.get_remainder(predictor, index);
    min = std::min(min, remainders[index]);
    max = std::max(max, remainders[index]);
  }
  const std::size_t quarter = sample.count / 4;
  const std::int32_t median = find_by_rank(remainders, 2 * quarter, min, max);
  return {median,
          std::int64_t{find_by_rank(remainders, 3 * quarter, median, max)} -
              find_by_rank(remainders, quarter, min, median),
          (std::int64_t{min} + max) / 2};
}

// A least-squares slope over the samples that `start` predicts well.
Predictor refine_slope(const Sample& sample, const Predictor& start) {
  const Spread spread = measure_spread(sample, start);
  double count = 0;
  double sum_x = 0;
  double sum_y = 0;
  double sum_xx = 0;
  double sum_xy = 0;
  for (std::size_t index = 0; index < sample.count; ++index) {
    const std::int32_t remainder = sample.get_remainder(start, index);
    if (std::abs(remainder - spread.median) <= 2 * spread.interquartile_range + 2) {
      const double x = static_cast<std::int32_t>(sample.regressors[index]);
      count += 1;
      sum_x += x;
      sum_y += remainder;
      sum_xx += x * x;
      sum_xy += x * remainder;
    }
  }
  const double variance = count * sum_xx - sum_x * sum_x;
  const double correction = variance > 0 ? (count * sum_xy - sum_x * sum_y) / variance : 0;
  return quantize_slope(std::ldexp(start.slope, -start.slope_shift) + correction);
}

// Rounds to about a quarter of the interquartile range, below which precision gains nothing.
std::int32_t round_bias(std::int64_t bias, const Spread& spread) {
  const auto step = static_cast<std::int64_t>(
      std::bit_floor(static_cast<std::uint64_t>(spread.interquartile_range / 4) | 1));
  return static_cast<std::int32_t>((bias + step / 2) & -step);
}

void update_best_candidate(Candidate& best, const Candidate& candidate) {
  if (candidate.cost + kMinGainBits / 2 < best.cost) {
    best = candidate;
  }
}

Candidate fit_bias(const Sample& sample, Predictor predictor) {
  Candidate best = fit_prefix_code(sample, predictor);
  if (sample.count < kMinSampleCountForPredictor || best.cost == 0) {
    return best;
  }
  const Spread spread = measure_spread(sample, predictor);
  for (const std::int64_t centre : {spread.median, spread.midrange}) {
    const std::int32_t bias = round_bias(centre, spread);
    // Where the extremes are outliers, the midrange is of no use and would disclose them.
    if (bias != 0 && bias != predictor.bias &&
        std::abs(centre - spread.median) <= spread.interquartile_range / 2) {
      predictor.bias = bias;
      update_best_candidate(best, fit_prefix_code(sample, predictor));
    }
  }
  return best;
}

Candidate fit_value_code(const Sample& sample, const ValueSource& source) {
  Candidate best = fit_bias(sample, {});
  if (source.regressors == nullptr || best.cost == 0) {
    return best;
  }
  if (source.expected_slope != 0) {
    update_best_candidate(best, fit_bias(sample, quantize_slope(source.expected_slope)));
  }
  if (sample.count >= kMinSampleCountForPredictor && best.cost > 0) {
    update_best_candidate(best, fit_bias(sample, refine_slope(sample, best.code.predictor)));
  }
  return best;
}

// Selects evenly spaced rows, and returns their number.
std::size_t select_rows(std::size_t row_count, SampleArray<std::size_t>& rows) {
  const std::size_t sample_count = std::min(row_count, kMaxSampleCount);
  for (std::size_t index = 0; index < sample_count; ++index) {
    rows[index] = ((index + 1) * row_count - 1) / sample_count;
  }
  return sample_count;
}

}  // namespace

FitResult fit_table(const RecordBatch& batch, RecordTable& table) {
  SampleArray<std::size_t> rows;
  Sample sample;
  sample.count = select_rows(batch.row_count, rows);
  FitResult result;
  for (std::size_t index = 0; index < table.codes.size(); ++index) {
    const ValueSource& source = batch.sources[index];
    ValueCode& code = table.codes[index];
    if (source.values == nullptr) {
      code = {.usage = Usage::kConstant};
      continue;
    }
    sample.value_mask = source.value_mask;
    for (std::size_t row = 0; row < sample.count; ++row) {
      sample.values[row] = static_cast<Word>(source.values[rows[row]]);
      sample.regressors[row] =
          source.regressors != nullptr ? static_cast<Word>(source.regressors[rows[row]]) : 0;
    }
    const int old_cost = SymbolHistogram(sample, code.predictor).compute_cost(code);
    const Candidate best = old_cost > 0 ? fit_value_code(sample, source) : Candidate{};
    const bool is_better = best.cost + kMinGainBits + old_cost / 64 < old_cost;
    code = is_better ? best.code : code;
    const auto count = static_cast<double>(sample.count);
    result.old_bits += (old_cost == kImpossibleCost ? best.cost : old_cost) / count;
    result.new_bits += (is_better ? best.cost : old_cost) / count;
  }
  return result;
}

}  // namespace tickwire
