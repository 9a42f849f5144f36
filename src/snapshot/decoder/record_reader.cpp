#include "snapshot/decoder/record_reader.h"

#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/decoder/record_reader.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/value_model-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

struct TokenFormat {
  Word first_magnitude;
  Word raw_bit_count;
};

constexpr auto kTokenFormats = [] {
  std::array<TokenFormat, kTokenCount> formats{};
  for (unsigned token = 0; token < kTokenCount; ++token) {
    formats[token] = {get_first_magnitude(token), get_raw_bits(token)};
  }
  return formats;
}();

// Stores the starts of half of the tokens, and returns how many of them are at most `position`.
HWY_INLINE unsigned count_started_tokens(const CurveTable& curves, Distribution distribution,
                                         unsigned first_token, Word position, Curve& starts) {
  const hn::CappedTag<std::uint16_t, kHalfCurveSize> tag;
  const hn::RebindToSigned<decltype(tag)> signed_tag;
  std::size_t later_count = 0;
  for (unsigned token = first_token; token < first_token + kHalfCurveSize;
       token += hn::MaxLanes(tag)) {
    const auto lanes = compute_token_starts(tag, curves, distribution, token);
    hn::Store(lanes, tag, &starts[token]);
    later_count +=
        hn::CountTrue(signed_tag, hn::BitCast(signed_tag, lanes) >
                                      hn::Set(signed_tag, static_cast<std::int16_t>(position)));
  }
  return kHalfCurveSize - static_cast<unsigned>(later_count);
}

HWY_INLINE std::size_t locate_leaf(const ValueModel& model, std::int32_t feature) {
  const hn::CappedTag<Word, kMaxLeafCount> tag;
  // For a scalar magnitude, GCC branches on the sign.
  const auto magnitudes =
      hn::BitCast(tag, hn::Abs(hn::Set(hn::RebindToSigned<decltype(tag)>(), feature)));
  std::size_t count = 0;
  for (std::size_t first = 0; first < kMaxLeafCount; first += hn::Lanes(tag)) {
    count += hn::CountTrue(tag, magnitudes > hn::LoadU(tag, &model.thresholds[first]));
  }
  return count;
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
    const Word position = peek_unit(kFrequencyBits);
    alignas(64) Curve starts;
    unsigned token = count_started_tokens(curves, distribution, 0, position, starts) - 1;
    if (token == kHalfCurveSize - 1) [[unlikely]] {
      token += count_started_tokens(curves, distribution, kHalfCurveSize, position, starts);
      if (token == kTokenCount) {
        reader_.fail();
        token = 0;
      }
    }
    skip_units(starts[token], starts[token + 1] - starts[token]);
    const auto [first_magnitude, raw_bit_count] = kTokenFormats[token];
    const Word raw_bits = read_bits(raw_bit_count);
    const Word sign_mask = 0 - raw_bits % 2;
    return static_cast<std::int32_t>(((first_magnitude + raw_bits / 2) ^ sign_mask) - sign_mask);
  }

  HWY_INLINE Word read_bits(unsigned bit_count) {
    start_symbol(bit_count);
    const Word value = peek_unit(bit_count);
    interval_ = {interval_.low + unit_ * value, unit_};
    offset_ %= unit_;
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

  [[nodiscard]] HWY_INLINE Word peek_unit(unsigned bit_count) const {
    const std::uint64_t unit = offset_ / unit_;
    if (unit >> bit_count != 0) [[unlikely]] {
      reader_.fail();
      return 0;
    }
    return static_cast<Word>(unit);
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

template <bool CountsBits>
HWY_INLINE void read_row(RangeReader& reader, const CurveTable& curves, const RecordFormat& format,
                         const RecordTable& table, std::int32_t* words, double* bit_counts) {
  const RecordRows row{words, 1, 1};
  IntervalReader intervals(reader);
  double bit_count = CountsBits ? intervals.count_bits() : 0;
  const std::size_t value_count = format.values.size();
  const ValueFormat* const values = format.values.data();
  std::size_t index = format.get_coded_value(0);
  for (std::size_t position = 0; position < value_count; ++position) {
    const ValueModel& model = get_model(format, table, index);
    std::size_t leaf_index = 0;
    if (model.threshold_count != 0) {
      std::int32_t feature = 0;
      compute_inputs(model.feature, model.radius, format, index, row, &feature);
      leaf_index = locate_leaf(model, feature);
    }
    const Leaf leaf = model.get_leaf(leaf_index);
    auto target = static_cast<Word>(intervals.read_error(curves, leaf.distribution));
    if (model.regressor.kind == InputKind::kNone) {
      target += static_cast<Word>(leaf.bias);
    } else {
      std::int32_t regressor = 0;
      compute_inputs(model.regressor, model.radius, format, index, row, &regressor);
      const bool is_negative = model.has_raw_sign() ? intervals.read_bits(1) != 0 : regressor < 0;
      const Word sign_mask = 0 - Word{is_negative};
      target = ((target + leaf.predict(get_magnitude(regressor))) ^ sign_mask) - sign_mask -
               (model.has_raw_sign() ? static_cast<Word>(*row.get_predictions(index)) : 0);
    }
    *row.get_residuals(index) = extend_sign(target, values[index].mask);
    if constexpr (CountsBits) {
      const double start = std::exchange(bit_count, intervals.count_bits());
      bit_counts[index] = bit_count - start;
    }
    index = index + 1 == value_count ? 0 : index + 1;
  }
  intervals.finish();
}

}  // namespace

// Sets the residuals of the row at `words`. Stores the bits of each value in `bit_counts`, unless
// that is null.
void read_residuals(RangeReader& reader, const CurveTable& curves, const RecordFormat& format,
                    const RecordTable& table, std::int32_t* words, double* bit_counts) {
  if (bit_counts == nullptr) [[likely]] {
    read_row<false>(reader, curves, format, table, words, nullptr);
  } else {
    read_row<true>(reader, curves, format, table, words, bit_counts);
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(read_residuals);

constexpr RecordKind to_record_kind(RecordClass record_class) {
  if (record_class >= RecordClass::kFollowUp) {
    return RecordKind::kUpdate;
  }
  return record_class == RecordClass::kSpawn ? RecordKind::kSpawn : RecordKind::kAbsolute;
}

}  // namespace

void RecordReader::read_values(const TypePlan& type, RecordClass record_class,
                               const RecordFormat& format) {
  const RecordTable& table =
      tables_[locate_table(type, record_class, static_cast<Word>(*get_row().get_ages()))];
  std::array<double, kMaxValueCount> bit_counts;
  HWY_DYNAMIC_DISPATCH(read_residuals)
  (reader_, curves_, format, table, words_.data(), usage_ != nullptr ? bit_counts.data() : nullptr);
  if (usage_ != nullptr) [[unlikely]] {
    for (std::size_t index = 0; index < format.values.size(); ++index) {
      usage_->add_bits(type, format.values[index].column, to_record_kind(record_class),
                       bit_counts[index] * usage_weight_);
    }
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
#endif
