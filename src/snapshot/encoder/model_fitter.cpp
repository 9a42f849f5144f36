#include "snapshot/encoder/model_fitter.h"

#include <numeric>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/model_fitter.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/encoder/leaf_fitter-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

constexpr int kMinObjectCount = 16;       // For any parameter that describes their values.
constexpr std::size_t kMinLeafRows = 24;  // On average.
constexpr double kMinFeatureGainShare = 0.01;

// A set of objects has a bit for each slot modulo 64, so it may underestimate their number.
std::uint64_t collect_objects(const std::int32_t* slots, std::size_t count) {
  std::uint64_t objects = 0;
  for (std::size_t row = 0; row < count; ++row) {
    objects |= std::uint64_t{1} << static_cast<std::uint64_t>(slots[row] & 63);
  }
  return objects;
}

bool are_many_objects(std::uint64_t objects) { return std::popcount(objects) >= kMinObjectCount; }

// The points, ordered by the leaves of one feature.
struct Partition {
  // Chooses thresholds that give the leaves about equally many rows.
  void choose_thresholds(const std::int32_t* features, std::size_t row_count) {
    std::array<Word, 64> values;
    for (std::size_t index = 0; index < values.size(); ++index) {
      values[index] = get_magnitude(features[row_count * index / values.size()]);
    }
    values = sort_values(values);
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

  void split_points(const Points& source, const std::int32_t* features, const std::int32_t* slots) {
    ValueModel& model = fit.model;
    const std::size_t row_count = source.count;
    choose_thresholds(features, row_count);
    if (model.threshold_count == 0) {
      return;
    }
    SampleColumn leaves;
    const LeafTable table(model);
    for (std::size_t row = 0; row < row_count; row += kLaneCount) {
      store_words(table.locate_leaves(load_words(features + row)), &leaves[row]);
    }
    std::fill_n(&leaves[row_count], kSamplePadding, -1);
    const UnsignedTag tag;
    std::size_t end = 0;
    for (Word leaf = 0; leaf <= model.threshold_count; ++leaf) {
      starts[leaf] = end;
      SampleColumn leaf_slots;
      std::size_t count = 0;
      for (std::size_t row = 0; row < row_count; row += kLaneCount) {
        const std::uint64_t bits = to_bits(tag, load_words(&leaves[row]) == broadcast(leaf));
        store_words(compress_lanes(load_words(&source.regressors[row]), bits),
                    &points.regressors[end + count]);
        store_words(compress_lanes(load_words(&source.targets[row]), bits),
                    &points.targets[end + count]);
        store_words(compress_lanes(load_words(slots + row), bits), &leaf_slots[count]);
        count += static_cast<std::size_t>(std::popcount(bits));
      }
      objects[leaf] = collect_objects(leaf_slots.data(), count);
      end += count;
    }
    starts[model.threshold_count + 1U] = end;
    points.unused_bits = source.unused_bits;
  }

  // See Points::fit_leaf for `root`.
  void fit_leaves(const Leaf* root = nullptr) {
    fit.bit_count = 0;
    for (std::size_t leaf = 0; leaf <= fit.model.threshold_count; ++leaf) {
      Leaf result;
      fit.bit_count += leaf_bits[leaf] = fit_range(leaf, leaf + 1, result, root);
      fit.model.set_leaf(leaf, result);
    }
  }

  // Joins neighbouring leaves where that is cheaper.
  ModelFit merge_leaves() const {
    ModelFit merged = fit;
    std::size_t count = 0;
    std::size_t first = 0;
    double bits = leaf_bits[0];
    merged.bit_count = 0;
    merged.model.thresholds = ValueModel::kNoThresholds;
    for (std::size_t next = 1; next <= fit.model.threshold_count; ++next) {
      Leaf leaf;
      const double joint_bits = fit_range(first, next + 1, leaf);
      if (joint_bits <= bits + leaf_bits[next]) {
        merged.model.set_leaf(count, leaf);
        bits = joint_bits;
        continue;
      }
      merged.bit_count += std::exchange(bits, leaf_bits[next]);
      merged.model.thresholds[count] = fit.model.thresholds[next - 1];
      merged.model.set_leaf(++count, fit.model.get_leaf(next));
      first = next;
    }
    merged.bit_count += bits;
    merged.model.threshold_count = static_cast<std::uint16_t>(count);
    return merged;
  }

  double fit_range(std::size_t first_leaf, std::size_t end_leaf, Leaf& result,
                   const Leaf* root = nullptr) const {
    const std::uint64_t all_objects = std::reduce(&objects[first_leaf], objects.data() + end_leaf,
                                                  std::uint64_t{0}, std::bit_or());
    return points.fit_leaf(starts[first_leaf], starts[end_leaf],
                           fit.model.regressor.kind != InputKind::kNone,
                           are_many_objects(all_objects), result, root);
  }

  ModelFit fit;
  Points points;
  std::array<std::size_t, kMaxLeafCount + 1> starts;
  std::array<double, kMaxLeafCount> leaf_bits;
  std::array<std::uint64_t, kMaxLeafCount> objects;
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

ModelFit search_model(const RecordSample& sample, std::size_t value_index) {
  const RecordFormat& format = sample.format;
  const std::size_t row_count = sample.rows.row_count;
  const auto is_useful = [&](ModelInput input) {
    return input.kind >= (format.is_addition ? InputKind::kResidual : InputKind::kPrediction) &&
           is_input_available(input, format, value_index);
  };
  const bool has_many_objects = are_many_objects(collect_objects(sample.indices, row_count));
  Points points;
  const auto fit_root = [&](ValueModel model) HWY_ATTR {
    points.load(sample, value_index, model);
    Leaf leaf;
    const double bits = points.fit_leaf(0, row_count, model.regressor.kind != InputKind::kNone,
                                        has_many_objects, leaf);
    model.set_leaf(0, leaf);
    return ModelFit{model, bits + static_cast<double>(model.has_raw_sign() ? row_count : 0)};
  };
  ModelFit best = fit_root({});
  if (best.bit_count < 2 * kLeafPenaltyBits) {
    return best;
  }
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
  const Leaf root = best.model.get_leaf(0);
  for (const ModelInput feature : candidates.features) {
    if (!is_useful(feature)) {
      continue;
    }
    Partition& trial = partitions[chosen == partitions.data() ? 1 : 0];
    SampleColumn features;
    trial.fit.model = {best.model.regressor, feature, best.model.radius};
    trial.split_points(points,
                       Points::load_sample_inputs(sample, value_index, feature, 0, features),
                       sample.indices);
    if (trial.fit.model.threshold_count != 0) {
      trial.fit_leaves(&root);
      chosen = chosen == nullptr || trial.fit.bit_count < chosen->fit.bit_count ? &trial : chosen;
    }
  }
  // Merging leaves saves at most their penalties.
  if (chosen == nullptr ||
      chosen->fit.bit_count - kLeafPenaltyBits * chosen->fit.model.threshold_count >
          (1 - kMinFeatureGainShare) * best.bit_count) {
    return best;
  }
  chosen->fit_leaves();
  ModelFit split = chosen->merge_leaves();
  split.bit_count += static_cast<double>(split.model.has_raw_sign() ? row_count : 0);
  return split.bit_count < best.bit_count && split.model.threshold_count != 0 ? split : best;
}

ModelErrors measure_model(const RecordSample& sample, std::size_t value_index,
                          const ValueModel& model) {
  Points points;
  points.load(sample, value_index, model);
  SampleColumn symbols;  // The index of the leaf, and the token.
  const std::int32_t* const features =
      Points::load_sample_inputs(sample, value_index, model.feature, model.radius, symbols);
  const LeafTable table(model);
  for (std::size_t row = 0; row < points.count; row += kLaneCount) {
    const UnsignedVector leaves = table.locate_leaves(load_words(features + row));
    store_words(hn::ShiftLeft<8>(leaves) |
                    points.compute_tokens(table.get_slopes(leaves), table.get_biases(leaves), row),
                &symbols[row]);
  }
  std::array<Histogram, kMaxLeafCount> counts{};
  for (const std::int32_t symbol : std::span(symbols).first(points.count)) {
    ++counts[static_cast<Word>(symbol) >> 8][symbol & 0xff];
  }
  double token_sum = 0;
  auto bit_count = static_cast<double>(model.has_raw_sign() ? points.count : 0);
  for (std::size_t leaf = 0; leaf <= model.threshold_count; ++leaf) {
    const Distribution distribution = model.distributions[leaf];
    for (unsigned token = 0; token < kTokenCount; ++token) {
      if (counts[leaf][token] != 0) {
        const Word frequency = distribution.get_token_end(get_curves(), token) -
                               distribution.get_token_start(get_curves(), token);
        token_sum += counts[leaf][token] * static_cast<double>(token);
        bit_count +=
            counts[leaf][token] * (kFrequencyBits + get_raw_bits(token) - std::log2(frequency));
      }
    }
  }
  const auto row_count = static_cast<double>(points.count);
  return {bit_count / row_count, token_sum / row_count};
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(search_model);
HWY_EXPORT(measure_model);

ModelFit fit_value(const RecordSample& sample, std::size_t value_index) {
  return HWY_DYNAMIC_DISPATCH(search_model)(sample, value_index);
}

ModelErrors measure_errors(const RecordSample& sample, std::size_t value_index,
                           const ValueModel& model) {
  return HWY_DYNAMIC_DISPATCH(measure_model)(sample, value_index, model);
}

}  // namespace tickwire
#endif
