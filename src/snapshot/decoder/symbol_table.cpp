#include "snapshot/decoder/symbol_table.h"

namespace tickwire {
namespace {

void fill_table(const CodeShape& shape, unsigned scale, SymbolTable& table) {
  for (std::size_t symbol_class = 0; symbol_class < kClassCount; ++symbol_class) {
    const unsigned prefix_length = shape.lengths[symbol_class];
    if (prefix_length == 0) {
      continue;
    }
    const bool has_offset = symbol_class != kZeroClass && symbol_class != kEscapeClass;
    const unsigned length =
        prefix_length + (has_offset ? get_offset_bits(symbol_class) + scale : 0);
    for (std::size_t bits = shape.prefixes[symbol_class] >> 8; bits < SymbolTable::kSize;
         bits += std::size_t{1} << prefix_length) {
      table.lengths[bits] = static_cast<std::uint8_t>(symbol_class == kEscapeClass ? 0 : length);
      table.prefix_lengths[bits] = static_cast<std::uint8_t>(prefix_length);
      table.bases[bits] =
          has_offset ? (get_class_base(symbol_class) << scale) + shape.zero_offset : 0;
    }
  }
}

struct FilledTables : SymbolTables {
  FilledTables() {
    for (unsigned scale = 0; scale <= kMaxScale; ++scale) {
      for (std::size_t shape = 0; shape < kShapeCount; ++shape) {
        fill_table(kCodeShapes[shape], scale, (*this)[scale][shape]);
      }
    }
  }
};

}  // namespace

const SymbolTables& get_symbol_tables() {
  static const FilledTables tables;
  return tables;
}

}  // namespace tickwire
