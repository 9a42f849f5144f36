// Encoded records by object index. A record is a chain of pieces.
#pragma once

#include "snapshot/format/piece.h"
#include "snapshot/format/record_model.h"
#include "snapshot/kernels/scratch_memory.h"

namespace tickwire {

// Of one record.
inline std::size_t get_max_piece_count(const CodecPlan& plan) {
  // A piece ends only before a code of up to 31 bits that does not fit it.
  constexpr std::size_t kMinFullPieceBits = kMaxBitsPerCall - 30;
  return (1 + (kFirstColumnValue + plan.max_public_column_count) * kMaxSymbolBits) /
             kMinFullPieceBits +
         1;
}

// The pieces of a record are stored in pairs, of which the first is nearly always the only one.
class PackedRecords {
 public:
  // Makes the content unspecified.
  void reset(const CodecPlan& plan) {
    stride_ = 2 * plan.layout->index_count;
    pieces_ = storage_.reserve(stride_ * (get_max_piece_count(plan) / 2 + 1));
  }

  // The first pair of the object `index`, followed by those of the next objects.
  [[nodiscard]] Piece* get_pieces(std::size_t index) { return pieces_ + 2 * index; }
  [[nodiscard]] const Piece* get_pieces(std::size_t index) const { return pieces_ + 2 * index; }
  // The distance from one pair of a record to its next.
  [[nodiscard]] std::size_t get_stride() const { return stride_; }

  // Calls `visit(piece)` for each piece of a record, without kPieceContinuedBit.
  template <class Visitor>
  void for_each_piece(std::size_t index, Visitor visit) const {
    std::size_t offset = 2 * index;
    for (; is_continued(pieces_[offset]); offset = locate_next_piece(offset)) {
      visit(pieces_[offset] ^ kPieceContinuedBit);
    }
    visit(pieces_[offset]);
  }

  [[nodiscard]] std::size_t count_bits(std::size_t index) const {
    std::size_t total = 0;
    for_each_piece(index, [&](Piece piece) { total += get_piece_length(piece); });
    return total;
  }

 private:
  [[nodiscard]] std::size_t locate_next_piece(std::size_t offset) const {
    return offset + (offset % 2 == 0 ? 1 : stride_ - 1);
  }

  UninitializedBuffer<Piece> storage_;
  Piece* pieces_ = nullptr;
  std::size_t stride_ = 0;
};

}  // namespace tickwire
