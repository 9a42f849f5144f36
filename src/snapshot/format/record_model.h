// The statistical model of a record. Each value has a regressor and a feature, which are computed
// from the earlier values. The feature's magnitude selects a leaf. The leaf predicts the value from
// the regressor, and has the distribution of the error.
#pragma once

#include "snapshot/format/distribution.h"
#include "snapshot/format/range_coder.h"
#include "snapshot/format/record_format.h"
#include "snapshot/history/tick_log.h"

namespace tickwire {

// The records of one format, by value. A column's content is its prediction plus its residual.
struct RecordRows {
  [[nodiscard]] std::int32_t* get_predictions(std::size_t value) const {
    return words + (2 * value + 1) * stride;
  }
  [[nodiscard]] std::int32_t* get_residuals(std::size_t value) const {
    return words + (2 * value + 2) * stride;
  }
  // The ticks that each prediction spans; 1 for additions.
  [[nodiscard]] std::int32_t* get_ages() const { return words; }
  static constexpr std::size_t count_arrays(std::size_t source_count) {
    return 2 * source_count + 1;
  }

  std::int32_t* words = nullptr;
  std::size_t stride = 0;
  std::size_t row_count = 0;
};

enum class InputKind : std::uint8_t {
  kNone,
  kPrediction,  // Of the source.
  kDrift,       // That times the age, as for drag.
  kSpeed,       // The squared length of the first two predictions.
  // The next kinds require a source that precedes the value.
  kResidual,
  kContent,
  // The magnitude that completes the source's content to a vector of ValueModel::radius. As a
  // regressor it predicts the magnitude of the value's content, whose sign is then a raw bit.
  kComplement,
  // For a position, with its velocity as the source: the effect of that residual and of the step
  // count. Without a step count, the acceleration is taken to be even.
  kTravel,
};

struct ModelInput {
  InputKind kind = InputKind::kNone;
  std::uint8_t source = 0;  // The index of a value.
};

inline constexpr unsigned kSlopeShift = 12;
inline constexpr std::size_t kMaxLeafCount = 8;

struct Leaf {
  // The prediction is an odd function of the regressor, and this is its positive half.
  [[nodiscard]] Word predict(Word magnitude) const {
    const Word product = magnitude * static_cast<Word>(slope) + (1U << kSlopeShift >> 1);
    return static_cast<Word>(bias) +
           static_cast<Word>(static_cast<std::int32_t>(product) >> kSlopeShift);
  }

  std::int32_t slope = 0;
  std::int32_t bias = 0;
  Distribution distribution;
};

// The index of a leaf is the number of thresholds below the magnitude of the feature.
// The leaves are stored by parameter, so that a vector of rows can look them up at once.
struct ValueModel {
  template <class Value>
  using LeafArray = std::array<Value, kMaxLeafCount>;
  static constexpr Word kNoThreshold = UINT32_MAX;
  static constexpr LeafArray<Word> kNoThresholds = [] {
    LeafArray<Word> values{};
    values.fill(kNoThreshold);
    return values;
  }();

  [[nodiscard]] bool has_raw_sign() const { return regressor.kind == InputKind::kComplement; }
  [[nodiscard]] Leaf get_leaf(std::size_t index) const {
    return {slopes[index], biases[index], distributions[index]};
  }
  void set_leaf(std::size_t index, const Leaf& leaf) {
    slopes[index] = leaf.slope;
    biases[index] = leaf.bias;
    distributions[index] = leaf.distribution;
  }

  ModelInput regressor;
  ModelInput feature;
  std::uint16_t radius = 0;
  std::uint16_t threshold_count = 0;
  LeafArray<Word> thresholds = kNoThresholds;  // Ascending, and kNoThreshold after the last.
  LeafArray<std::int32_t> slopes{};
  LeafArray<std::int32_t> biases{};
  LeafArray<Distribution> distributions;
};

// Writes `input` of the value `value_index` for each row.
HWY_INLINE HWY_FLATTEN void compute_inputs(ModelInput input, Word radius,
                                           const RecordFormat& format, std::size_t value_index,
                                           const RecordRows& rows,
                                           std::int32_t* HWY_RESTRICT output) {
  const auto* predictions = reinterpret_cast<const Word*>(rows.get_predictions(input.source));
  const auto* residuals = reinterpret_cast<const Word*>(rows.get_residuals(input.source));
  const auto* ages = reinterpret_cast<const Word*>(rows.get_ages());
  const std::size_t row_count = rows.row_count;
  const auto fill_output = [&](auto compute) {
    for (std::size_t row = 0; row < row_count; ++row) {
      output[row] = static_cast<std::int32_t>(compute(row));
    }
  };
  switch (input.kind) {
    case InputKind::kNone:
      return fill_output([](std::size_t) { return 0; });
    case InputKind::kPrediction:
      return fill_output([=](std::size_t row) { return predictions[row]; });
    case InputKind::kDrift:
      return fill_output([=](std::size_t row) { return predictions[row] * ages[row]; });
    case InputKind::kSpeed:
      return fill_output([x = reinterpret_cast<const Word*>(rows.get_predictions(0)),
                          y = reinterpret_cast<const Word*>(rows.get_predictions(1))](
                             std::size_t row) { return x[row] * x[row] + y[row] * y[row]; });
    case InputKind::kResidual:
      return fill_output([=](std::size_t row) { return residuals[row]; });
    case InputKind::kContent:
      return fill_output([=](std::size_t row) { return predictions[row] + residuals[row]; });
    case InputKind::kComplement:
      return fill_output([=](std::size_t row) {
        const Word other = std::min(
            get_magnitude(static_cast<std::int32_t>(predictions[row] + residuals[row])), radius);
        // IEEE 754 defines the result of a square root exactly.
        return static_cast<Word>(std::sqrt(static_cast<double>(radius * radius - other * other)));
      });
    case InputKind::kTravel: {
      const Motion& motion = format.values[value_index].column->motion;
      const std::int64_t multiplier = motion.multiplier;
      const unsigned shift = motion.shift;
      const Word step_factor = format.has_step_count ? 2 : 0;
      const Word even_mask = format.has_step_count && !format.is_owned ? 0 : ~Word{0};
      const auto* steps = reinterpret_cast<const Word*>(
          rows.get_residuals(format.has_step_count ? format.column_count : input.source));
      const auto sum_steps = [=](std::size_t row) {
        return static_cast<std::int32_t>((residuals[row] * (ages[row] + 1) & even_mask) +
                                         step_factor * steps[row] *
                                             ((predictions[row] & even_mask) + residuals[row]));
      };
      if (multiplier == 1 && shift == 0) {
        // The same result without a 64-bit product.
        return fill_output([=](std::size_t row) { return sum_steps(row) - (sum_steps(row) >> 1); });
      }
      return fill_output([=](std::size_t row) {
        return (sum_steps(row) * multiplier + (std::int64_t{1} << shift)) >> (shift + 1);
      });
    }
  }
}

// True if the decoder can compute `input` before it reads the value `value_index`.
[[nodiscard]] bool is_input_available(ModelInput input, const RecordFormat& format,
                                      std::size_t value_index);

// One model for each value of a format. An empty table stands for default models.
using RecordTable = std::vector<ValueModel>;

[[nodiscard]] const ValueModel& get_default_model(const RecordFormat& format,
                                                  std::size_t value_index);

inline const ValueModel& get_model(const RecordFormat& format, const RecordTable& table,
                                   std::size_t value_index) {
  return table.empty() ? get_default_model(format, value_index) : table[value_index];
}

// Each type has a table for each of the first three classes, and two for each range of ages.
inline constexpr std::size_t kAgeRangeCount = 13;
inline constexpr std::size_t kTablesPerType = 3 + 2 * kAgeRangeCount;
inline constexpr std::size_t kMaxValueModelBytes = 320;

// Returns an index among the tables of one type. The ranges of age are half octaves: 1, 2, 3, 4-5,
// 6-7, 8-11, ..., 96-128.
inline std::size_t locate_type_table(RecordClass record_class, std::size_t age = 1) {
  const auto clamped = static_cast<Word>(std::min<std::size_t>(age, kMaxBaselineAge - 1));
  return static_cast<std::size_t>(record_class) +
         (record_class < RecordClass::kChained ? 0 : 2 * (to_token(clamped) - 1));
}

inline std::size_t locate_table(const TypePlan& type, RecordClass record_class,
                                std::size_t age = 1) {
  return type.id.index * kTablesPerType + locate_type_table(record_class, age);
}

inline RecordClass get_table_class(std::size_t table_index) {
  const std::size_t offset = table_index % kTablesPerType;
  return static_cast<RecordClass>(offset < 3 ? offset : 4 - offset % 2);
}

// A chunk has the number of a table's bits as a Golomb code of this order, and then those bits in
// groups of 32.
inline constexpr unsigned kTableSizeOrder = 8;

void write_table(BitWriter& writer, const RecordTable& table);
// Fails `reader` if the input is malformed. `table` is valid for `format` in any case.
void read_table(RangeReader& reader, const RecordFormat& format, RecordTable& table);

// A record is a sequence of intervals. The next one starts where `bit_count` more bits would take
// the width below kMinIntervalWidth.
inline bool can_extend_interval(std::uint64_t width, unsigned bit_count) {
  return width >> bit_count >= kMinIntervalWidth;
}

}  // namespace tickwire
