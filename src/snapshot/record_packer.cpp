#include "snapshot/record_packer.h"

#include <ranges>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/record_packer.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

constexpr std::size_t kMaxLaneCount = 16;

using LaneMask = hn::Mask<UnsignedTag>;
using LaneWords = std::array<std::int32_t, kMaxLaneCount>;

// The operands are below 2^31, and not every target compares unsigned lanes natively.
HWY_INLINE LaneMask is_greater(UnsignedVector left, UnsignedVector right) {
  return hn::RebindMask(UnsignedTag(), hn::BitCast(IntTag(), left) > hn::BitCast(IntTag(), right));
}

HWY_INLINE bool is_any(LaneMask mask) { return !hn::AllFalse(UnsignedTag(), mask); }

HWY_INLINE UnsignedVector keep_low_bits(UnsignedVector value, UnsignedVector bit_count) {
  return value & ((broadcast(1) << bit_count) - broadcast(1));
}

// The pieces after the first, as a stack per lane.
struct ClosedPieces {
  struct Piece {
    LaneWords low;
    LaneWords high;
  };

  std::size_t depth = 0;
  std::array<Piece, PackedRecords::kMaxPieceCount> pieces;
};

// Pushes (`low`, `high`) in the lanes `is_pushed`.
HWY_NOINLINE void push_piece(LaneMask is_pushed, UnsignedVector low, UnsignedVector high,
                             ClosedPieces& closed) {
  for (std::size_t index = 0; index < closed.depth; ++index) {
    ClosedPieces::Piece& piece = closed.pieces[index];
    const UnsignedVector old_low = load_words(piece.low.data());
    const UnsignedVector old_high = load_words(piece.high.data());
    store_words(hn::IfThenElse(is_pushed, low, old_low), piece.low.data());
    store_words(hn::IfThenElse(is_pushed, high, old_high), piece.high.data());
    is_pushed = hn::And(is_pushed, hn::TestBit(low, broadcast(PackedRecords::kContinuedBit)));
    low = old_low;
    high = old_high;
  }
  if (is_any(is_pushed)) {
    ClosedPieces::Piece& piece = closed.pieces[closed.depth++];
    store_words(low, piece.low.data());
    store_words(high, piece.high.data());
  }
}

// The first piece of each lane's record. Records are built from the end, because prepending is a
// shift of both halves, whereas appending would have to select a half.
struct OpenPiece {
  UnsignedVector low;
  UnsignedVector high;
  UnsignedVector length;
  UnsignedVector continued_bit;
};

HWY_INLINE UnsignedVector get_low_half(const OpenPiece& piece) {
  return hn::ShiftLeft<PackedRecords::kContentShift>(piece.low) | piece.length |
         piece.continued_bit;
}

HWY_INLINE UnsignedVector get_high_half(const OpenPiece& piece) {
  return hn::ShiftLeft<PackedRecords::kContentShift>(piece.high) |
         hn::ShiftRight<32 - PackedRecords::kContentShift>(piece.low);
}

// Requires `length < 32` and `bits < 2^length`.
HWY_INLINE void prepend_bits(UnsignedVector bits, UnsignedVector length, OpenPiece& piece,
                             ClosedPieces& closed) {
  const LaneMask is_full = is_greater(piece.length + length, broadcast(kMaxBitsPerCall));
  if (HWY_UNLIKELY(is_any(is_full))) {
    push_piece(is_full, get_low_half(piece), get_high_half(piece), closed);
    piece.low = hn::IfThenZeroElse(is_full, piece.low);
    piece.high = hn::IfThenZeroElse(is_full, piece.high);
    piece.length = hn::IfThenZeroElse(is_full, piece.length);
    piece.continued_bit =
        hn::IfThenElse(is_full, broadcast(PackedRecords::kContinuedBit), piece.continued_bit);
  }
  piece.high = (piece.high << length) | (hn::ShiftRight<1>(piece.low) >> (broadcast(31) - length));
  piece.low = (piece.low << length) | bits;
  piece.length = piece.length + length;
}

// A ValueCode as words, which an instruction can broadcast from memory.
struct WrittenValue {
  const std::int32_t* symbols;
  const Word* prefixes;
  Word zero_offset;
  Word scaled_limit;
  Word scale;
  bool is_rare;
};

HWY_INLINE UnsignedVector look_up_prefixes(const Word* prefixes, UnsignedVector classes) {
  const UnsignedTag tag;
#if HWY_MAX_BYTES == 64
  return hn::TableLookupLanes(hn::LoadU(tag, prefixes), hn::IndicesFromVec(tag, classes));
#else
  return hn::GatherIndex(tag, prefixes, hn::BitCast(IntTag(), classes));
#endif
}

// Prepends the nibbles of the escaped symbols, and returns their counts less one.
HWY_INLINE UnsignedVector prepend_nibbles(UnsignedVector symbols, LaneMask is_escaped,
                                          OpenPiece& piece, ClosedPieces& closed) {
  UnsignedVector extra_count = broadcast(0);
  for (int shift = 4; shift < 32; shift += 4) {
    extra_count = extra_count + hn::Min(hn::ShiftRightSame(symbols, shift), broadcast(1));
  }
  const UnsignedVector half_width =
      hn::IfThenElseZero(is_escaped, hn::ShiftLeft<1>(extra_count + broadcast(1)));
  prepend_bits(keep_low_bits(symbols >> half_width, half_width), half_width, piece, closed);
  prepend_bits(keep_low_bits(symbols, half_width), half_width, piece, closed);
  return extra_count;
}

// A lane that is not written must have the symbol 0.
HWY_INLINE void prepend_symbols(UnsignedVector symbols, LaneMask is_written,
                                const WrittenValue& value, OpenPiece& piece, ClosedPieces& closed) {
  const UnsignedVector scale = broadcast(value.scale);
  const UnsignedVector scaled_limit = broadcast(value.scaled_limit);
  UnsignedVector offsets = symbols - broadcast(value.zero_offset);
  // The subtraction wraps exactly for the members of the zero class.
  const LaneMask has_offset = hn::Max(symbols, offsets) == symbols;
  const UnsignedVector scaled = hn::Min(offsets >> scale, scaled_limit);
  // The exponent and the first mantissa bit of a float number the half octaves.
  const auto as_float =
      hn::ConvertTo(FloatTag(), hn::BitCast(IntTag(), hn::Max(scaled, broadcast(2))));
  const UnsignedVector half_octaves_above_two =
      hn::ShiftRight<22>(hn::BitCast(UnsignedTag(), as_float)) - broadcast(256);
  UnsignedVector classes = hn::IfThenElseZero(
      has_offset, half_octaves_above_two + hn::Min(scaled, broadcast(2)) + broadcast(1));
  UnsignedVector offset_bits =
      hn::IfThenElseZero(has_offset, hn::ShiftRight<1>(half_octaves_above_two) + scale);

  if (const LaneMask is_escaped = hn::And(has_offset, scaled == scaled_limit);
      HWY_UNLIKELY(is_any(is_escaped))) {
    offsets =
        hn::IfThenElse(is_escaped, prepend_nibbles(symbols, is_escaped, piece, closed), offsets);
    offset_bits = hn::IfThenElse(is_escaped, broadcast(kNibbleCountBits), offset_bits);
    classes = hn::IfThenElse(is_escaped, broadcast(kEscapeClass), classes);
  }
  const UnsignedVector prefixes = look_up_prefixes(value.prefixes, classes);
  const UnsignedVector prefix_bits = prefixes & broadcast(0xff);
  const UnsignedVector bits =
      hn::ShiftRight<8>(prefixes) | (keep_low_bits(offsets, offset_bits) << prefix_bits);
  prepend_bits(hn::IfThenElseZero(is_written, bits),
               hn::IfThenElseZero(is_written, prefix_bits + offset_bits), piece, closed);
}

HWY_INLINE void scatter_pieces(UnsignedVector low, UnsignedVector high,
                               std::span<const std::int32_t> indices,
                               std::uint64_t* HWY_RESTRICT pieces) {
  alignas(64) std::array<Word, 2 * kMaxLaneCount> halves;
  hn::StoreInterleaved2(low, high, UnsignedTag(), halves.data());
  for (std::size_t lane = 0; lane < indices.size(); ++lane) {
    std::memcpy(&pieces[indices[lane]], &halves[2 * lane], sizeof *pieces);
  }
}

// Encodes the rows from `row` on, whose objects are `indices`.
HWY_INLINE void pack_vector(std::span<const WrittenValue> values, bool has_rare_values,
                            std::size_t row, std::span<const std::int32_t> indices,
                            PackedRecords& records) {
  UnsignedVector rare_symbols = broadcast(0);
  for (const WrittenValue& value : values.first(has_rare_values ? values.size() : 0)) {
    rare_symbols = value.is_rare ? rare_symbols | load_words(value.symbols + row) : rare_symbols;
  }
  const LaneMask has_rare_symbols = rare_symbols != broadcast(0);
  OpenPiece piece{broadcast(0), broadcast(0), broadcast(0), broadcast(0)};
  ClosedPieces closed;
  for (const WrittenValue& value : values | std::views::reverse) {
    if (!value.is_rare) {
      prepend_symbols(load_words(value.symbols + row), hn::FirstN(UnsignedTag(), kMaxLaneCount),
                      value, piece, closed);
    } else if (is_any(has_rare_symbols)) {
      prepend_symbols(load_words(value.symbols + row), has_rare_symbols, value, piece, closed);
    }
  }
  if (has_rare_values) {
    prepend_bits(hn::IfThenElseZero(has_rare_symbols, broadcast(1)), broadcast(1), piece, closed);
  }
  scatter_pieces(get_low_half(piece), get_high_half(piece), indices, records.prepare_pieces(0));
  for (std::size_t depth = 0; depth < closed.depth; ++depth) {
    scatter_pieces(load_words(closed.pieces[depth].low.data()),
                   load_words(closed.pieces[depth].high.data()), indices,
                   records.prepare_pieces(depth + 1));
  }
}

using Groups = std::span<const RecordPacker::Rows::Group>;

// Stores the object index of each row, and returns the groups, followed by one that ends the rows.
Groups list_groups(const RecordBatch& batch, RecordPacker::Rows& rows) {
  const UnsignedTag tag;
  RecordPacker::Rows::Group* group = rows.groups.data();
  std::int32_t* indices = rows.columns.data();
  std::uint32_t row = 0;
  for (std::uint32_t slot = 0; slot < batch.range.stride; slot += hn::Lanes(tag)) {
    const auto bits = static_cast<std::uint32_t>(batch.slots[slot / 64] >> (slot % 64) &
                                                 make_low_mask(hn::Lanes(tag)));
    const UnsignedVector lane_indices =
        hn::Iota(tag, 0) + broadcast(static_cast<Word>(batch.range.first_index + slot));
    store_words(compress_lanes(lane_indices, bits), indices + row);
    *group = {slot, bits, row};
    group += bits != 0 ? 1 : 0;
    row += static_cast<std::uint32_t>(std::popcount(bits));
  }
  *group = {0, 0, row};
  return {rows.groups.data(), group + 1};
}

// The vector form of Predictor::predict and to_symbol. Returns false if a constant is not 0.
template <bool IsConstant, bool HasSlope>
bool compute_symbols(Groups groups, const ValueSource source, const Predictor predictor,
                     std::int32_t* HWY_RESTRICT symbols) {
  const UnsignedVector unused_bits =
      broadcast(static_cast<Word>(std::countl_zero(source.value_mask)));
  UnsignedVector nonzero = broadcast(0);
  for (const auto [slot, lane_bits, row] : groups.first(groups.size() - 1)) {
    UnsignedVector remainder =
        load_words(source.values + slot) - broadcast(static_cast<Word>(predictor.bias));
    if constexpr (HasSlope) {
      const UnsignedVector product =
          load_words(source.regressors + slot) * broadcast(static_cast<Word>(predictor.slope));
      remainder = remainder - shift_right_signed(product + broadcast(predictor.get_rounding()),
                                                 broadcast(predictor.slope_shift));
    }
    if constexpr (IsConstant) {
      nonzero = nonzero | hn::IfThenElseZero(to_lane_mask(UnsignedTag(), lane_bits), remainder);
    } else {
      remainder = shift_right_signed(remainder << unused_bits, unused_bits);
      const UnsignedVector symbol =
          (remainder + remainder) ^ shift_right_signed(remainder, broadcast(31));
      store_words(compress_lanes(symbol, lane_bits), symbols + row);
    }
  }
  // The lanes past the last row must not take the slow paths.
  store_words(broadcast(0), symbols + groups.back().first_row);
  return !is_any((nonzero << unused_bits) != broadcast(0));
}

}  // namespace

std::optional<std::size_t> pack_batch(const RecordBatch& batch, const RecordTable& table,
                                      RecordPacker::Rows& rows, PackedRecords& records) {
  const Groups groups = list_groups(batch, rows);
  const std::size_t row_count = groups.back().first_row;
  const std::size_t column_length = (row_count / kMaxLaneCount + 2) * kMaxLaneCount;
  std::array<WrittenValue, kMaxValueCount> values;
  std::size_t value_count = 0;
  for (std::size_t index = 0; index < table.codes.size(); ++index) {
    const ValueCode& code = table.codes[index];
    const bool is_constant = code.usage == Usage::kConstant;
    const auto compute =
        code.predictor.slope != 0
            ? (is_constant ? compute_symbols<true, true> : compute_symbols<false, true>)
            : (is_constant ? compute_symbols<true, false> : compute_symbols<false, false>);
    std::int32_t* symbols = &rows.columns[(value_count + 1) * column_length];
    if (batch.sources[index].values != nullptr &&
        !compute(groups, batch.sources[index], code.predictor, symbols)) {
      return index;
    }
    if (!is_constant) {
      const CodeShape& shape = kCodeShapes[code.shape];
      values[value_count++] = {symbols,           shape.prefixes.data(),
                               shape.zero_offset, shape.scaled_limit,
                               code.scale,        code.usage == Usage::kRare};
    }
  }
  const bool has_rare_values = table.has_rare_values();
  const std::size_t lane_count = hn::Lanes(UnsignedTag());
  for (std::size_t row = 0; row < row_count; row += lane_count) {
    pack_vector(std::span(values).first(value_count), has_rare_values, row,
                std::span(rows.columns).subspan(row, std::min(lane_count, row_count - row)),
                records);
  }
  return std::nullopt;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(pack_batch);

RecordPacker::RecordPacker(const CodecPlan& plan) {
  for (const TypePlan& type : plan.types) {
    // A column ends with up to two vectors of padding. The scalar target has one slot per group.
    const std::size_t size =
        (1 + kFirstColumnValue + type.public_columns.size()) * (type.range.stride + 32);
    rows_.columns.resize(std::max(rows_.columns.size(), size));
    rows_.groups.resize(std::max(rows_.groups.size(), type.range.stride + 1));
  }
}

std::optional<std::size_t> RecordPacker::pack_records(const RecordBatch& batch,
                                                      const RecordTable& table,
                                                      PackedRecords& records) {
  return HWY_DYNAMIC_DISPATCH(pack_batch)(batch, table, rows_, records);
}

}  // namespace tickwire
#endif
