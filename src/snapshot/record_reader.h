// Reads the values of records from untrusted input.
#pragma once

#include "snapshot/record_model.h"

namespace tickwire {

// A RecordTable, arranged for reading many records.
class RecordReader {
 public:
  // How to read one value that is not constant.
  struct Step {
    const CodeShape::Match* matches;
    std::uint8_t value_index;
    std::uint8_t scale;
    std::uint8_t zero_offset;
  };

  struct Steps {
    std::size_t count = 0;
    std::array<Step, kMaxValueCount> steps;
  };

  explicit RecordReader(const RecordTable& table);

  // Reads `record_count` records. What the predictor left of value `v` of record `r` goes to
  // `remainders[v * stride + r]`, which must be zero on entry. If `bit_counts` is not null, this
  // adds the bits of each value to it.
  void read_records(BitReader& reader, std::size_t record_count, Word* remainders,
                    std::size_t stride, std::uint64_t* bit_counts) const;

 private:
  std::array<Steps, 2> steps_;  // For records without and with rare symbols.
};

}  // namespace tickwire
