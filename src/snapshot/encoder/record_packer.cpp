#include "snapshot/encoder/record_packer.h"

#include "common/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/record_packer.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/value_model-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

template <class Value>
struct alignas(64) RowArray : std::array<Value, kMaxBatchRowCount> {};

// A token's units, and the raw bits that follow it.
struct Symbols {
  UnsignedVector starts;
  UnsignedVector frequencies;
  UnsignedVector raw_bits;
  UnsignedVector raw_bit_counts;
};

// The vector form of Distribution. `distributions` are those of LeafTable.
HWY_INLINE Symbols compute_symbols(const CurveTable& curves, UnsignedVector errors,
                                   UnsignedVector distributions) {
  const UnsignedTag tag;
  const IntTag int_tag;
  const UnsignedVector one = broadcast(1);
  const UnsignedVector low_half = broadcast(UINT16_MAX);
  const auto [tokens, offsets, offset_bits] = split_magnitudes(get_magnitudes(errors));
  const UnsignedVector zero_frequencies = distributions & low_half;
  const UnsignedVector pairs = hn::BitCast(
      tag,
      hn::GatherOffset(int_tag, reinterpret_cast<const std::int32_t*>(curves.data()),
                       hn::BitCast(int_tag, hn::ShiftRight<16>(distributions) + tokens + tokens)));
  const UnsignedVector shares = broadcast((1U << kFrequencyBits) - kTokenCount) - zero_frequencies;
#if HWY_TARGET == HWY_SCALAR
  const UnsignedVector lower = hn::ShiftRight<kFrequencyBits>((pairs & low_half) * shares);
  const UnsignedVector upper = hn::ShiftRight<kFrequencyBits>(hn::ShiftRight<16>(pairs) * shares);
#else
  static_assert(kFrequencyBits == 15);
  const hn::Repartition<std::uint16_t, UnsignedTag> half_tag;
  const UnsignedVector scaled = hn::BitCast(
      tag, hn::MulHigh(hn::BitCast(half_tag, pairs),
                       hn::BitCast(half_tag, (shares + shares) | hn::ShiftLeft<17>(shares))));
  const UnsignedVector lower = scaled & low_half;
  const UnsignedVector upper = hn::ShiftRight<16>(scaled);
#endif
  const UnsignedVector bases = zero_frequencies + tokens;
  const UnsignedVector starts = hn::IfThenZeroElse(tokens == hn::Zero(tag), bases - one + lower);
  return {starts, bases + upper - starts, (offsets + offsets) | hn::ShiftRight<31>(errors),
          offset_bits + hn::Min(tokens, one)};
}

// The last interval of each row is open. The complete ones are in `pieces`.
class BatchPacker {
 public:
  BatchPacker(const RecordFormat& format, const RecordRows& rows, std::vector<Piece>& pieces)
      : format_(format), row_count_(rows.row_count), rows_(pad_rows(rows)), pieces_(pieces) {
    std::fill_n(lows_.begin(), rows_.row_count, kWholeInterval.low);
    std::fill_n(widths_.begin(), rows_.row_count, kWholeInterval.width);
    std::fill_n(open_pieces_.begin(), rows_.row_count, 0);
  }

  void append_value(std::size_t value_index, const ValueModel& model, const LeafTable& table) {
    const std::int32_t* const features =
        load_inputs(model.feature, model.radius, format_, value_index, rows_, features_.data());
    const std::int32_t* const regressors =
        load_inputs(model.regressor, model.radius, format_, value_index, rows_, regressors_.data());
    const std::int32_t* const predictions = rows_.get_predictions(value_index);
    const std::int32_t* const residuals = rows_.get_residuals(value_index);
    const int unused_bits = std::countl_zero(format_.values[value_index].mask);
    const bool has_raw_sign = model.has_raw_sign();
    const CurveTable& curves = curves_;
    const std::size_t row_count = row_count_;
    // Short loops let the processor overlap the long dependency chains of several vectors.
    for (std::size_t row = 0; row < row_count; row += kLaneCount) {
      const LeafLanes leaves = table.select_leaves(model, load_words(features + row));
      const auto [targets, signs] =
          orient_values(has_raw_sign, load_words(regressors + row), load_words(predictions + row),
                        load_words(residuals + row));
      store_words(compute_errors(targets, get_magnitudes(load_words(regressors + row)),
                                 leaves.slopes, leaves.biases, unused_bits),
                  &errors_[row]);
      store_words(leaves.distributions, &distributions_[row]);
      store_words(signs, &signs_[row]);
    }
    for (std::size_t row = 0; row < row_count; row += kLaneCount) {
      const Symbols symbols =
          compute_symbols(curves, load_words(&errors_[row]), load_words(&distributions_[row]));
      store_words(symbols.starts, &starts_[row]);
      store_words(symbols.frequencies, &frequencies_[row]);
      store_words(symbols.raw_bits, &raw_bits_[row]);
      store_words(symbols.raw_bit_counts, &raw_bit_counts_[row]);
    }
    for (std::size_t row = 0; row < row_count; row += kLaneCount) {
      append_symbols(row);
    }
    for (std::size_t row = 0; has_raw_sign && row < row_count; ++row) {
      append_units(row, signs_[row] & 1, 1, 1);
    }
  }

  void finish(const std::uint16_t* slots, Interval* records) {
    const std::size_t row_count = row_count_;
    const auto store_record = [&](std::size_t first, std::size_t lane) {
      const std::size_t index = first + locate_interval(lane);
      records[slots[first + lane]] = {lows_[index], widths_[index]};
    };
    std::size_t first = 0;
    for (; first + kLaneCount <= row_count; first += kLaneCount) {
#pragma GCC unroll 16
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
        store_record(first, lane);
      }
    }
    for (std::size_t lane = 0; first + lane < row_count; ++lane) {
      store_record(first, lane);
    }
    for (const std::size_t row : std::span(split_rows_).first(split_count_)) {
      Interval& record = records[slots[row]];
      pieces_[open_pieces_[row]].interval = std::exchange(record, {first_pieces_[row], 0});
    }
  }

 private:
  // The even rows of a vector precede its odd ones.
  static std::size_t locate_interval(std::size_t row) {
    return row / kLaneCount * kLaneCount + row % 2 * (kLaneCount / 2) + row % kLaneCount / 2;
  }

#if HWY_TARGET == HWY_SCALAR
  void append_symbols(std::size_t row) { append_single_symbols(row, 1); }
#else
  using WideTag = hn::Repartition<std::uint64_t, UnsignedTag>;
  using WideVector = hn::Vec<WideTag>;

  // Most rows have room for the symbol in their open interval. The others are done one by one.
  HWY_INLINE void append_symbols(std::size_t first_row) {
    const UnsignedTag tag;
    const WideTag wide_tag;
    const Symbols symbols{load_words(&starts_[first_row]), load_words(&frequencies_[first_row]),
                          load_words(&raw_bits_[first_row]),
                          load_words(&raw_bit_counts_[first_row])};
    const auto append_half = [&](std::size_t first, auto select_half) HWY_ATTR {
      const auto multiply_low = [&](WideVector left, UnsignedVector right) HWY_ATTR {
        return hn::MulEven(hn::BitCast(tag, left),
                           hn::BitCast(tag, select_half(hn::BitCast(wide_tag, right))));
      };
      const WideVector widths = hn::Load(wide_tag, &widths_[first]);
      const WideVector units = hn::ShiftRight<kFrequencyBits>(widths);
      const WideVector high_units = hn::ShiftRight<kFrequencyBits + 32>(widths);
      const WideVector raw_units =
          (multiply_low(units, symbols.frequencies) +
           hn::ShiftLeft<32>(multiply_low(high_units, symbols.frequencies))) >>
          (select_half(hn::BitCast(wide_tag, symbols.raw_bit_counts)) & hn::Set(wide_tag, 63));
      const WideVector offsets =
          multiply_low(units, symbols.starts) + multiply_low(raw_units, symbols.raw_bits) +
          hn::ShiftLeft<32>(multiply_low(high_units, symbols.starts) +
                            multiply_low(hn::ShiftRight<32>(raw_units), symbols.raw_bits));
      const WideVector high_bits = hn::Set(wide_tag, 0 - kMinIntervalWidth);
      const auto is_full = hn::Or((units & high_bits) == hn::Zero(wide_tag),
                                  (raw_units & high_bits) == hn::Zero(wide_tag));
      hn::Store(hn::Load(wide_tag, &lows_[first]) + hn::IfThenZeroElse(is_full, offsets), wide_tag,
                &lows_[first]);
      hn::Store(hn::IfThenElse(is_full, widths, raw_units), wide_tag, &widths_[first]);
      return to_bits(wide_tag, is_full);
    };
    const std::uint64_t even_bits =
        append_half(first_row, [](WideVector pairs) HWY_ATTR { return pairs; });
    const std::uint64_t odd_bits =
        append_half(first_row + kLaneCount / 2,
                    [](WideVector pairs) HWY_ATTR { return hn::ShiftRight<32>(pairs); });
    if (HWY_UNLIKELY((even_bits | odd_bits) != 0)) {
      append_single_symbols(first_row, even_bits | odd_bits << kLaneCount / 2);
    }
  }
#endif

  // `full_bits` is in the order of locate_interval.
  HWY_NOINLINE void append_single_symbols(std::size_t first_row, std::uint64_t full_bits) {
    for (; full_bits != 0; full_bits &= full_bits - 1) {
      const auto doubled = 2 * static_cast<std::size_t>(std::countr_zero(full_bits));
      const std::size_t row = first_row + doubled % kLaneCount + doubled / kLaneCount;
      if (row < row_count_) {
        append_units(row, starts_[row], frequencies_[row], kFrequencyBits);
        append_units(row, raw_bits_[row], 1, raw_bit_counts_[row]);
      } else {
        widths_[locate_interval(row)] = kWholeInterval.width;
      }
    }
  }

  HWY_INLINE void append_units(std::size_t row, Word first, Word count, unsigned bit_count) {
    const std::size_t index = locate_interval(row);
    if (!can_extend_interval(widths_[index], bit_count)) {
      start_piece(row, {std::exchange(lows_[index], kWholeInterval.low),
                        std::exchange(widths_[index], kWholeInterval.width)});
    }
    const std::uint64_t unit = widths_[index] >> bit_count;
    lows_[index] += unit * first;
    widths_[index] = unit * count;
  }

  void start_piece(std::size_t row, Interval complete) {
    if (open_pieces_[row] == 0) {
      split_rows_[split_count_++] = static_cast<std::uint16_t>(row);
      first_pieces_[row] = open_pieces_[row] = static_cast<std::uint32_t>(pieces_.size());
      pieces_.emplace_back();
    }
    const auto next = static_cast<std::uint32_t>(pieces_.size());
    pieces_[std::exchange(open_pieces_[row], next)] = {complete, next};
    pieces_.emplace_back();
  }

  const RecordFormat& format_;
  const CurveTable& curves_ = get_curves();
  const std::size_t row_count_;
  const RecordRows rows_;  // Padded to whole vectors.
  std::vector<Piece>& pieces_;
  std::size_t split_count_ = 0;
  RowArray<std::uint16_t> split_rows_;  // Those with several pieces.
  RowArray<std::uint32_t> first_pieces_;
  RowArray<std::uint32_t> open_pieces_;  // 0 for a row that is not split.
  RowArray<std::uint64_t> lows_;
  RowArray<std::uint64_t> widths_;
  RowArray<std::int32_t> features_;
  RowArray<std::int32_t> regressors_;
  RowArray<std::int32_t> distributions_;
  RowArray<std::int32_t> errors_;
  RowArray<std::int32_t> signs_;
  RowArray<std::int32_t> starts_;
  RowArray<std::int32_t> frequencies_;
  RowArray<std::int32_t> raw_bits_;
  RowArray<std::int32_t> raw_bit_counts_;
};

}  // namespace

void pack_batch(const RecordFormat& format, const RecordTable& table, const RecordRows& rows,
                const std::uint16_t* slots, Interval* records, std::vector<Piece>& pieces) {
  const CurveTable& curves = get_curves();
  // Vector loads would wait for scalar stores that have just been made.
  std::array<LeafTable, kMaxValueCount> leaf_tables;
  for (std::size_t index = 0; index < format.values.size(); ++index) {
    const ValueModel& model = get_model(format, table, index);
    leaf_tables[index].load_leaves(model);
    for (const Leaf& leaf : std::span(model.leaves).first(model.threshold_count + 1U)) {
      prefetch_bytes(&curves[leaf.distribution.curve], 1);
    }
  }
  BatchPacker packer(format, rows, pieces);
  for (std::size_t position = 0; position < format.values.size(); ++position) {
    const std::size_t index = format.get_coded_value(position);
    packer.append_value(index, get_model(format, table, index), leaf_tables[index]);
  }
  packer.finish(slots, records);
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(pack_batch);

void pack_records(const RecordFormat& format, const RecordTable& table, const RecordRows& rows,
                  const std::uint16_t* slots, Interval* records, std::vector<Piece>& pieces) {
  HWY_DYNAMIC_DISPATCH(pack_batch)(format, table, rows, slots, records, pieces);
}

}  // namespace tickwire
#endif
