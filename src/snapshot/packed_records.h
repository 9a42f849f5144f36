// Encoded records by object index. A record is a chain of pieces.
#pragma once

#include "snapshot/piece.h"
#include "snapshot/scratch_memory.h"

namespace tickwire {

class PackedRecords {
 public:
  // The first two pieces of a record, which are nearly always all of it.
  struct alignas(16) Head {
    Piece first;
    Piece second;  // 0 unless `first` is continued.
  };

  // Makes the content unspecified.
  void reset(std::size_t index_count) {
    index_count_ = index_count;
    max_tail_length_ = 0;
    grow_to(heads_, index_count);
  }

  [[nodiscard]] std::size_t get_max_piece_count() const { return 2 + max_tail_length_; }
  [[nodiscard]] Head* get_heads() { return heads_.data(); }
  [[nodiscard]] const Head* get_heads() const { return heads_.data(); }

  // Copies the pieces of a record to `output`, which has room for two or more, and returns their
  // end.
  Piece* copy_record(std::size_t index, Piece* output) const {
    const Head head = heads_[index];
    std::memcpy(output, &head, sizeof head);
    output += is_continued(head.first) ? 2 : 1;
    for (Piece piece = head.second; is_continued(piece); index += index_count_) {
      *output++ = piece = tails_[index];
    }
    return output;
  }

  // Returns the pieces that are at `position` after the heads, by object index.
  Piece* prepare_tails(std::size_t position) {
    max_tail_length_ = std::max(max_tail_length_, position + 1);
    grow_to(tails_, max_tail_length_ * index_count_);
    return &tails_[position * index_count_];
  }

  [[nodiscard]] std::size_t count_bits(std::size_t index) const {
    const Head& head = heads_[index];
    std::size_t total = get_piece_length(head.first) + get_piece_length(head.second);
    for (Piece piece = head.second; is_continued(piece); index += index_count_) {
      piece = tails_[index];
      total += get_piece_length(piece);
    }
    return total;
  }

 private:
  std::size_t index_count_ = 0;
  std::size_t max_tail_length_ = 0;
  AlignedVector<Head> heads_;
  std::vector<Piece> tails_;
};

}  // namespace tickwire
