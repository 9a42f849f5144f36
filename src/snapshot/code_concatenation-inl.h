// Concatenates the codes of each row into the pieces of a record, one row per SIMD lane. Compiled
// once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_CODE_CONCATENATION_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_CODE_CONCATENATION_INL_H
#undef TICKWIRE_SNAPSHOT_CODE_CONCATENATION_INL_H
#else
#define TICKWIRE_SNAPSHOT_CODE_CONCATENATION_INL_H
#endif

#include "snapshot/packed_records.h"
#include "snapshot/record_batch.h"
#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// Each column is `row_count` codes, followed by their lengths, which are below 32.
struct CodeMatrix {
  const std::int32_t* words;
  std::size_t row_count;
  std::size_t column_count;

  [[nodiscard]] HWY_INLINE UnsignedVector load_codes(std::size_t column, std::size_t row) const {
    return load_words(words + 2 * column * row_count + row);
  }
  [[nodiscard]] HWY_INLINE UnsignedVector load_lengths(std::size_t column, std::size_t row) const {
    return load_words(words + (2 * column + 1) * row_count + row);
  }
};

// One piece per lane. Records are built from the end, because prepending is a shift of both halves,
// whereas appending would have to select a half.
struct OpenPieces {
  UnsignedVector low = broadcast(0);
  UnsignedVector high = broadcast(0);
  UnsignedVector length = broadcast(0);

  HWY_INLINE OpenPieces() {}  // NOLINT(modernize-use-equals-default): needs the target attribute.

  HWY_INLINE void prepend_codes(UnsignedVector codes, UnsignedVector lengths) {
    high = (high << lengths) | (hn::ShiftRight<1>(low) >> (broadcast(31) - lengths));
    low = (low << lengths) | codes;
    length = length + lengths;
  }

  // Overwrites the lanes `is_moved` of `destination`, and empties them here.
  HWY_INLINE void move_lanes(LaneMask is_moved, OpenPieces& destination) {
    destination.low = hn::IfThenElse(is_moved, low, destination.low);
    destination.high = hn::IfThenElse(is_moved, high, destination.high);
    destination.length = hn::IfThenElse(is_moved, length, destination.length);
    low = hn::IfThenZeroElse(is_moved, low);
    high = hn::IfThenZeroElse(is_moved, high);
    length = hn::IfThenZeroElse(is_moved, length);
  }

  [[nodiscard]] HWY_INLINE LaneMask is_used() const { return is_greater(length, broadcast(0)); }

  // The halves of a Piece.
  [[nodiscard]] HWY_INLINE UnsignedVector get_low_half(LaneMask is_continued) const {
    return hn::ShiftLeft<kPieceContentShift>(low) | length |
           hn::IfThenElseZero(is_continued, broadcast(kPieceContinuedBit));
  }
  [[nodiscard]] HWY_INLINE UnsignedVector get_high_half() const {
    return hn::ShiftLeft<kPieceContentShift>(high) | hn::ShiftRight<32 - kPieceContentShift>(low);
  }
};

// The pieces after the second, as a stack per lane.
template <std::size_t MaxDepth>
struct TailStacks {
  std::array<std::uint8_t, kRowAlignment> depths{};
  std::array<std::array<Piece, MaxDepth>, kRowAlignment> pieces;
  std::uint64_t used_lanes = 0;

  HWY_NOINLINE void push_pieces(std::uint64_t lanes, UnsignedVector low, UnsignedVector high) {
    std::array<Word, 2 * kRowAlignment> halves;
    hn::StoreInterleaved2(low, high, UnsignedTag(), halves.data());
    used_lanes |= lanes;
    for_each_bit(lanes, 0, [&](std::size_t lane) {
      std::memcpy(&pieces[lane][depths[lane]++], &halves[2 * lane], sizeof(Piece));
    });
  }

  HWY_NOINLINE void pop_all(const RecordBatch& batch, std::size_t row, PackedRecords& records) {
    for_each_bit(std::exchange(used_lanes, 0), 0, [&](std::size_t lane) {
      const std::size_t index = batch.first_index + batch.slots[row + lane];
      for (std::size_t position = 0; depths[lane] > 0; ++position) {
        records.prepare_tails(position)[index] = pieces[lane][--depths[lane]];
      }
    });
  }
};

HWY_INLINE void scatter_heads(const OpenPieces& first, const OpenPieces& second, LaneMask has_tail,
                              const std::uint16_t* slots, PackedRecords::Head* heads) {
  const std::array halves{first.get_low_half(second.is_used()), first.get_high_half(),
                          second.get_low_half(has_tail), second.get_high_half()};
#if HWY_TARGET == HWY_SCALAR
  std::memcpy(&heads[*slots], halves.data(), sizeof *heads);
#else
  // Transposes within each block of four lanes. Block `n` of vector `m` is then row `4n + m`.
  const UnsignedTag tag;
  const hn::Repartition<Piece, UnsignedTag> piece_tag;
  const std::array pieces{hn::BitCast(piece_tag, hn::InterleaveLower(tag, halves[0], halves[1])),
                          hn::BitCast(piece_tag, hn::InterleaveLower(tag, halves[2], halves[3])),
                          hn::BitCast(piece_tag, hn::InterleaveUpper(tag, halves[0], halves[1])),
                          hn::BitCast(piece_tag, hn::InterleaveUpper(tag, halves[2], halves[3]))};
  alignas(64) std::array<std::array<Piece, kRowAlignment / 2>, 4> vectors;
  for (std::size_t index = 0; index < 4; index += 2) {
    hn::Store(hn::InterleaveLower(piece_tag, pieces[index], pieces[index + 1]), piece_tag,
              vectors[index].data());
    hn::Store(hn::InterleaveUpper(piece_tag, pieces[index], pieces[index + 1]), piece_tag,
              vectors[index + 1].data());
  }
  for (std::size_t lane = 0; lane < hn::Lanes(tag); ++lane) {
    std::memcpy(&heads[slots[lane]], &vectors[lane % 4][lane / 4 * 2], sizeof *heads);
  }
#endif
}

template <std::size_t MaxColumnCount>
HWY_INLINE void concatenate_codes(const CodeMatrix codes, const RecordBatch& batch,
                                  PackedRecords& records) {
  const UnsignedTag tag;
  const UnsignedVector max_length = broadcast(kMaxBitsPerCall);
  PackedRecords::Head* heads = records.get_heads() + batch.first_index;
  TailStacks<MaxColumnCount> tails;
  for (std::size_t row = 0; row < batch.row_count; row += hn::Lanes(tag)) {
    OpenPieces first;
    OpenPieces second;
    LaneMask has_tail = hn::FirstN(tag, 0);
    UnsignedVector total_length = broadcast(0);
    for (std::size_t column = 0; column < codes.column_count; ++column) {
      total_length = total_length + codes.load_lengths(column, row);
    }
    if (!is_any(is_greater(total_length, max_length))) {
      for (std::size_t column = codes.column_count; column-- > 0;) {
        first.prepend_codes(codes.load_codes(column, row), codes.load_lengths(column, row));
      }
      scatter_heads(first, second, has_tail, batch.slots + row, heads);
      continue;
    }
    for (std::size_t column = codes.column_count; column-- > 0;) {
      const UnsignedVector lengths = codes.load_lengths(column, row);
      const LaneMask is_full = is_greater(first.length + lengths, max_length);
      if (const LaneMask is_pushed = hn::And(is_full, second.is_used());
          HWY_UNLIKELY(is_any(is_pushed))) {
        tails.push_pieces(to_bits(tag, is_pushed), second.get_low_half(has_tail),
                          second.get_high_half());
        has_tail = hn::Or(has_tail, is_pushed);
      }
      first.move_lanes(is_full, second);
      first.prepend_codes(codes.load_codes(column, row), lengths);
    }
    scatter_heads(first, second, has_tail, batch.slots + row, heads);
    if (tails.used_lanes != 0) {
      tails.pop_all(batch, row, records);
    }
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
