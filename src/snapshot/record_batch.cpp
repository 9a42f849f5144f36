// Encodes one record per SIMD lane.
#include "snapshot/record_batch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/record_batch.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

constexpr std::size_t kMaxLaneCount = 16;
// A value takes at most 42 bits, and a piece is closed only when it holds more than 56 - 31.
constexpr std::size_t kMaxPieceCount = 2 * kMaxValueCount;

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
  std::array<Piece, kMaxPieceCount> pieces;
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

HWY_INLINE UnsignedVector look_up_prefixes(const CodeShape& shape, UnsignedVector classes) {
  const UnsignedTag tag;
#if HWY_MAX_BYTES == 64
  return hn::TableLookupLanes(hn::LoadU(tag, shape.prefixes.data()),
                              hn::IndicesFromVec(tag, classes));
#else
  return hn::GatherIndex(tag, shape.prefixes.data(), hn::BitCast(IntTag(), classes));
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

HWY_INLINE void prepend_symbols(UnsignedVector symbols, LaneMask is_written, const ValueCode& code,
                                OpenPiece& piece, ClosedPieces& closed) {
  const CodeShape& shape = kCodeShapes[code.shape];
  const UnsignedVector shifted = symbols - broadcast(shape.zero_offset);
  const UnsignedVector scaled =
      hn::Min(hn::ShiftRightSame(shifted, code.scale), broadcast(shape.scaled_limit));
  // The exponent and the first mantissa bit of a float number the half octaves.
  const UnsignedVector half_octave = hn::ShiftRight<22>(
      hn::BitCast(UnsignedTag(),
                  hn::ConvertTo(FloatTag(), hn::BitCast(IntTag(), hn::Max(scaled, broadcast(2))))));
  const UnsignedVector half_octaves_above_two = half_octave - broadcast(256);
  UnsignedVector classes = half_octaves_above_two + hn::Min(scaled, broadcast(2)) + broadcast(1);
  UnsignedVector offset_bits = hn::ShiftRight<1>(half_octaves_above_two) + broadcast(code.scale);
  UnsignedVector offsets = shifted;

  // Only a shape with the zero class shifts the symbol 0.
  const LaneMask is_zero = hn::And(symbols == broadcast(0), shifted != broadcast(0));
  const LaneMask is_escaped =
      hn::And(hn::AndNot(is_zero, is_written), scaled == broadcast(shape.scaled_limit));
  if (HWY_UNLIKELY(is_any(is_escaped))) {
    offsets =
        hn::IfThenElse(is_escaped, prepend_nibbles(symbols, is_escaped, piece, closed), offsets);
    offset_bits = hn::IfThenElse(is_escaped, broadcast(kNibbleCountBits), offset_bits);
    classes = hn::IfThenElse(is_escaped, broadcast(kEscapeClass), classes);
  }
  offset_bits = hn::IfThenElseZero(hn::AndNot(is_zero, is_written), offset_bits);
  const UnsignedVector prefixes =
      hn::IfThenElseZero(is_written, look_up_prefixes(shape, hn::IfThenZeroElse(is_zero, classes)));
  const UnsignedVector prefix_bits = prefixes & broadcast(0xff);
  prepend_bits(hn::ShiftRight<8>(prefixes) | (keep_low_bits(offsets, offset_bits) << prefix_bits),
               prefix_bits + offset_bits, piece, closed);
}

// The vector form of Predictor::predict and to_symbol.
HWY_INLINE UnsignedVector compute_symbols(const ValueSource& source, const Predictor& predictor,
                                          std::size_t slot) {
  UnsignedVector remainder =
      load_words(source.values + slot) - broadcast(static_cast<Word>(predictor.bias));
  if (predictor.slope != 0) {
    const UnsignedVector product =
        load_words(source.regressors + slot) * broadcast(static_cast<Word>(predictor.slope));
    remainder = remainder - shift_right_signed(product + broadcast(predictor.get_rounding()),
                                               predictor.slope_shift);
  }
  if (~source.value_mask != 0) {
    remainder = extend_lane_signs(remainder, std::countl_zero(source.value_mask));
  }
  return hn::ShiftLeft<1>(remainder) ^ shift_right_signed(remainder, 31);
}

HWY_INLINE void store_pieces(const OpenPiece& piece, const ClosedPieces& closed, std::size_t index,
                             PackedRecords& records) {
  const UnsignedTag tag;
  hn::StoreInterleaved2(get_low_half(piece), get_high_half(piece), tag,
                        records.prepare_piece(index, 0));
  for (std::size_t depth = 0; depth < closed.depth; ++depth) {
    hn::StoreInterleaved2(load_words(closed.pieces[depth].low.data()),
                          load_words(closed.pieces[depth].high.data()), tag,
                          records.prepare_piece(index, depth + 1));
  }
}

HWY_INLINE std::optional<std::size_t> pack_vector(const RecordBatch& batch,
                                                  std::span<const ValueCode> codes,
                                                  std::size_t slot, LaneMask is_active,
                                                  PackedRecords& records) {
  std::array<LaneWords, kMaxValueCount> symbols;
  UnsignedVector rare_symbols = broadcast(0);
  bool has_rare_values = false;
  for (std::size_t index = 0; index < codes.size(); ++index) {
    if (batch.sources[index].values == nullptr) {
      continue;
    }
    const UnsignedVector vector = hn::IfThenElseZero(
        is_active, compute_symbols(batch.sources[index], codes[index].predictor, slot));
    store_words(vector, symbols[index].data());
    if (codes[index].usage == Usage::kRare) {
      rare_symbols = rare_symbols | vector;
      has_rare_values = true;
    } else if (codes[index].usage == Usage::kConstant && is_any(vector != broadcast(0))) {
      return index;
    }
  }
  const LaneMask has_rare_symbols = rare_symbols != broadcast(0);
  OpenPiece piece{broadcast(0), broadcast(0), broadcast(0), broadcast(0)};
  ClosedPieces closed;
  for (std::size_t index = codes.size(); index-- > 0;) {
    const ValueCode& code = codes[index];
    if (code.usage == Usage::kFrequent ||
        (code.usage == Usage::kRare && is_any(has_rare_symbols))) {
      prepend_symbols(load_words(symbols[index].data()),
                      code.usage == Usage::kRare ? has_rare_symbols : is_active, code, piece,
                      closed);
    }
  }
  if (has_rare_values) {
    prepend_bits(hn::IfThenElseZero(has_rare_symbols, broadcast(1)), broadcast(1), piece, closed);
  }
  store_pieces(piece, closed, batch.range.first_index + slot, records);
  return std::nullopt;
}

}  // namespace

std::optional<std::size_t> pack_batch(const RecordBatch& batch, const RecordTable& table,
                                      PackedRecords& records) {
  const UnsignedTag tag;
  for (std::size_t slot = 0; slot < batch.range.stride; slot += hn::Lanes(tag)) {
    const std::uint64_t bits =
        (batch.slots[slot / 64] >> (slot % 64)) & make_low_mask(hn::Lanes(tag));
    if (bits == 0) {
      continue;
    }
    if (const auto varying =
            pack_vector(batch, table.codes, slot, to_lane_mask(tag, bits), records)) {
      return varying;
    }
  }
  return std::nullopt;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(pack_batch);

std::optional<std::size_t> pack_records(const RecordBatch& batch, const RecordTable& table,
                                        PackedRecords& records) {
  return HWY_DYNAMIC_DISPATCH(pack_batch)(batch, table, records);
}

}  // namespace tickwire
#endif
