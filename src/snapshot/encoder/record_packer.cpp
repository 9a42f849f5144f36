// The compiler vectorizes the loops over single rows.
#include "snapshot/encoder/record_packer.h"

#include "common/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/record_packer.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

template <class Value>
struct alignas(64) RowArray : std::array<Value, kMaxBatchRowCount> {};

HWY_INLINE UnsignedVector get_magnitudes(UnsignedVector values) {
  return hn::BitCast(UnsignedTag(), hn::Abs(hn::BitCast(IntTag(), values)));
}

// The last piece of each row is open. The complete ones are in `pieces`.
class BatchPacker {
 public:
  BatchPacker(const RecordFormat& format, const RecordRows& rows, std::vector<Piece>& pieces)
      : format_(format), rows_(rows), pieces_(pieces) {
    const std::size_t first = pieces.size();
    pieces.resize(first + rows.row_count);
    for (std::size_t row = 0; row < (rows.row_count + 15) / 16 * 16; ++row) {
      open_pieces_[row] = static_cast<std::uint32_t>(first + row);
      lows_[row] = Interval().low;
      widths_[row] = Interval().width;
    }
  }

  void append_value(std::size_t value_index, const ValueModel& model) {
    select_leaves(value_index, model);
    compute_errors(value_index, model);
    compute_symbols();
    append_symbols();
    for (std::size_t row = 0; model.has_raw_sign() && row < rows_.row_count; ++row) {
      append_units(row, signs_[row] & 1, 1, 1);
    }
  }

  void finish() {
    for (std::size_t row = 0; row < rows_.row_count; ++row) {
      pieces_[open_pieces_[row]].interval = {lows_[row], widths_[row]};
    }
  }

 private:
  void select_leaves(std::size_t value_index, const ValueModel& model) {
    const UnsignedTag tag;
    const std::size_t row_count = rows_.row_count;
    compute_inputs(model.feature, model.radius, format_, value_index, rows_, inputs_.data());
    std::fill_n(inputs_.begin() + row_count, (0 - row_count) % hn::Lanes(tag), 0);
    for (std::size_t row = 0; row < row_count; row += hn::Lanes(tag)) {
      const auto features = get_magnitudes(load_words(&inputs_[row]));
      UnsignedVector slopes = broadcast(static_cast<Word>(model.leaves[0].slope));
      UnsignedVector biases = broadcast(static_cast<Word>(model.leaves[0].bias));
      UnsignedVector distributions = broadcast(std::bit_cast<Word>(model.leaves[0].distribution));
      for (std::size_t index = 0; index < model.threshold_count; ++index) {
        const Leaf& leaf = model.leaves[index + 1];
        const auto is_below = hn::Min(features, broadcast(model.thresholds[index])) == features;
        slopes = hn::IfThenElse(is_below, slopes, broadcast(static_cast<Word>(leaf.slope)));
        biases = hn::IfThenElse(is_below, biases, broadcast(static_cast<Word>(leaf.bias)));
        distributions = hn::IfThenElse(is_below, distributions,
                                       broadcast(std::bit_cast<Word>(leaf.distribution)));
      }
      store_words(slopes, &slopes_[row]);
      store_words(biases, &biases_[row]);
      store_words(distributions, &distributions_[row]);
    }
  }

  // The vector form of orient_value and of Leaf::predict.
  void compute_errors(std::size_t value_index, const ValueModel& model) {
    const UnsignedTag tag;
    compute_inputs(model.regressor, model.radius, format_, value_index, rows_, inputs_.data());
    const std::int32_t* predictions = rows_.get_predictions(value_index);
    const std::int32_t* residuals = rows_.get_residuals(value_index);
    const int unused_bits = std::countl_zero(format_.values[value_index].mask);
    const bool has_raw_sign = model.has_raw_sign();
    for (std::size_t row = 0; row < rows_.row_count; row += hn::Lanes(tag)) {
      const UnsignedVector regressors = load_words(&inputs_[row]);
      const UnsignedVector values = load_words(residuals + row) +
                                    (has_raw_sign ? load_words(predictions + row) : hn::Zero(tag));
      const UnsignedVector signs =
          shift_right_signed(has_raw_sign ? values : regressors, broadcast(31));
      const UnsignedVector products = get_magnitudes(regressors) * load_words(&slopes_[row]) +
                                      broadcast(1U << kSlopeShift >> 1);
      const UnsignedVector errors = (values ^ signs) - signs - load_words(&biases_[row]) -
                                    shift_right_signed(products, broadcast(kSlopeShift));
      store_words(extend_lane_signs(errors, unused_bits), &errors_[row]);
      store_words(signs, &signs_[row]);
    }
  }

  // The vector form of to_token and of Distribution.
  void compute_symbols() {
    const UnsignedTag tag;
    const IntTag int_tag;
    const auto* curves = reinterpret_cast<const std::int32_t*>(get_curves().data());
    const UnsignedVector one = broadcast(1);
    const UnsignedVector low_half = broadcast(UINT16_MAX);
    for (std::size_t row = 0; row < rows_.row_count; row += hn::Lanes(tag)) {
      const UnsignedVector errors = load_words(&errors_[row]);
      const UnsignedVector magnitudes = get_magnitudes(errors);
      // Clearing the bit below each set bit keeps the conversion from rounding up.
      const UnsignedVector halves = hn::ShiftRight<1>(magnitudes) | one;
      const auto floats =
          hn::ConvertTo(hn::Rebind<float, IntTag>(),
                        hn::BitCast(int_tag, hn::AndNot(hn::ShiftRight<1>(halves), halves)));
      const UnsignedVector offset_bits =
          hn::ShiftRight<23>(hn::BitCast(tag, floats)) - broadcast(127);
      const UnsignedVector top_bits = magnitudes >> offset_bits;
      const UnsignedVector tokens = offset_bits + offset_bits + top_bits;
      const UnsignedVector distributions = load_words(&distributions_[row]);
      const UnsignedVector zero_frequencies = distributions & low_half;
      const UnsignedVector offsets =
          hn::ShiftRight<16>(distributions) * broadcast(sizeof(Curve)) + tokens + tokens;
      const UnsignedVector pairs =
          hn::BitCast(tag, hn::GatherOffset(int_tag, curves, hn::BitCast(int_tag, offsets)));
      const UnsignedVector shares =
          broadcast((1U << kFrequencyBits) - kTokenCount) - zero_frequencies;
      const UnsignedVector bases = zero_frequencies + tokens;
      const UnsignedVector starts = hn::IfThenZeroElse(
          tokens == hn::Zero(tag),
          bases - one + hn::ShiftRight<kFrequencyBits>((pairs & low_half) * shares));
      store_words(starts, &starts_[row]);
      store_words(
          bases + hn::ShiftRight<kFrequencyBits>(hn::ShiftRight<16>(pairs) * shares) - starts,
          &frequencies_[row]);
      store_words(offset_bits + hn::Min(tokens, one), &raw_bit_counts_[row]);
      store_words(
          hn::ShiftLeft<1>(magnitudes - (top_bits << offset_bits)) | hn::ShiftRight<31>(errors),
          &raw_bits_[row]);
    }
  }

  // Most rows have room for the symbol in their open piece. The others are then done one by one.
  void append_symbols() {
    const UnsignedTag tag;
    const std::size_t row_count = (rows_.row_count + hn::Lanes(tag) - 1) & (0 - hn::Lanes(tag));
    std::int32_t any_full = 0;
    for (std::size_t row = 0; row < row_count; ++row) {
      const std::uint64_t width = widths_[row];
      const std::uint64_t unit = width >> kFrequencyBits;
      const std::uint64_t raw_unit = unit * static_cast<Word>(frequencies_[row]) >>
                                     std::uint64_t{static_cast<Word>(raw_bit_counts_[row])};
      const std::uint64_t offset =
          unit * static_cast<Word>(starts_[row]) + raw_unit * static_cast<Word>(raw_bits_[row]);
      const std::uint64_t fits =
          std::min(unit, raw_unit) >= kMinIntervalWidth ? ~std::uint64_t{0} : 0;
      lows_[row] += offset & fits;
      widths_[row] = (raw_unit & fits) | (width & ~fits);
      any_full |= is_full_[row] = static_cast<std::int32_t>(~fits);
    }
    for (std::size_t first = 0; any_full != 0 && first < row_count; first += hn::Lanes(tag)) {
      std::uint64_t bits = to_bits(tag, load_words(&is_full_[first]) != hn::Zero(tag));
      for (bits &= make_low_mask(std::min(rows_.row_count - first, hn::Lanes(tag))); bits != 0;
           bits &= bits - 1) {
        const std::size_t row = first + static_cast<std::size_t>(std::countr_zero(bits));
        append_units(row, starts_[row], frequencies_[row], kFrequencyBits);
        append_units(row, raw_bits_[row], 1, raw_bit_counts_[row]);
      }
    }
  }

  HWY_INLINE void append_units(std::size_t row, Word first, Word count, unsigned bit_count) {
    if (HWY_UNLIKELY(!can_extend_interval(widths_[row], bit_count))) {
      start_piece(row);
    }
    const std::uint64_t unit = widths_[row] >> bit_count;
    lows_[row] += unit * first;
    widths_[row] = unit * count;
  }

  HWY_NOINLINE void start_piece(std::size_t row) {
    const auto next = static_cast<std::uint32_t>(pieces_.size());
    pieces_[std::exchange(open_pieces_[row], next)] = {{lows_[row], widths_[row]}, next};
    pieces_.emplace_back();
    lows_[row] = Interval().low;
    widths_[row] = Interval().width;
  }

  const RecordFormat& format_;
  const RecordRows rows_;
  std::vector<Piece>& pieces_;
  RowArray<std::uint32_t> open_pieces_;
  RowArray<std::uint64_t> lows_;
  RowArray<std::uint64_t> widths_;
  RowArray<std::int32_t> inputs_;
  RowArray<std::int32_t> slopes_;
  RowArray<std::int32_t> biases_;
  RowArray<std::int32_t> distributions_;
  RowArray<std::int32_t> errors_;
  RowArray<std::int32_t> signs_;
  RowArray<std::int32_t> starts_;
  RowArray<std::int32_t> frequencies_;
  RowArray<std::int32_t> raw_bit_counts_;
  RowArray<std::int32_t> raw_bits_;
  RowArray<std::int32_t> is_full_;
};

}  // namespace

void pack_batch(const RecordFormat& format, const RecordTable& table, const RecordRows& rows,
                std::vector<Piece>& pieces) {
  const CurveTable& curves = get_curves();
  for (const ValueModel& model : table) {
    for (const Leaf& leaf : std::span(model.leaves).first(model.threshold_count + 1U)) {
      prefetch_bytes(&curves[leaf.distribution.curve], 1);
    }
  }
  BatchPacker packer(format, rows, pieces);
  for (std::size_t position = 0; position < format.values.size(); ++position) {
    const std::size_t index = format.get_coded_value(position);
    packer.append_value(index, get_model(format, table, index));
  }
  packer.finish();
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(pack_batch);

void pack_records(const RecordFormat& format, const RecordTable& table, const RecordRows& rows,
                  std::vector<Piece>& pieces) {
  HWY_DYNAMIC_DISPATCH(pack_batch)(format, table, rows, pieces);
}

}  // namespace tickwire
#endif
