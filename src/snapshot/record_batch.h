// The input and the output of packing: the values of many records of one type, and their bits.
#pragma once

#include <cstring>

#include "snapshot/record_model.h"
#include "world/bit_set.h"

namespace tickwire {

// One value of every record, by slot.
struct ValueSource {
  const std::int32_t* values = nullptr;      // Null if this kind of record lacks the value.
  const std::int32_t* regressors = nullptr;  // Null if nothing predicts it.
  Word value_mask = ~Word{0};
  double expected_slope = 0;  // Where the search for the predictor's slope starts.
};

struct RecordBatch {
  TypeRange range;
  ConstMaskSpan slots;  // The objects that get a record.
  std::array<ValueSource, kMaxValueCount> sources;
};

// Encoded records by object index. A record is a chain of pieces. A piece is 56 bits of content,
// above a bit that says that another piece follows, above 7 bits of length.
class PackedRecords {
 public:
  static constexpr unsigned kContentShift = 8;
  static constexpr unsigned kContinuedBit = 0x80;

  explicit PackedRecords(std::size_t index_count) : stride_(2 * index_count), halves_(stride_) {}

  [[nodiscard]] std::size_t get_max_piece_count() const { return piece_count_; }

  // Returns where the low and the high half of a piece go. Those of the next objects follow.
  Word* prepare_piece(std::size_t index, std::size_t piece) {
    if (piece >= piece_count_) [[unlikely]] {
      piece_count_ = piece + 1;
      halves_.resize(piece_count_ * stride_);
    }
    return &halves_[piece * stride_ + 2 * index];
  }

  // A copy of what reading needs, which the writes of an inner loop cannot alias.
  struct Reader {
    const Word* halves;
    std::size_t stride;

    // Calls `visit(bits, bit_count)` for each piece of the record.
    template <class Visitor>
    void for_each_piece(std::size_t index, Visitor&& visit) const {
      for (const Word* position = halves + 2 * index;; position += stride) {
        std::uint64_t piece = 0;
        std::memcpy(&piece, position, sizeof piece);
        visit(piece >> kContentShift, static_cast<unsigned>(piece % kContinuedBit));
        if ((piece & kContinuedBit) == 0) {
          return;
        }
      }
    }
  };

  [[nodiscard]] Reader get_reader() const { return {halves_.data(), stride_}; }

  [[nodiscard]] std::size_t count_bits(std::size_t index) const {
    std::size_t total = 0;
    get_reader().for_each_piece(index, [&](std::uint64_t, unsigned count) { total += count; });
    return total;
  }

 private:
  std::size_t stride_;
  std::size_t piece_count_ = 1;
  std::vector<Word> halves_;
};

// Encodes the records of `batch`. If a value that `table` holds constant is not, it stops and
// returns the index of that value.
[[nodiscard]] std::optional<std::size_t> pack_records(const RecordBatch& batch,
                                                      const RecordTable& table,
                                                      PackedRecords& records);

}  // namespace tickwire
