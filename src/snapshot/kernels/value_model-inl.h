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
  alignas(64) static constexpr std::array<std::int32_t, 256> kZeros{};
  if (input.kind == InputKind::kNone && rows.row_count <= kZeros.size()) {
    return kZeros.data();
  }
  if (input.kind == InputKind::kPrediction) {
    return rows.get_predictions(input.source);
  }
  if (input.kind == InputKind::kResidual) {
    return rows.get_residuals(input.source);
  }
  compute_inputs(input, radius, format, value_index, rows, buffer);
  return buffer;
}

// Values with the sign that makes their regressor positive, which is what a leaf predicts.
struct OrientedLanes {
  UnsignedVector targets;
  UnsignedVector signs;  // All bits are set where the value was negated.
};

HWY_INLINE OrientedLanes orient_values(bool has_raw_sign, UnsignedVector regressors,
                                       UnsignedVector predictions, UnsignedVector residuals) {
  const UnsignedVector values = has_raw_sign ? residuals + predictions : residuals;
  const UnsignedVector signs =
      hn::BitCast(UnsignedTag(),
                  hn::BroadcastSignBit(hn::BitCast(IntTag(), has_raw_sign ? values : regressors)));
  return {(values ^ signs) - signs, signs};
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

// The vector form of ValueModel::select_leaf, which returns the index of the leaf.
HWY_INLINE IntVector locate_leaves(const ValueModel& model, UnsignedVector features) {
  const UnsignedVector magnitudes = get_magnitudes(features);
  IntVector indices = hn::Zero(IntTag());
  for (std::size_t index = 0; index < model.threshold_count; ++index) {
    const auto is_above = hn::RebindMask(IntTag(), magnitudes > broadcast(model.thresholds[index]));
    indices = hn::IfThenElse(is_above, indices + hn::Set(IntTag(), 1), indices);
  }
  return indices;
}

struct LeafLanes {
  UnsignedVector slopes;
  UnsignedVector biases;
  // The zero frequency, and in the upper half the offset in bytes of the curve in CurveTable.
  UnsignedVector distributions;
};

// The leaves of one model, by parameter.
class LeafTable {
 public:
  HWY_INLINE void load_leaves(const ValueModel& model) {
    static_assert(sizeof(CurveTable) <= UINT16_MAX);
    slopes_ = biases_ = distributions_ = {};
    for (std::size_t index = 0; index <= model.threshold_count; ++index) {
      const Leaf& leaf = model.leaves[index];
      slopes_[index] = leaf.slope;
      biases_[index] = leaf.bias;
      distributions_[index] = static_cast<std::int32_t>(
          leaf.distribution.zero_frequency | leaf.distribution.curve * sizeof(Curve) << 16);
    }
  }

  [[nodiscard]] HWY_INLINE LeafLanes select_leaves(const ValueModel& model,
                                                   UnsignedVector features) const {
    const IntVector indices = locate_leaves(model, features);
    return {look_up(slopes_, indices), look_up(biases_, indices), look_up(distributions_, indices)};
  }

 private:
  struct alignas(64) Parameters : std::array<std::int32_t, 16> {};

  static HWY_INLINE UnsignedVector look_up(const Parameters& values, IntVector indices) {
    const IntTag tag;
#if HWY_MAX_BYTES >= 32 && HWY_ARCH_X86
    static_assert(kMaxLeafCount <= 8);
    return hn::BitCast(UnsignedTag(), hn::TableLookupLanes(hn::Load(tag, values.data()),
                                                           hn::IndicesFromVec(tag, indices)));
#else
    return hn::BitCast(UnsignedTag(), hn::GatherIndex(tag, values.data(), indices));
#endif
  }

  Parameters slopes_;
  Parameters biases_;
  Parameters distributions_;
};

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
