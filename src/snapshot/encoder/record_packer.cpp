// The compiler vectorizes all loops but that of `append_errors`.
#include "snapshot/encoder/record_packer.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/record_packer.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

template <class Value>
struct alignas(64) RowArray : std::array<Value, kMaxBatchRowCount> {};

// The last piece of each row is open. The complete ones are in `pieces`.
class BatchPacker {
 public:
  BatchPacker(const RecordFormat& format, const RecordRows& rows, std::vector<Piece>& pieces)
      : format_(format), rows_(rows), pieces_(pieces) {
    const std::size_t first = pieces.size();
    pieces.resize(first + rows.row_count);
    for (std::size_t row = 0; row < rows.row_count; ++row) {
      open_pieces_[row] = static_cast<std::uint32_t>(first + row);
      lows_[row] = Interval().low;
      widths_[row] = Interval().width;
    }
  }

  void append_value(std::size_t value_index, const ValueModel& model) {
    select_leaves(value_index, model);
    compute_errors(value_index, model);
    append_errors();
    for (std::size_t row = 0; model.has_raw_sign() && row < rows_.row_count; ++row) {
      append_units(row, signs_[row], 1, 1);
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
      const auto features =
          hn::BitCast(tag, hn::Abs(hn::BitCast(IntTag(), load_words(&inputs_[row]))));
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

  void compute_errors(std::size_t value_index, const ValueModel& model) {
    const std::size_t row_count = rows_.row_count;
    compute_inputs(model.regressor, model.radius, format_, value_index, rows_, inputs_.data());
    const std::int32_t* __restrict predictions = rows_.get_predictions(value_index);
    const std::int32_t* __restrict residuals = rows_.get_residuals(value_index);
    const Word mask = format_.values[value_index].mask;
    const bool has_raw_sign = model.has_raw_sign();
    for (std::size_t row = 0; row < row_count; ++row) {
      const OrientedValue value =
          orient_value(has_raw_sign, inputs_[row], predictions[row], residuals[row]);
      const Word prediction = Leaf{slopes_[row], biases_[row]}.predict(get_magnitude(inputs_[row]));
      errors_[row] = extend_sign(value.target - prediction, mask);
      signs_[row] = value.is_negative ? 1 : 0;
    }
  }

  void append_errors() {
    const CurveTable& curves = get_curves();
    const std::size_t row_count = rows_.row_count;
    for (std::size_t row = 0; row < row_count; ++row) {
      const Word magnitude = get_magnitude(errors_[row]);
      const unsigned token = to_token(magnitude);
      const auto distribution = std::bit_cast<Distribution>(distributions_[row]);
      const Word start = distribution.get_token_start(curves, token);
      append_units(row, start, distribution.get_token_end(curves, token) - start, kFrequencyBits);
      const Word offset = magnitude - get_first_magnitude(token);
      append_units(row, 2 * offset + (errors_[row] < 0 ? 1 : 0), 1, get_raw_bits(token));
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
  RowArray<Word> signs_;
};

}  // namespace

void pack_batch(const RecordFormat& format, const RecordTable& table, const RecordRows& rows,
                std::vector<Piece>& pieces) {
  BatchPacker packer(format, rows, pieces);
  for (std::size_t index = 0; index < format.values.size(); ++index) {
    packer.append_value(index, get_model(table, index));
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
