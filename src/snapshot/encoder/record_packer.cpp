// Each value is first encoded for all rows, and then the codes of each row are concatenated.
#include "snapshot/encoder/record_packer.h"

#ifndef TICKWIRE_SNAPSHOT_RECORD_PACKER_TABLES
#define TICKWIRE_SNAPSHOT_RECORD_PACKER_TABLES
namespace tickwire {
namespace {

// The length that the tables give to an escape. No other length has this bit.
constexpr std::uint8_t kEscapeMarkerLength = 64;

// A CodeShape as tables by class, which one instruction looks up for all lanes.
struct alignas(64) ShapeTables {
  using Table = std::array<std::uint8_t, kClassCount>;

  Table prefixes;
  Table prefix_lengths;
  Table code_lengths;  // At scale 0.
  Word zero_offset;
  Word scaled_limit;
};

using AllShapeTables = std::array<ShapeTables, kShapeCount>;

const AllShapeTables& get_shape_tables() {
  static const auto all_tables = [] {
    AllShapeTables shapes{};
    std::ranges::transform(kCodeShapes, shapes.begin(), [](const CodeShape& shape) {
      ShapeTables tables{{}, shape.lengths, {}, shape.zero_offset, shape.scaled_limit};
      for (std::size_t index = 0; index < kClassCount; ++index) {
        tables.prefixes[index] = static_cast<std::uint8_t>(shape.prefixes[index] >> 8);
        tables.code_lengths[index] =
            index == kEscapeClass || shape.lengths[index] == 0
                ? kEscapeMarkerLength
                : static_cast<std::uint8_t>(shape.lengths[index] + get_offset_bits(index));
      }
      return tables;
    });
    return shapes;
  }();
  return all_tables;
}

}  // namespace
}  // namespace tickwire
#endif

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/record_packer.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/code_concatenation-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

// The vector form of Predictor::predict and to_symbol.
// A plain value has no slope and
// does not wrap.
template <bool IsPlain>
struct SymbolReader {
  HWY_INLINE SymbolReader(const ValueSource& source, const Predictor& predictor)
      : values(source.values),
        regressors(predictor.slope != 0 ? source.regressors : source.values),
        bias(broadcast(static_cast<Word>(predictor.bias))),
        slope(broadcast(static_cast<Word>(predictor.slope))),
        rounding(broadcast(predictor.get_rounding())),
        slope_shift(broadcast(predictor.slope_shift)),
        unused_bits(broadcast(static_cast<Word>(std::countl_zero(source.value_mask)))) {}

  [[nodiscard]] HWY_INLINE UnsignedVector read_symbols(std::size_t row) const {
    UnsignedVector remainder = load_words(values + row) - bias;
    if constexpr (!IsPlain) {
      remainder = remainder -
                  shift_right_signed(load_words(regressors + row) * slope + rounding, slope_shift);
      remainder = shift_right_signed(remainder << unused_bits, unused_bits);
    }
    return (remainder + remainder) ^
           hn::BitCast(UnsignedTag(), hn::BroadcastSignBit(hn::BitCast(IntTag(), remainder)));
  }

  const std::int32_t* values;
  const std::int32_t* regressors;
  UnsignedVector bias;
  UnsignedVector slope;
  UnsignedVector rounding;
  UnsignedVector slope_shift;
  UnsignedVector unused_bits;
};

// Marks the upper bytes of a class, for which a byte look-up then yields zero.
constexpr Word kClassMarker = 0x80808000;

// A ShapeTables::Table in a register.
class ClassTable {
 public:
  // Adds `addend` to the entries of all classes but the zero class.
  HWY_INLINE explicit ClassTable(const ShapeTables::Table& table, std::uint8_t addend = 0) {
#if HWY_TARGET == HWY_SCALAR
    entries_ = table;
    std::for_each(entries_.begin() + 1, entries_.end(), [&](auto& entry) { entry += addend; });
#else
    alignas(16) static constexpr std::array<Word, 4> kIsAdded{~0xffU, ~0U, ~0U, ~0U};
    const hn::Repartition<std::uint8_t, UnsignedTag> tag;
    entries_ = hn::BitCast(UnsignedTag(), hn::LoadDup128(tag, table.data())) +
               (broadcast(addend * 0x01010101U) & hn::LoadDup128(UnsignedTag(), kIsAdded.data()));
#endif
  }

  // Each lane of `classes` includes kClassMarker.
  [[nodiscard]] HWY_INLINE UnsignedVector look_up(UnsignedVector classes) const {
#if HWY_TARGET == HWY_SCALAR
    return broadcast(entries_[hn::GetLane(classes) - kClassMarker]);
#else
    return hn::TableLookupBytesOr0(entries_, classes);
#endif
  }

 private:
#if HWY_TARGET == HWY_SCALAR
  ShapeTables::Table entries_;
#else
  UnsignedVector entries_;
#endif
};

// Returns the class of each scaled value plus kClassMarker. The zero class has the scaled value -1.
HWY_INLINE UnsignedVector classify(IntVector scaled) {
  const IntTag tag;
  constexpr auto kMarker = static_cast<std::int32_t>(kClassMarker);
  // The exponent and the first mantissa bit of a float number the half octaves. Class 3 is 2.0.
  const IntVector half_octaves =
      hn::ShiftRight<22>(hn::BitCast(tag, hn::ConvertTo(FloatTag(), scaled)));
  return hn::BitCast(UnsignedTag(),
                     hn::Max(half_octaves + hn::Set(tag, kMarker - 253),
                             hn::Min(scaled, hn::Set(tag, 1)) + hn::Set(tag, kMarker + 1)));
}

HWY_INLINE bool is_plain(const ValueSource& source, const Predictor& predictor) {
  return predictor.slope == 0 && source.value_mask == ~Word{0};
}

// Replaces the codes of the lanes `is_escaped` at `row` of `codes`. The nibbles that do not fit a
// code go to the next column, which this adds if `high_codes` is null.
HWY_INLINE void store_escapes(UnsignedVector symbols, LaneMask is_escaped, const ShapeTables& shape,
                              std::size_t row, std::int32_t* codes, std::int32_t*& high_codes,
                              CodeColumns& columns) {
  constexpr int kLowBits = 20;
  const std::size_t row_count = columns.get_row_count();
  // The exponent of a float gives the width. Clearing the bit below the highest prevents rounding.
  const UnsignedVector halved = hn::ShiftRight<1>(symbols) | broadcast(1);
  const auto as_float = hn::ConvertTo(
      FloatTag(), hn::BitCast(IntTag(), hn::AndNot(hn::ShiftRight<1>(halved), halved)));
  const UnsignedVector extra_counts =
      hn::ShiftRight<2>(hn::ShiftRight<23>(hn::BitCast(UnsignedTag(), as_float)) - broadcast(126));
  const UnsignedVector widths = hn::ShiftLeft<2>(extra_counts) + broadcast(4);
  const UnsignedVector low_widths = hn::Min(widths, broadcast(kLowBits));
  const Word prefix_length = shape.prefix_lengths[kEscapeClass];
  const UnsignedVector suffixes = hn::ShiftLeft<kNibbleCountBits>(symbols) | extra_counts;
  const auto replace = [&](std::int32_t* words, UnsignedVector values) HWY_ATTR {
    store_words(hn::IfThenElse(is_escaped, values, load_words(words + row)), words + row);
  };
  replace(codes, (suffixes << broadcast(prefix_length)) | broadcast(shape.prefixes[kEscapeClass]));
  replace(codes + row_count, low_widths + broadcast(prefix_length + kNibbleCountBits));
  if (is_any(hn::And(is_escaped, widths != low_widths))) {
    high_codes = high_codes != nullptr ? high_codes : columns.add_empty_column();
    replace(high_codes, hn::ShiftRight<kLowBits>(symbols));
    replace(high_codes + row_count, widths - low_widths);
  }
}

// Adds the codes of one value. If `flags` is not null, only the rows whose flag is 1 have a code.
template <bool IsPlain>
HWY_NOINLINE void encode_value(const ValueSource& source, const ValueCode& code,
                               const ShapeTables& shape, const std::int32_t* flags,
                               CodeColumns& columns) {
  const std::size_t row_count = columns.get_row_count();
  const SymbolReader<IsPlain> reader(source, code.predictor);
  const ClassTable prefixes(shape.prefixes);
  const ClassTable prefix_lengths(shape.prefix_lengths);
  const ClassTable code_lengths(shape.code_lengths, code.scale);
  const UnsignedVector zero_offset = broadcast(shape.zero_offset);
  const UnsignedVector scale = broadcast(code.scale);
  const UnsignedVector limit = broadcast((shape.scaled_limit << code.scale) + shape.zero_offset);
  std::int32_t* codes = columns.add_column();
  std::int32_t* lengths = codes + row_count;
  UnsignedVector all_lengths = broadcast(0);
  for (std::size_t row = 0; row < row_count; row += hn::Lanes(UnsignedTag())) {
    const UnsignedVector offsets = hn::Min(reader.read_symbols(row), limit) - zero_offset;
    const UnsignedVector classes =
        classify(hn::BitCast(IntTag(), shift_right_signed(offsets, scale)));
    const UnsignedVector length = code_lengths.look_up(classes);
    store_words(prefixes.look_up(classes) | (offsets << prefix_lengths.look_up(classes)),
                codes + row);
    store_words(length, lengths + row);
    all_lengths = all_lengths | length;
  }
  for (std::size_t row = 0; flags != nullptr && row < row_count; row += hn::Lanes(UnsignedTag())) {
    store_words(load_words(lengths + row) & (broadcast(0) - load_words(flags + row)),
                lengths + row);
  }
  const UnsignedVector max_length = broadcast(kEscapeMarkerLength - 1);
  if (!is_any(is_greater(all_lengths, max_length))) {
    return;
  }
  std::int32_t* high_codes = nullptr;
  for (std::size_t row = 0; row < row_count; row += hn::Lanes(UnsignedTag())) {
    if (const LaneMask is_escaped = is_greater(load_words(lengths + row), max_length);
        is_any(is_escaped)) {
      store_escapes(reader.read_symbols(row), is_escaped, shape, row, codes, high_codes, columns);
    }
  }
}

// Returns true if a symbol is not 0. If `flags` is not null, sets the flags of those rows to 1.
template <bool IsPlain>
HWY_NOINLINE bool find_nonzero_symbols(const RecordBatch& batch, const ValueSource& source,
                                       const Predictor& predictor, std::int32_t* flags) {
  const UnsignedTag tag;
  const SymbolReader<IsPlain> reader(source, predictor);
  const std::size_t row_count = batch.get_padded_row_count();
  const std::uint64_t* used_rows = batch.used_rows;
  UnsignedVector all_symbols = broadcast(0);
  for (std::size_t row = 0; row < row_count; row += hn::Lanes(tag)) {
    UnsignedVector symbols = reader.read_symbols(row);
    if (used_rows != nullptr) {
      symbols = hn::IfThenElseZero(load_lane_mask(tag, used_rows, row), symbols);
    }
    all_symbols = all_symbols | symbols;
    if (flags != nullptr) {
      store_words(load_words(flags + row) | hn::Min(symbols, broadcast(1)), flags + row);
    }
  }
  return is_any(all_symbols != broadcast(0));
}

}  // namespace

PackResult pack_batch(const RecordBatch& batch, const RecordTable& table, std::int32_t* scratch,
                      PackedRecords& records) {
  // From this share on, the payload writer's branch costs more than copying two pieces of each.
  constexpr std::size_t kRowsPerLongRecord = 20;
  const std::size_t row_count = batch.get_padded_row_count();
  const std::span<const ValueCode> codes = table.codes;
  CodeColumns columns(scratch, row_count);
  std::int32_t* rare_flags = nullptr;
  bool has_rare_symbols = false;
  for (std::size_t index = 0; index < codes.size(); ++index) {
    const ValueCode& code = codes[index];
    const ValueSource& source = batch.sources[index];
    if (code.usage == Usage::kFrequent || source.values == nullptr) {
      continue;
    }
    const bool is_rare = code.usage == Usage::kRare;
    if (is_rare && rare_flags == nullptr) {
      rare_flags = columns.add_empty_column();
      std::fill_n(rare_flags + row_count, row_count, 1);
    }
    if (source.is_zero && code.predictor.bias == 0 && code.predictor.slope == 0) {
      continue;
    }
    const bool has_symbols = (is_plain(source, code.predictor)
                                  ? find_nonzero_symbols<true>
                                  : find_nonzero_symbols<false>)(batch, source, code.predictor,
                                                                 is_rare ? rare_flags : nullptr);
    if (has_symbols && !is_rare) {
      return {.varying_value = index};
    }
    has_rare_symbols |= has_symbols;
  }
  const AllShapeTables& shapes = get_shape_tables();
  for (std::size_t index = 0; index < codes.size(); ++index) {
    const ValueCode& code = codes[index];
    const ValueSource& source = batch.sources[index];
    if (code.usage == Usage::kFrequent || (code.usage == Usage::kRare && has_rare_symbols)) {
      (is_plain(source, code.predictor)
           ? encode_value<true>
           : encode_value<false>)(source, code, shapes[code.shape],
                                  code.usage == Usage::kRare ? rare_flags : nullptr, columns);
    }
  }
  const std::size_t long_count = concatenate_codes(columns, batch, records);
  return {.has_many_long_records = long_count * kRowsPerLongRecord > row_count};
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(pack_batch);

PackResult pack_records(const RecordBatch& batch, const RecordTable& table, std::int32_t* scratch,
                        PackedRecords& records) {
  return HWY_DYNAMIC_DISPATCH(pack_batch)(batch, table, scratch, records);
}

}  // namespace tickwire
#endif
