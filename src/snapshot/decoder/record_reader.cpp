#include "snapshot/decoder/record_reader.h"

#include <numeric>

#include "world/world_access.h"

namespace tickwire {
namespace {

// Returns how many of the `Count` tokens from `first_token` on end at or before `position`.
// Compilers vectorize this loop.
template <std::size_t Count>
HWY_INLINE unsigned count_lower_tokens(const Curve& curve, Distribution distribution,
                                       unsigned first_token, Word position) {
  static constexpr auto kOffsets = [] {
    std::array<std::int16_t, Count> offsets{};
    std::iota(offsets.begin(), offsets.end(), std::int16_t{0});
    return offsets;
  }();
  static_assert(kFrequencyBits == 15);
  const auto doubled_share = static_cast<std::uint16_t>(2 * distribution.get_curve_share());
  const auto limit =
      static_cast<std::int16_t>(position - distribution.zero_frequency - first_token);
  const std::uint16_t* const shares = &curve[first_token + 1];
  std::uint16_t count = 0;
  HWY_UNROLL(1)
  for (std::size_t index = 0; index < Count; ++index) {
    const auto units = static_cast<std::uint16_t>(Word{shares[index]} * doubled_share >> 16);
    count += static_cast<std::int16_t>(units + kOffsets[index]) <= limit ? 1 : 0;
  }
  return count;
}

// Returns the token that has the unit `position`, or kTokenCount if there is none.
HWY_INLINE unsigned find_token(const CurveTable& curves, Distribution distribution, Word position) {
  // Nearly all tokens are in this window around the scale of the curve.
  constexpr unsigned kWindowSize = 16;
  const unsigned first_token =
      std::min(std::max(distribution.curve / kShapeCount, 10U) - 10, kTokenCount - kWindowSize);
  const Curve& curve = curves[distribution.curve];
  const unsigned count =
      count_lower_tokens<kWindowSize>(curve, distribution, first_token, position);
  if (count == kWindowSize || (first_token != 0 && count == 0)) [[unlikely]] {
    return count_lower_tokens<kTokenCount>(curve, distribution, 0, position);
  }
  return first_token + count;
}

// Reads the symbols that the encoder has multiplied out into the intervals of one record.
class IntervalReader {
 public:
  explicit IntervalReader(RangeReader& reader) : reader_(reader), offset_(reader.peek_point()) {}

  HWY_INLINE std::int32_t read_error(const CurveTable& curves, Distribution distribution) {
    start_symbol(kFrequencyBits);
    // A likely zero is found without a division. For other values a branch would cost more.
    if (distribution.zero_frequency > 1U << kFrequencyBits >> 1 &&
        offset_ < unit_ * distribution.zero_frequency) {
      skip_units(0, distribution.zero_frequency);
      return 0;
    }
    unsigned token = find_token(curves, distribution, peek_unit(kFrequencyBits));
    if (token >= kTokenCount) [[unlikely]] {
      reader_.fail();
      token = 0;
    }
    const Word start = distribution.get_token_start(curves, token);
    skip_units(start, distribution.get_token_end(curves, token) - start);
    const Word raw_bits = read_bits(get_raw_bits(token));
    const Word sign_mask = 0 - raw_bits % 2;
    return static_cast<std::int32_t>(((get_first_magnitude(token) + raw_bits / 2) ^ sign_mask) -
                                     sign_mask);
  }

  HWY_INLINE Word read_bits(unsigned bit_count) {
    start_symbol(bit_count);
    const Word value = peek_unit(bit_count);
    skip_units(value, 1);
    return value;
  }

  void finish() { reader_.skip_interval(interval_); }

  [[nodiscard]] double count_bits() const {
    return reader_.count_bits() + 64 - std::log2(static_cast<double>(interval_.width));
  }

 private:
  HWY_INLINE void start_symbol(unsigned bit_count) {
    if (!can_extend_interval(interval_.width, bit_count)) [[unlikely]] {
      offset_ = start_piece(reader_, std::exchange(interval_, kWholeInterval));
    }
    unit_ = interval_.width >> bit_count;
  }

  HWY_NOINLINE static std::uint64_t start_piece(RangeReader& reader, Interval complete) {
    reader.skip_interval(complete);
    return reader.peek_point();
  }

  [[nodiscard]] Word peek_unit(unsigned bit_count) const {
    // If the input is malformed, `skip_interval` notices that the point is outside.
    return static_cast<Word>(std::min(offset_ / unit_, make_low_mask(bit_count)));
  }

  void skip_units(Word first, Word count) {
    offset_ -= unit_ * first;
    interval_ = {interval_.low + unit_ * first, unit_ * count};
  }

  RangeReader& reader_;
  std::uint64_t offset_;  // Of the point, from the low end of `interval_`.
  std::uint64_t unit_ = 0;
  Interval interval_ = kWholeInterval;
};

constexpr RecordKind to_record_kind(RecordClass record_class) {
  if (record_class >= RecordClass::kFollowUp) {
    return RecordKind::kUpdate;
  }
  return record_class == RecordClass::kSpawn ? RecordKind::kSpawn : RecordKind::kAbsolute;
}

}  // namespace

void RecordReader::read_values(const TypePlan& type, RecordClass record_class,
                               const RecordFormat& format) {
  const RecordRows row = get_row();
  const RecordTable& table =
      tables_[locate_table(type, record_class, static_cast<Word>(*row.get_ages()))];
  IntervalReader intervals(reader_);
  double bit_count = usage_ != nullptr ? intervals.count_bits() : 0;
  for (std::size_t position = 0; position < format.values.size(); ++position) {
    const std::size_t index = format.get_coded_value(position);
    const ValueModel& model = get_model(format, table, index);
    std::int32_t feature = 0;
    std::int32_t regressor = 0;
    compute_inputs(model.feature, model.radius, format, index, row, &feature);
    compute_inputs(model.regressor, model.radius, format, index, row, &regressor);
    const Leaf leaf = model.select_leaf(feature);
    const Word target = static_cast<Word>(intervals.read_error(curves_, leaf.distribution)) +
                        leaf.predict(get_magnitude(regressor));
    const bool is_negative = model.has_raw_sign() ? intervals.read_bits(1) != 0 : regressor < 0;
    const Word sign_mask = 0 - Word{is_negative};
    const Word origin = model.has_raw_sign() ? static_cast<Word>(*row.get_predictions(index)) : 0;
    const ValueFormat& value = format.values[index];
    *row.get_residuals(index) = extend_sign((target ^ sign_mask) - sign_mask - origin, value.mask);
    if (usage_ != nullptr) [[unlikely]] {
      const double start = std::exchange(bit_count, intervals.count_bits());
      usage_->add_bits(type, value.column, to_record_kind(record_class),
                       (bit_count - start) * usage_weight_);
    }
  }
  intervals.finish();
  if (usage_ != nullptr) [[unlikely]] {
    usage_->add_record(type, to_record_kind(record_class), usage_weight_);
  }
}

void RecordReader::apply_update(const TypePlan& type, RecordClass record_class, Word age,
                                std::size_t slot, const std::int32_t* previous) {
  const RecordFormat& format = formats_.get_format(type, record_class);
  std::int32_t* const words = WorldAccess::get_words(view_).data() + slot;
  const RecordRows row = get_row();
  *row.get_ages() = static_cast<std::int32_t>(age);
  for (std::size_t index = 0; index < format.column_count; ++index) {
    *row.get_predictions(index) = words[format.values[index].column->first_word];
  }
  *row.get_predictions(format.column_count) = 0;
  for (std::size_t index = 0; previous != nullptr && index < format.values.size(); ++index) {
    *row.get_predictions(format.values.size() + index) =
        format.values[index].has_history() ? previous[index] : 0;
  }
  read_values(type, record_class, format);
  for (std::size_t index = 0; index < format.column_count; ++index) {
    const ValueFormat& value = format.values[index];
    words[value.column->first_word] =
        static_cast<std::int32_t>((static_cast<Word>(*row.get_predictions(index)) +
                                   static_cast<Word>(*row.get_residuals(index))) &
                                  value.mask);
  }
}

const RecordFormat& RecordReader::read_addition(const TypePlan& type, RecordClass record_class) {
  const RecordFormat& format = formats_.get_format(type, record_class);
  const RecordRows row = get_row();
  std::fill_n(words_.begin(), RecordRows::count_arrays(format.values.size()), 0);
  *row.get_ages() = 1;
  read_values(type, record_class, format);
  return format;
}

void RecordReader::apply_absolute(const TypePlan& type, std::size_t slot) {
  const RecordFormat& format = read_addition(type, RecordClass::kAbsolute);
  for (std::size_t index = 0; index < format.column_count; ++index) {
    const ValueFormat& value = format.values[index];
    WorldAccess::get_words(view_)[value.column->first_word + slot] =
        *get_row().get_residuals(index) & static_cast<std::int32_t>(value.mask);
  }
}

void RecordReader::apply_spawn(const CodecPlan& plan, const TypePlan& type, std::size_t slot,
                               Word spawn_age, ConstMaskSpan kept) {
  const RecordFormat& format = read_addition(type, RecordClass::kSpawn);
  const auto anchor_index =
      static_cast<std::uint16_t>(*get_row().get_residuals(format.column_count));
  if (anchor_index >= plan.layout->index_count || !test_bit(kept, anchor_index) ||
      !formats_.can_be_anchor(plan.get_type_at(anchor_index))) {
    reader_.fail();
    return;
  }
  const Anchor anchor = read_anchor(plan, view_, anchor_index, spawn_age);
  for (std::size_t index = 0; index < format.column_count; ++index) {
    const ColumnPlan& column = *format.values[index].column;
    const Word value = static_cast<Word>(*get_row().get_residuals(index)) +
                       anchor.get_origin(type, column, view_, slot, spawn_age);
    WorldAccess::get_words(view_)[column.first_word + slot] =
        static_cast<std::int32_t>(value & column.value_mask);
  }
}

}  // namespace tickwire
