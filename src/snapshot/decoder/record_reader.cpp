#include "snapshot/decoder/record_reader.h"

#include "world/world_access.h"

namespace tickwire {
namespace {

// Reads the symbols that the encoder has multiplied out into the intervals of one record.
class IntervalReader {
 public:
  explicit IntervalReader(RangeReader& reader) : reader_(reader), offset_(reader.peek_point()) {}

  std::int32_t read_error(const CurveTable& curves, Distribution distribution) {
    const Word position = peek_unit(kFrequencyBits);
    unsigned token = 0;
    if (position >= distribution.zero_frequency) {
      for (unsigned step = (kTokenCount + 1) / 2; step > 0; step /= 2) {
        token += position >= distribution.get_token_end(curves, token + step - 1) ? step : 0;
      }
      if (token == kTokenCount) [[unlikely]] {
        reader_.fail();
        token = 0;
      }
    }
    const Word start = distribution.get_token_start(curves, token);
    skip_units(start, distribution.get_token_end(curves, token) - start);
    if (token == 0) {
      return 0;
    }
    const Word raw_bits = read_bits(get_raw_bits(token));
    const Word magnitude = get_first_magnitude(token) + raw_bits / 2;
    return static_cast<std::int32_t>(raw_bits % 2 != 0 ? 0 - magnitude : magnitude);
  }

  Word read_bits(unsigned bit_count) {
    const Word value = peek_unit(bit_count);
    skip_units(value, 1);
    return value;
  }

  void finish() { reader_.skip_interval(interval_); }

  [[nodiscard]] double count_bits() const {
    return reader_.count_bits() + 64 - std::log2(static_cast<double>(interval_.width));
  }

 private:
  Word peek_unit(unsigned bit_count) {
    if (!can_extend_interval(interval_.width, bit_count)) [[unlikely]] {
      reader_.skip_interval(std::exchange(interval_, {}));
      offset_ = reader_.peek_point();
    }
    unit_ = interval_.width >> bit_count;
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
  Interval interval_;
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
    const Leaf& leaf = model.select_leaf(feature);
    const Word target = static_cast<Word>(intervals.read_error(curves_, leaf.distribution)) +
                        leaf.predict(get_magnitude(regressor));
    const bool is_negative = model.has_raw_sign() ? intervals.read_bits(1) != 0 : regressor < 0;
    const Word origin = model.has_raw_sign() ? static_cast<Word>(*row.get_predictions(index)) : 0;
    const ValueFormat& value = format.values[index];
    *row.get_residuals(index) =
        extend_sign((is_negative ? 0 - target : target) - origin, value.mask);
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
