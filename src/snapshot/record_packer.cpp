// Each value is first encoded for all rows, and then the codes of each row are concatenated.
#include "snapshot/record_packer.h"

#ifndef TICKWIRE_SNAPSHOT_RECORD_PACKER_TABLES
#define TICKWIRE_SNAPSHOT_RECORD_PACKER_TABLES
namespace tickwire {
namespace {

// A CodeShape as tables by class, which one instruction looks up for all lanes.
struct alignas(64) ShapeTables {
  using Table = std::array<std::uint8_t, kClassCount>;

  Table prefixes;
  Table prefix_lengths;
  Table offset_bits;  // At scale 0.
  Word zero_offset;
  Word scaled_limit;
};

const ShapeTables& get_shape_tables(std::size_t shape_index) {
  static const auto all_tables = [] {
    std::array<ShapeTables, kShapeCount> shapes{};
    std::ranges::transform(kCodeShapes, shapes.begin(), [](const CodeShape& shape) {
      ShapeTables tables{{}, shape.lengths, {}, shape.zero_offset, shape.scaled_limit};
      for (std::size_t index = 0; index < kClassCount; ++index) {
        tables.prefixes[index] = static_cast<std::uint8_t>(shape.prefixes[index] >> 8);
        tables.offset_bits[index] = static_cast<std::uint8_t>(get_offset_bits(index));
      }
      return tables;
    });
    return shapes;
  }();
  return all_tables[shape_index];
}

// A value takes up to two columns of codes, and the flag for rare values takes one.
constexpr std::size_t kMaxCodeColumnCount = 2 * kMaxValueCount + 1;

}  // namespace
}  // namespace tickwire
#endif

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/record_packer.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/code_concatenation-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

// The vector form of Predictor::predict and to_symbol.
template <bool HasSlope>
struct SymbolReader {
  HWY_INLINE SymbolReader(const ValueSource& source, const Predictor& predictor)
      : values(source.values),
        regressors(source.regressors),
        bias(broadcast(static_cast<Word>(predictor.bias))),
        slope(broadcast(static_cast<Word>(predictor.slope))),
        rounding(broadcast(predictor.get_rounding())),
        slope_shift(broadcast(predictor.slope_shift)),
        unused_bits(broadcast(static_cast<Word>(std::countl_zero(source.value_mask)))) {}

  [[nodiscard]] HWY_INLINE UnsignedVector read_symbols(std::size_t row) const {
    UnsignedVector remainder = load_words(values + row) - bias;
    if constexpr (HasSlope) {
      remainder = remainder -
                  shift_right_signed(load_words(regressors + row) * slope + rounding, slope_shift);
    }
    remainder = shift_right_signed(remainder << unused_bits, unused_bits);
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

// The codes of a batch, column by column.
class CodeColumns {
 public:
  CodeColumns(std::int32_t* storage, std::size_t row_count)
      : storage_(storage), row_count_(row_count) {}

  [[nodiscard]] std::size_t get_row_count() const { return row_count_; }
  [[nodiscard]] CodeMatrix get_matrix() const { return {storage_, row_count_, count_}; }

  // Returns the codes of a new column. Their lengths follow them.
  std::int32_t* add_column() { return storage_ + 2 * row_count_ * count_++; }
  std::int32_t* add_empty_column() {
    std::int32_t* codes = add_column();
    std::fill_n(codes, 2 * row_count_, 0);
    return codes;
  }

 private:
  std::int32_t* storage_;
  std::size_t row_count_;
  std::size_t count_ = 0;
};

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
  const UnsignedVector suffixes =
      hn::ShiftLeft<kNibbleCountBits>(symbols & broadcast(make_low_mask(kLowBits))) | extra_counts;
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

// Returns the greatest symbol of each lane.
template <bool HasSlope>
UnsignedVector store_symbols(const ValueSource& source, const Predictor& predictor,
                             std::size_t row_count, std::int32_t* HWY_RESTRICT symbols) {
  const SymbolReader<HasSlope> reader(source, predictor);
  UnsignedVector greatest = broadcast(0);
  for (std::size_t row = 0; row < row_count; row += hn::Lanes(UnsignedTag())) {
    const UnsignedVector vector = reader.read_symbols(row);
    greatest = hn::Max(greatest, vector);
    store_words(vector, symbols + row);
  }
  return greatest;
}

// Adds the codes of one value. If `flags` is not null, only the rows whose flag is 1 have a code.
// Separate loops keep the chains of dependent instructions short enough to overlap.
HWY_INLINE void encode_value(const ValueSource& source, const ValueCode& code,
                             const std::int32_t* flags, std::int32_t* symbols,
                             CodeColumns& columns) {
  const std::size_t row_count = columns.get_row_count();
  const UnsignedVector greatest =
      code.predictor.slope != 0 ? store_symbols<true>(source, code.predictor, row_count, symbols)
                                : store_symbols<false>(source, code.predictor, row_count, symbols);
  const ShapeTables& shape = get_shape_tables(code.shape);
  const ClassTable prefixes(shape.prefixes);
  const ClassTable prefix_lengths(shape.prefix_lengths);
  const ClassTable offset_bits(shape.offset_bits, code.scale);
  const UnsignedVector zero_offset = broadcast(shape.zero_offset);
  const UnsignedVector scale = broadcast(code.scale);
  const UnsignedVector limit = broadcast((shape.scaled_limit << code.scale) + shape.zero_offset);
  const bool has_escapes = is_any(hn::Min(greatest, limit) == limit);
  std::int32_t* codes = columns.add_column();
  std::int32_t* lengths = codes + row_count;
  for (std::size_t row = 0; row < row_count; row += hn::Lanes(UnsignedTag())) {
    const UnsignedVector offsets = hn::Min(load_words(symbols + row), limit) - zero_offset;
    const UnsignedVector classes =
        classify(hn::BitCast(IntTag(), shift_right_signed(offsets, scale)));
    const UnsignedVector prefix_length = prefix_lengths.look_up(classes);
    const UnsignedVector offset_length = offset_bits.look_up(classes);
    const UnsignedVector offset = hn::AndNot(broadcast(~Word{0}) << offset_length, offsets);
    store_words(prefixes.look_up(classes) | (offset << prefix_length), codes + row);
    store_words(prefix_length + offset_length, lengths + row);
  }
  std::int32_t* high_codes = nullptr;
  for (std::size_t row = 0; has_escapes && row < row_count; row += hn::Lanes(UnsignedTag())) {
    const UnsignedVector vector = load_words(symbols + row);
    if (const LaneMask is_escaped = hn::Min(vector, limit) == limit; is_any(is_escaped)) {
      store_escapes(vector, is_escaped, shape, row, codes, high_codes, columns);
    }
  }
  for (std::size_t row = 0; flags != nullptr && row < row_count; row += hn::Lanes(UnsignedTag())) {
    const UnsignedVector is_written = broadcast(0) - load_words(flags + row);
    store_words(load_words(codes + row) & is_written, codes + row);
    store_words(load_words(lengths + row) & is_written, lengths + row);
  }
}

// Returns true if a symbol is not 0. If `flags` is not null, sets the flags of those rows to 1.
template <bool HasSlope>
bool find_nonzero_symbols(const ValueSource& source, const Predictor& predictor,
                          std::size_t row_count, std::int32_t* flags) {
  if (!HasSlope && source.is_zero && predictor.bias == 0) {
    return false;
  }
  const SymbolReader<HasSlope> reader(source, predictor);
  UnsignedVector all_symbols = broadcast(0);
  for (std::size_t row = 0; row < row_count; row += hn::Lanes(UnsignedTag())) {
    const UnsignedVector symbols = reader.read_symbols(row);
    all_symbols = all_symbols | symbols;
    if (flags != nullptr) {
      store_words(load_words(flags + row) | hn::Min(symbols, broadcast(1)), flags + row);
    }
  }
  return is_any(all_symbols != broadcast(0));
}

}  // namespace

std::optional<std::size_t> pack_batch(const RecordBatch& batch, const RecordTable& table,
                                      std::int32_t* scratch, PackedRecords& records) {
  const std::size_t row_count = batch.get_padded_row_count();
  CodeColumns columns(scratch + row_count, row_count);
  std::int32_t* rare_flags = nullptr;
  bool has_rare_symbols = false;
  for (std::size_t index = 0; index < table.codes.size(); ++index) {
    const ValueCode& code = table.codes[index];
    const ValueSource& source = batch.sources[index];
    if (code.usage == Usage::kFrequent || source.values == nullptr) {
      continue;
    }
    const bool is_rare = code.usage == Usage::kRare;
    if (is_rare && rare_flags == nullptr) {
      rare_flags = columns.add_empty_column();
      std::fill_n(rare_flags + row_count, row_count, 1);
    }
    const bool has_symbols =
        (code.predictor.slope != 0 ? find_nonzero_symbols<true>
                                   : find_nonzero_symbols<false>)(source, code.predictor, row_count,
                                                                  is_rare ? rare_flags : nullptr);
    if (has_symbols && !is_rare) {
      return index;
    }
    has_rare_symbols |= has_symbols;
  }
  for (std::size_t index = 0; index < table.codes.size(); ++index) {
    const ValueCode& code = table.codes[index];
    if (code.usage == Usage::kFrequent || (code.usage == Usage::kRare && has_rare_symbols)) {
      encode_value(batch.sources[index], code, code.usage == Usage::kRare ? rare_flags : nullptr,
                   scratch, columns);
    }
  }
  concatenate_codes<kMaxCodeColumnCount>(columns.get_matrix(), batch, records);
  return std::nullopt;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(pack_batch);

std::optional<std::size_t> pack_records(const RecordBatch& batch, const RecordTable& table,
                                        std::int32_t* scratch, PackedRecords& records) {
  return HWY_DYNAMIC_DISPATCH(pack_batch)(batch, table, scratch, records);
}

}  // namespace tickwire
#endif
