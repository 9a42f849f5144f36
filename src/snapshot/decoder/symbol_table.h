// The look-up table that decodes the symbols of one code shape at one scale.
#pragma once

#include "snapshot/format/value_code.h"

namespace tickwire {

// Each array is indexed by the next kMaxPrefixBits of the input. They are separate because the next
// symbol waits only for `lengths`, whose two cache lines are soon loaded.
struct alignas(64) SymbolTable {
  static constexpr std::size_t kSize = std::size_t{1} << kMaxPrefixBits;

  std::array<std::uint8_t, kSize> lengths;  // Of the prefix and the offset; 0 for an escape.
  std::array<std::uint8_t, kSize> prefix_lengths;
  std::array<Word, kSize> bases;  // The symbol at offset 0.
};

using SymbolTables = std::array<std::array<SymbolTable, kShapeCount>, kMaxScale + 1>;

// By scale and shape. They are built at the first call, and shared by the process.
[[nodiscard]] const SymbolTables& get_symbol_tables();

}  // namespace tickwire
