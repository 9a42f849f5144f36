// Encodes a batch of records, one per SIMD lane.
#pragma once

#include "snapshot/record_batch.h"

namespace tickwire {

// Encoded records by object index. A record is a chain of pieces. A piece is 56 bits of content,
// above a bit that says that another piece follows, above 7 bits of length.
class PackedRecords {
 public:
  static constexpr unsigned kContentShift = 8;
  static constexpr unsigned kContinuedBit = 0x80;
  // A value takes at most 42 bits, and a piece is closed only when it holds more than 56 - 31.
  static constexpr std::size_t kMaxPieceCount = 2 * kMaxValueCount;

  // A copy of what reading needs, which the writes of an inner loop cannot alias.
  struct Reader {
    const std::uint64_t* pieces;
    std::size_t index_count;

    // Copies the pieces of a record to `output`, and returns their end. The number of pieces costs
    // no branch up to two, for which `output` must have room.
    std::uint64_t* copy_record(std::size_t index, std::uint64_t* output) const {
      const std::uint64_t first = pieces[index];
      std::uint64_t next = pieces[index += index_count];
      output[0] = first;
      output[1] = next;
      output += 1 + first / kContinuedBit % 2;
      for (next &= first; (next & kContinuedBit) != 0;) [[unlikely]] {
        *output++ = next = pieces[index += index_count];
      }
      return output;
    }
  };

  explicit PackedRecords(std::size_t index_count)
      : index_count_(index_count), pieces_(piece_count_ * index_count) {}

  [[nodiscard]] std::size_t get_max_piece_count() const { return piece_count_; }
  [[nodiscard]] Reader get_reader() const { return {pieces_.data(), index_count_}; }

  [[nodiscard]] std::size_t count_bits(std::size_t index) const {
    std::size_t total = 0;
    for (; (pieces_[index] & kContinuedBit) != 0; index += index_count_) {
      total += pieces_[index] % kContinuedBit;
    }
    return total + pieces_[index] % kContinuedBit;
  }

  // Returns the pieces that are at position `depth` in their chains, by object index.
  std::uint64_t* prepare_pieces(std::size_t depth) {
    if (depth >= piece_count_) [[unlikely]] {
      piece_count_ = depth + 1;
      pieces_.resize(piece_count_ * index_count_);
    }
    return &pieces_[depth * index_count_];
  }

 private:
  std::size_t index_count_;
  std::size_t piece_count_ = 2;
  AlignedVector<std::uint64_t> pieces_;
};

class RecordPacker {
 public:
  // The records of a batch become consecutive rows, so that sparse batches fill their vectors.
  struct Rows {
    // One vector of slots that has records.
    struct Group {
      std::uint32_t slot;
      std::uint32_t lane_bits;
      std::uint32_t first_row;
    };

    std::vector<Group> groups;
    AlignedVector<std::int32_t> columns;  // The object indices, then the symbols of each value.
  };

  explicit RecordPacker(const CodecPlan& plan);

  // If a value that `table` holds constant is not, this stops and returns the index of that value.
  [[nodiscard]] std::optional<std::size_t> pack_records(const RecordBatch& batch,
                                                        const RecordTable& table,
                                                        PackedRecords& records);

 private:
  Rows rows_;
};

}  // namespace tickwire
