// The vector forms of the functions of format/record_model.h and format/distribution.h, with the
// same results. Compiled once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_VALUE_MODEL_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_VALUE_MODEL_INL_H
#undef TICKWIRE_SNAPSHOT_VALUE_MODEL_INL_H
#else
#define TICKWIRE_SNAPSHOT_VALUE_MODEL_INL_H
#endif

#include "snapshot/format/record_model.h"
#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

inline constexpr std::size_t kLaneCount = hn::MaxLanes(IntTag());

// Extends `rows` to whole vectors of any instruction set, so that no loop has a scalar remainder.
HWY_INLINE RecordRows pad_rows(const RecordRows& rows) {
  return {rows.words, rows.stride, (rows.row_count + 15) / 16 * 16};
}

HWY_INLINE UnsignedVector get_magnitudes(UnsignedVector values) {
  return hn::BitCast(UnsignedTag(), hn::Abs(hn::BitCast(IntTag(), values)));
}

// Like compute_inputs. Returns `buffer`, or an array that already holds the result.
inline HWY_NOINLINE const std::int32_t* load_inputs(ModelInput input, Word radius,
                                                    const RecordFormat& format,
                                                    std::size_t value_index, const RecordRows& rows,
                                                    std::int32_t* buffer) {
  if (input.kind == InputKind::kPrediction) {
    return rows.get_predictions(input.source);
  }
  if (input.kind == InputKind::kResidual) {
    return rows.get_residuals(input.source);
  }
  compute_inputs(input, radius, format, value_index, rows, buffer);
  return buffer;
}

// Returns the values with the sign that makes their regressor positive, which is what a leaf
// predicts.
HWY_INLINE UnsignedVector orient_values(bool has_raw_sign, UnsignedVector regressors,
                                        UnsignedVector predictions, UnsignedVector residuals) {
  if (has_raw_sign) {
    return get_magnitudes(residuals + predictions);
  }
  const auto is_negative =
      hn::RebindMask(UnsignedTag(), hn::BitCast(IntTag(), regressors) < hn::Zero(IntTag()));
  return hn::IfThenElse(is_negative, broadcast(0) - residuals, residuals);
}

// Returns the targets minus Leaf::predict, for a value whose top `unused_bits` bits do not count.
HWY_INLINE UnsignedVector compute_errors(UnsignedVector targets, UnsignedVector magnitudes,
                                         UnsignedVector slopes, UnsignedVector biases,
                                         int unused_bits) {
  const UnsignedVector products = magnitudes * slopes + broadcast(1U << kSlopeShift >> 1);
  return extend_lane_signs(
      targets - biases -
          hn::BitCast(UnsignedTag(), hn::ShiftRight<kSlopeShift>(hn::BitCast(IntTag(), products))),
      unused_bits);
}

struct TokenLanes {
  UnsignedVector tokens;
  UnsignedVector offsets;  // From the first magnitude of the token.
  UnsignedVector offset_bits;
};

HWY_INLINE TokenLanes split_magnitudes(UnsignedVector magnitudes) {
  // Clearing the bit below each set bit keeps the conversion from rounding up.
  const UnsignedVector halves = hn::ShiftRight<1>(magnitudes) | broadcast(1);
  const auto floats = hn::ConvertTo(
      FloatTag(), hn::BitCast(IntTag(), hn::AndNot(hn::ShiftRight<1>(halves), halves)));
  const UnsignedVector offset_bits =
      hn::ShiftRight<23>(hn::BitCast(UnsignedTag(), floats)) - broadcast(127);
  const UnsignedVector top_bits = magnitudes >> offset_bits;
  return {offset_bits + offset_bits + top_bits, magnitudes - (top_bits << offset_bits),
          offset_bits};
}

// Nearly all errors have a token in the first half.
inline constexpr unsigned kHalfCurveSize = (kTokenCount + 1) / 2;

// Returns Distribution::get_token_start of the tokens from `first_token` on, as 16-bit lanes.
template <class Tag>
HWY_INLINE hn::Vec<Tag> compute_token_starts(Tag tag, const CurveTable& curves,
                                             Distribution distribution, unsigned first_token) {
  static_assert(kFrequencyBits == 15);
  const auto tokens = hn::Iota(tag, 0) + hn::Set(tag, static_cast<std::uint16_t>(first_token));
  const auto units =
      hn::MulHigh(hn::LoadU(tag, &curves[distribution.curve][first_token]),
                  hn::Set(tag, static_cast<std::uint16_t>(2 * distribution.get_curve_share())));
  return hn::IfThenZeroElse(
      tokens == hn::Zero(tag),
      units + (tokens - hn::Set(tag, 1) + hn::Set(tag, distribution.zero_frequency)));
}

// One parameter of each leaf of a model, which must outlive it.
class LeafParameter {
 public:
#if HWY_MAX_BYTES >= 32 && HWY_ARCH_X86
  static constexpr bool kIsInRegister = true;

  template <class Value>
  HWY_INLINE explicit LeafParameter(const ValueModel::LeafArray<Value>& values) {
    static_assert(sizeof values == 32);
    const auto lanes = hn::LoadU(hn::Full256<Word>(), reinterpret_cast<const Word*>(values.data()));
#if HWY_MAX_BYTES == 32
    values_ = lanes;
#else
    values_ = hn::ZeroExtendVector(UnsignedTag(), lanes);
#endif
  }

  [[nodiscard]] HWY_INLINE UnsignedVector look_up(UnsignedVector leaves) const {
    return hn::TableLookupLanes(values_, hn::IndicesFromVec(UnsignedTag(), leaves));
  }

 private:
  UnsignedVector values_;
#else
  static constexpr bool kIsInRegister = false;

  template <class Value>
  HWY_INLINE explicit LeafParameter(const ValueModel::LeafArray<Value>& values)
      : values_(reinterpret_cast<const Word*>(values.data())) {}

  [[nodiscard]] HWY_INLINE UnsignedVector look_up(UnsignedVector leaves) const {
    return hn::GatherIndex(UnsignedTag(), values_, hn::BitCast(IntTag(), leaves));
  }

 private:
  const Word* values_;
#endif
};

// Finds the leaves of a vector of rows. The model must outlive it.
class LeafTable {
 public:
  HWY_INLINE explicit LeafTable(const ValueModel& model)
      : model_(model),
        middle_threshold_(broadcast(model.thresholds[3])),
        lower_threshold_(broadcast(model.thresholds[1])),
        upper_threshold_(broadcast(model.thresholds[5])),
        thresholds_(model.thresholds),
        slopes_(model.slopes),
        biases_(model.biases) {}

  [[nodiscard]] HWY_INLINE UnsignedVector locate_leaves(UnsignedVector features) const {
    const UnsignedVector magnitudes = get_magnitudes(features);
    UnsignedVector leaves = broadcast(0);
    const auto advance_leaves = [&](UnsignedVector thresholds, Word step) HWY_ATTR {
      leaves = hn::IfThenElse(magnitudes > thresholds, leaves + broadcast(step), leaves);
    };
    if constexpr (LeafParameter::kIsInRegister) {
      static_assert(kMaxLeafCount == 8);
      advance_leaves(middle_threshold_, 4);
      advance_leaves(
          hn::IfThenElse(magnitudes > middle_threshold_, upper_threshold_, lower_threshold_), 2);
      advance_leaves(thresholds_.look_up(leaves), 1);
    } else {
      for (std::size_t index = 0; index < model_.threshold_count; ++index) {
        advance_leaves(broadcast(model_.thresholds[index]), 1);
      }
    }
    return leaves;
  }

  [[nodiscard]] HWY_INLINE UnsignedVector get_slopes(UnsignedVector leaves) const {
    return slopes_.look_up(leaves);
  }
  [[nodiscard]] HWY_INLINE UnsignedVector get_biases(UnsignedVector leaves) const {
    return biases_.look_up(leaves);
  }

 private:
  const ValueModel& model_;
  UnsignedVector middle_threshold_;  // These three start a binary search.
  UnsignedVector lower_threshold_;
  UnsignedVector upper_threshold_;
  LeafParameter thresholds_;
  LeafParameter slopes_;
  LeafParameter biases_;
};

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
