#include "snapshot/encoder/model_fitter.h"

#include <numeric>

namespace tickwire {
namespace {

constexpr int kMinObjectCount = 16;       // For any parameter that describes their values.
constexpr std::size_t kMinLeafRows = 24;  // On average.
// These cover the overfitting of a parameter, and its transmission.
constexpr double kLeafPenaltyBits = 14;
constexpr double kParameterPenaltyBits = 4;
constexpr std::size_t kMaxRegressionRows = 96;
constexpr std::int32_t kUnitSlope = 1 << kSlopeShift;

using SampleColumn = std::array<std::int32_t, kMaxSampleRowCount>;
using Histogram = std::array<std::uint16_t, kTokenCount>;

// By token and curve: the bits of a token above zero, without those of the zero frequency.
const auto& get_token_bits() {
  static const auto table = [] {
    std::array<std::array<float, kCurveCount>, kTokenCount> bits{};
    for (unsigned token = 1; token < kTokenCount; ++token) {
      for (unsigned curve = 0; curve < kCurveCount; ++curve) {
        const Curve& shares = get_curves()[curve];
        bits[token][curve] =
            static_cast<float>(kFrequencyBits - std::log2(shares[token + 1] - shares[token] + 1));
      }
    }
    return bits;
  }();
  return table;
}

// Returns the bits of the errors in `counts`, of which there are `row_count`.
double fit_distribution(const Histogram& counts, std::size_t row_count, Distribution& result) {
  constexpr double kTotal = 1 << kFrequencyBits;
  const auto nonzero_count = static_cast<double>(row_count - counts[0]);
  const double zero_frequency = (counts[0] + 0.2) / (static_cast<double>(row_count) + 0.4) * kTotal;
  auto frequency =
      std::lower_bound(kZeroFrequencies.begin() + 1, kZeroFrequencies.end() - 1, zero_frequency);
  frequency -= *frequency - zero_frequency > zero_frequency - frequency[-1] ? 1 : 0;
  result = {*frequency};
  double bit_count = -counts[0] * std::log2(*frequency / kTotal) -
                     nonzero_count * std::log2(1 - *frequency / kTotal);
  if (nonzero_count == 0) {
    return bit_count;
  }
  // The best scale is near the median token.
  constexpr unsigned kSearchedScaleCount = 8;
  unsigned median = 1;
  for (std::size_t count = counts[1]; 2 * count < row_count - counts[0]; count += counts[median]) {
    ++median;
  }
  const unsigned first_curve =
      std::min(std::max(median, 2U) - 2, kScaleCount - kSearchedScaleCount) * kShapeCount;
  std::array<float, kSearchedScaleCount * kShapeCount> sums{};
  const auto& token_bits = get_token_bits();
  const auto add_token = [&](unsigned token, float count) {
    for (unsigned curve = 0; curve < sums.size(); ++curve) {
      sums[curve] += count * token_bits[token][first_curve + curve];
    }
  };
  // A small sample does not rule out larger errors.
  add_token(std::min(median + 5, kTokenCount - 1), 0.25F);
  for (unsigned token = 1; token < kTokenCount; ++token) {
    if (counts[token] != 0) {
      add_token(token, counts[token]);
      bit_count += counts[token] * get_raw_bits(token);
    }
  }
  const auto best = std::ranges::min_element(sums);
  result.curve = static_cast<std::uint16_t>(first_curve + (best - sums.begin()));
  return bit_count + *best;
}

// Returns the multiple of a power of two, at most `tolerance`, that is nearest to `value`.
std::int32_t round_parameter(double value, double tolerance) {
  const double step = std::bit_floor(static_cast<Word>(std::clamp(tolerance, 1.0, 1e9)));
  return static_cast<std::int32_t>(std::round(std::clamp(value, -1e9, 1e9) / step) * step);
}

// The rows of one value, each with the sign that makes its regressor positive.
struct Points {
  void load(const RecordSample& sample, std::size_t value_index, const ValueModel& model) {
    count = sample.rows.row_count;
    mask = sample.format.values[value_index].mask;
    compute_inputs(model.regressor, model.radius, sample.format, value_index, sample.rows,
                   regressors.data());
    for (std::size_t row = 0; row < count; ++row) {
      const auto [target, is_negative] = orient_value(model.has_raw_sign(), regressors[row],
                                                      sample.rows.get_predictions(value_index)[row],
                                                      sample.rows.get_residuals(value_index)[row]);
      targets[row] = extend_sign(target, mask);
      regressors[row] = static_cast<std::int32_t>(get_magnitude(regressors[row]));
      indices[row] = sample.indices[row];
    }
  }

  [[nodiscard]] unsigned compute_token(const Leaf& leaf, std::size_t row) const {
    const Word prediction = leaf.predict(static_cast<Word>(regressors[row]));
    return to_token(get_magnitude(extend_sign(static_cast<Word>(targets[row]) - prediction, mask)));
  }

  // May underestimate the number of objects.
  [[nodiscard]] bool has_many_objects(std::size_t first, std::size_t end) const {
    std::uint64_t objects = 0;
    for (std::size_t row = first; row < end; ++row) {
      objects |= std::uint64_t{1} << (indices[row] % 64);
    }
    return std::popcount(objects) >= kMinObjectCount;
  }

  // A least-squares line, reweighted so that outliers count little.
  [[nodiscard]] Leaf fit_line(std::size_t first, std::size_t end, bool has_bias) const {
    const std::size_t step = (end - first) / kMaxRegressionRows + 1;
    double slope = 0;
    double bias = 0;
    double spread = 0;
    double regressor_norm = 1;
    for (int round = 0; round < 3; ++round) {
      double sum = 0, sum_x = 0, sum_y = 0, sum_xx = 0, sum_xy = 0, sum_errors = 0;
      for (std::size_t row = first; row < end; row += step) {
        const double x = regressors[row];
        const double y = targets[row];
        const double error = std::abs(y - slope * x - bias);
        const double weight = round == 0 ? 1 : 1 / (error + spread / 2 + 0.25);
        sum += weight;
        sum_x += weight * x;
        sum_y += weight * y;
        sum_xx += weight * x * x;
        sum_xy += weight * x * y;
        sum_errors += weight * error;
      }
      const double mean_x = has_bias ? sum_x / sum : 0;
      const double variation = sum_xx - mean_x * sum_x;
      slope = variation > 1e-6 * sum_xx ? (sum_xy - mean_x * sum_y) / variation : 0;
      bias = has_bias ? sum_y / sum - slope * mean_x : 0;
      spread = round == 0 ? 0 : sum_errors / sum;
      regressor_norm = std::sqrt(sum_xx / sum) + 1;
    }
    return {round_parameter(slope * kUnitSlope, (spread + 0.2) / 4 / regressor_norm * kUnitSlope),
            round_parameter(bias, spread / 4)};
  }

  [[nodiscard]] std::int32_t find_median(std::size_t first, std::size_t end) const {
    std::array<std::int32_t, 15> values;
    for (std::size_t index = 0; index < values.size(); ++index) {
      values[index] = targets[first + (end - first) * index / values.size()];
    }
    std::ranges::sort(values);
    return round_parameter(values[7], (static_cast<double>(values[11]) - values[3]) / 8);
  }

  // Returns the bits of the rows from `first` to `end`, with penalties.
  double fit_leaf(std::size_t first, std::size_t end, bool has_regressor, Leaf& result) const {
    double best_bits = HUGE_VAL;
    const auto try_leaf = [&](Leaf leaf, int parameter_count) {
      if (best_bits <= kParameterPenaltyBits ||
          (best_bits != HUGE_VAL && leaf.slope == result.slope && leaf.bias == result.bias)) {
        return;
      }
      Histogram counts{};
      for (std::size_t row = first; row < end; ++row) {
        ++counts[compute_token(leaf, row)];
      }
      const double bits = fit_distribution(counts, end - first, leaf.distribution) +
                          parameter_count * kParameterPenaltyBits;
      if (bits < best_bits) {
        best_bits = bits;
        result = leaf;
      }
    };
    try_leaf({}, 0);
    if (has_regressor) {
      try_leaf({kUnitSlope}, 0);
    }
    if (best_bits > kParameterPenaltyBits && has_many_objects(first, end)) {
      try_leaf(has_regressor ? fit_line(first, end, false) : Leaf{0, find_median(first, end)}, 1);
      try_leaf(fit_line(first, end, true), has_regressor ? 2 : 1);
    }
    return best_bits + kLeafPenaltyBits;
  }

  std::size_t count = 0;
  Word mask = 0;
  SampleColumn regressors;
  SampleColumn targets;
  SampleColumn indices;
};

// The points, ordered by the leaves of one feature.
struct Partition {
  // Chooses thresholds that give the leaves about equally many rows.
  void choose_thresholds(const SampleColumn& features, std::size_t row_count) {
    std::array<Word, 64> values;
    for (std::size_t index = 0; index < values.size(); ++index) {
      values[index] = get_magnitude(features[row_count * index / values.size()]);
    }
    std::ranges::sort(values);
    // A squared speed needs the precision to tell a constant speed from others.
    const int significant_bits = fit.model.feature.kind == InputKind::kSpeed ? 7 : 4;
    auto first = values.begin();
    for (auto leaf_count = static_cast<int>(std::min(kMaxLeafCount, row_count / kMinLeafRows));
         leaf_count > 1; --leaf_count) {
      const Word value = first[(values.end() - first - 1) / leaf_count];
      const Word threshold =
          value | static_cast<Word>(make_low_mask(
                      std::max(static_cast<int>(std::bit_width(value)) - significant_bits, 0)));
      first = std::upper_bound(first, values.end(), threshold);
      if (first == values.end()) {
        return;
      }
      fit.model.thresholds[fit.model.threshold_count++] = threshold;
    }
  }

  void fit_leaves(const Points& source, const SampleColumn& features) {
    ValueModel& model = fit.model;
    choose_thresholds(features, source.count);
    std::array<std::uint8_t, kMaxSampleRowCount> leaves;
    starts.fill(0);
    for (std::size_t row = 0; row < source.count; ++row) {
      leaves[row] = static_cast<std::uint8_t>(&model.select_leaf(features[row]) - &model.leaves[0]);
      ++starts[leaves[row] + 1U];
    }
    std::partial_sum(starts.begin(), starts.end(), starts.begin());
    auto positions = starts;
    for (std::size_t row = 0; row < source.count; ++row) {
      const std::size_t position = positions[leaves[row]]++;
      points.regressors[position] = source.regressors[row];
      points.targets[position] = source.targets[row];
      points.indices[position] = source.indices[row];
    }
    points.mask = source.mask;
    fit.bit_count = 0;
    for (std::size_t leaf = 0; leaf <= model.threshold_count; ++leaf) {
      fit.bit_count += leaf_bits[leaf] = fit_range(leaf, leaf + 1, model.leaves[leaf]);
    }
  }

  // Joins neighbouring leaves where that is cheaper.
  ModelFit merge_leaves() const {
    ModelFit merged = fit;
    std::size_t count = 0;
    std::size_t first = 0;
    double bits = leaf_bits[0];
    merged.bit_count = 0;
    for (std::size_t next = 1; next <= fit.model.threshold_count; ++next) {
      Leaf leaf;
      const double joint_bits = fit_range(first, next + 1, leaf);
      if (joint_bits <= bits + leaf_bits[next]) {
        merged.model.leaves[count] = leaf;
        bits = joint_bits;
        continue;
      }
      merged.bit_count += std::exchange(bits, leaf_bits[next]);
      merged.model.thresholds[count] = fit.model.thresholds[next - 1];
      merged.model.leaves[++count] = fit.model.leaves[next];
      first = next;
    }
    merged.bit_count += bits;
    merged.model.threshold_count = static_cast<std::uint16_t>(count);
    return merged;
  }

  double fit_range(std::size_t first_leaf, std::size_t end_leaf, Leaf& result) const {
    return points.fit_leaf(starts[first_leaf], starts[end_leaf],
                           fit.model.regressor.kind != InputKind::kNone, result);
  }

  ModelFit fit;
  Points points;
  std::array<std::size_t, kMaxLeafCount + 1> starts;
  std::array<double, kMaxLeafCount> leaf_bits;
};

struct Candidates {
  std::array<ModelInput, 3> regressors;
  std::array<ModelInput, 6> features;
};

Candidates list_candidates(const RecordFormat& format, std::size_t value_index) {
  using enum InputKind;
  const ValueFormat& value = format.values[value_index];
  const auto self = static_cast<std::uint8_t>(value_index);
  const auto previous = static_cast<std::uint8_t>(value_index - 1);
  const ModelInput step_count{format.has_step_count ? kResidual : kNone,
                              static_cast<std::uint8_t>(format.column_count)};
  if (format.source_count > format.values.size() && !value.has_role(ColumnRole::kPosition)) {
    const auto earlier = static_cast<std::uint8_t>(format.values.size() + value_index);
    return {{{{kPrediction, earlier}, {kPrediction, self}}},
            {{{kPrediction, earlier},
              {kPrediction, self},
              {kResidual, previous},
              {kSpeed},
              step_count}}};
  }
  if (value.has_role(ColumnRole::kVelocity)) {
    const bool is_second = value_index == 1;
    const auto position = std::ranges::find_if(format.values, [&](const ValueFormat& other) {
      return other.has_role(ColumnRole::kPosition) && other.velocity_index == value_index;
    });
    const ModelInput predicted_position{
        kPrediction, static_cast<std::uint8_t>(position - format.values.begin())};
    return {{{{kPrediction, self}, {kDrift, self}, {is_second ? kComplement : kNone}}},
            {{{kPrediction, self},
              {kSpeed},
              {kResidual, previous},
              {is_second ? kContent : kNone},
              predicted_position,
              step_count}}};
  }
  if (value.has_role(ColumnRole::kPosition)) {
    const std::uint8_t velocity = value.velocity_index;
    return {{{{kTravel, velocity}, {kDrift, velocity}}},
            {{{kResidual, velocity}, {kPrediction, velocity}, {kResidual, previous}, step_count}}};
  }
  return {{{{kPrediction, self}, {kResidual, previous}}},
          {{{kPrediction, self},
            {kResidual, previous},
            {value_index > 1 ? kResidual : kNone},
            step_count}}};
}

// Returns the typical length of the vector of the first two values.
std::uint16_t estimate_radius(const RecordRows& rows) {
  std::array<double, 15> lengths;
  for (std::size_t index = 0; index < lengths.size(); ++index) {
    const std::size_t row = rows.row_count * index / lengths.size();
    const auto get_content = [&](std::size_t value) {
      return static_cast<double>(rows.get_predictions(value)[row]) + rows.get_residuals(value)[row];
    };
    lengths[index] = std::hypot(get_content(0), get_content(1));
  }
  std::ranges::sort(lengths);
  return static_cast<std::uint16_t>(std::min(lengths[9] + 0.9, double{UINT16_MAX}));
}

}  // namespace

ModelFit fit_value(const RecordSample& sample, std::size_t value_index) {
  const RecordFormat& format = sample.format;
  const std::size_t row_count = sample.rows.row_count;
  const auto is_useful = [&](ModelInput input) {
    return input.kind >= (format.is_addition ? InputKind::kResidual : InputKind::kPrediction) &&
           is_input_available(input, format, value_index);
  };
  Points points;
  const auto fit_root = [&](ValueModel model) {
    points.load(sample, value_index, model);
    const double bits =
        points.fit_leaf(0, row_count, model.regressor.kind != InputKind::kNone, model.leaves[0]);
    return ModelFit{model, bits + static_cast<double>(model.has_raw_sign() ? row_count : 0)};
  };
  ModelFit best = fit_root({});
  if (best.bit_count < 2 * kLeafPenaltyBits) {
    return best;
  }
  const bool has_many_objects = points.has_many_objects(0, row_count);
  const Candidates candidates = list_candidates(format, value_index);
  for (const ModelInput regressor : candidates.regressors) {
    const bool needs_radius = regressor.kind == InputKind::kComplement;
    if (is_useful(regressor) && (has_many_objects || !needs_radius)) {
      const ModelFit fit =
          fit_root({regressor, {}, needs_radius ? estimate_radius(sample.rows) : std::uint16_t{0}});
      best = fit.bit_count < best.bit_count ? fit : best;
    }
  }
  if (!has_many_objects || row_count < 4 * kMinLeafRows) {
    return best;
  }
  points.load(sample, value_index, best.model);
  std::array<Partition, 2> partitions;
  Partition* chosen = nullptr;
  for (const ModelInput feature : candidates.features) {
    if (!is_useful(feature)) {
      continue;
    }
    Partition& trial = partitions[chosen == partitions.data() ? 1 : 0];
    SampleColumn features;
    compute_inputs(feature, 0, format, value_index, sample.rows, features.data());
    trial.fit.model = {best.model.regressor, feature, best.model.radius};
    trial.fit_leaves(points, features);
    if (trial.fit.model.threshold_count != 0 &&
        (chosen == nullptr || trial.fit.bit_count < chosen->fit.bit_count)) {
      chosen = &trial;
    }
  }
  if (chosen == nullptr) {
    return best;
  }
  ModelFit split = chosen->merge_leaves();
  split.bit_count += static_cast<double>(split.model.has_raw_sign() ? row_count : 0);
  return split.bit_count < best.bit_count && split.model.threshold_count != 0 ? split : best;
}

double count_value_bits(const RecordSample& sample, std::size_t value_index,
                        const ValueModel& model) {
  Points points;
  points.load(sample, value_index, model);
  SampleColumn features;
  compute_inputs(model.feature, model.radius, sample.format, value_index, sample.rows,
                 features.data());
  std::array<Histogram, kMaxLeafCount> counts{};
  for (std::size_t row = 0; row < points.count; ++row) {
    const Leaf& leaf = model.select_leaf(features[row]);
    ++counts[static_cast<std::size_t>(&leaf - &model.leaves[0])][points.compute_token(leaf, row)];
  }
  auto bit_count = static_cast<double>(model.has_raw_sign() ? points.count : 0);
  for (std::size_t leaf = 0; leaf <= model.threshold_count; ++leaf) {
    const Distribution distribution = model.leaves[leaf].distribution;
    for (unsigned token = 0; token < kTokenCount; ++token) {
      if (counts[leaf][token] != 0) {
        const Word frequency = distribution.get_token_end(get_curves(), token) -
                               distribution.get_token_start(get_curves(), token);
        bit_count +=
            counts[leaf][token] * (kFrequencyBits + get_raw_bits(token) - std::log2(frequency));
      }
    }
  }
  return bit_count;
}

}  // namespace tickwire
