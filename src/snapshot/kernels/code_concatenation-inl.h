// Concatenates the codes of each row into the pieces of a record, one row per SIMD lane. Compiled
// once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_CODE_CONCATENATION_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_CODE_CONCATENATION_INL_H
#undef TICKWIRE_SNAPSHOT_CODE_CONCATENATION_INL_H
#else
#define TICKWIRE_SNAPSHOT_CODE_CONCATENATION_INL_H
#endif

#include "snapshot/format/record_batch.h"
#include "snapshot/kernels/packed_records.h"
#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// One code of less than 32 bits per lane. The bits above its length are unspecified.
struct Codes {
  UnsignedVector bits;
  UnsignedVector lengths;
};

// The codes of a batch, column by column.
class CodeColumns {
 public:
  CodeColumns(std::int32_t* storage, std::size_t row_count)
      : begin_(storage), end_(storage), row_count_(row_count) {}

  [[nodiscard]] std::size_t get_row_count() const { return row_count_; }

  // Returns the codes of a new column. Their lengths follow them.
  std::int32_t* add_column() { return std::exchange(end_, end_ + 2 * row_count_); }
  std::int32_t* add_empty_column() {
    std::fill_n(end_, 2 * row_count_, 0);
    return add_column();
  }

  template <class Visitor>
  HWY_INLINE void for_each_column(std::size_t row, Visitor visit) const {
#pragma GCC unroll 2
    for (const std::int32_t* codes = begin_ + row; codes < end_; codes += 2 * row_count_) {
      visit(Codes{load_words(codes), load_words(codes + row_count_)});
    }
  }

 private:
  std::int32_t* begin_;
  std::int32_t* end_;
  std::size_t row_count_;
};

// Stores the piece of each lane, given as its halves, at its offset.
HWY_INLINE void scatter_pieces(UnsignedVector low, UnsignedVector high, UnsignedVector offsets,
                               Piece* pieces) {
  const UnsignedTag tag;
  alignas(64) std::array<Word, kRowAlignment> lane_offsets;
  alignas(64) std::array<Word, 2 * kRowAlignment> halves;
  hn::Store(offsets, tag, lane_offsets.data());
#if HWY_TARGET == HWY_SCALAR
  halves = {hn::GetLane(low), hn::GetLane(high)};
#else
  hn::Store(hn::InterleaveLower(tag, low, high), tag, halves.data());
  hn::Store(hn::InterleaveUpper(tag, low, high), tag, halves.data() + kRowAlignment);
#endif
  // Loads are cheaper than the extractions that the compiler would replace them with.
  asm volatile("" : "+m"(lane_offsets), "+m"(halves));
  for (std::size_t lane = 0; lane < hn::Lanes(tag); ++lane) {
    // Interleaving works within each block of four lanes.
    const std::size_t half = lane / 4 * 4 + lane % 2 * 2 + lane / 2 % 2 * kRowAlignment;
    std::memcpy(&pieces[lane_offsets[lane]], &halves[half], sizeof(Piece));
  }
}

// The last piece of one record per lane, and where it belongs.
struct OpenPieces {
  HWY_INLINE void append_codes(const Codes& codes) {
    const UnsignedVector shifts = codes.lengths ^ broadcast(31);
    low = (low >> codes.lengths) | ((high + high) << shifts);
    high = (high >> codes.lengths) | ((codes.bits + codes.bits) << shifts);
    lengths = lengths + codes.lengths;
  }

  // Stores the pieces of the lanes `is_full`, and starts their next ones. The other lanes overwrite
  // later what they store now.
  HWY_INLINE void continue_records(LaneMask is_full, Piece* pieces, std::size_t stride) {
    scatter_pieces(low | lengths | broadcast(kPieceContinuedBit), high, offsets, pieces);
    // The vector form of PackedRecords::locate_next_piece.
    const UnsignedVector steps = hn::IfThenElse(
        hn::TestBit(offsets, broadcast(1)), broadcast(static_cast<Word>(stride - 1)), broadcast(1));
    offsets = offsets + hn::IfThenElseZero(is_full, steps);
    low = hn::IfThenZeroElse(is_full, low);
    high = hn::IfThenZeroElse(is_full, high);
    lengths = hn::IfThenZeroElse(is_full, lengths);
  }

  UnsignedVector low;
  UnsignedVector high;
  UnsignedVector lengths;
  UnsignedVector offsets;
};

// Returns the number of records that have two pieces, or any even number of them.
inline HWY_NOINLINE std::size_t concatenate_codes(const CodeColumns columns,
                                                  const RecordBatch& batch,
                                                  PackedRecords& records) {
  const UnsignedTag tag;
  const UnsignedVector max_length = broadcast(kMaxBitsPerCall);
  Piece* pieces = records.get_pieces(batch.first_index);
  std::size_t long_count = 0;
  for (std::size_t row = 0; row < batch.row_count; row += hn::Lanes(tag)) {
    const auto slots = hn::LoadU(hn::Rebind<std::uint16_t, UnsignedTag>(), batch.slots + row);
    const OpenPieces empty{hn::Zero(tag), hn::Zero(tag), hn::Zero(tag),
                           hn::ShiftLeft<1>(hn::PromoteTo(tag, slots))};
    OpenPieces open = empty;
    // While long records are rare, it is faster to assume that there is none.
    const bool expects_long_record = long_count * hn::Lanes(tag) > row;
    if (!expects_long_record) {
      columns.for_each_column(row, [&](const Codes& codes) HWY_ATTR { open.append_codes(codes); });
    }
    if (expects_long_record || is_any(is_greater(open.lengths, max_length))) {
      open = empty;
      columns.for_each_column(row, [&](const Codes& codes) HWY_ATTR {
        if (const LaneMask is_full = is_greater(open.lengths + codes.lengths, max_length);
            is_any(is_full)) {
          open.continue_records(is_full, pieces, records.get_stride());
        }
        open.append_codes(codes);
      });
      long_count += hn::CountTrue(tag, hn::TestBit(open.offsets, broadcast(1)));
    }
    scatter_pieces(open.low | open.lengths, open.high, open.offsets, pieces);
  }
  return long_count;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
