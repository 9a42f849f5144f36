// Attributes the bits of decoded payloads to object types and fields. The bits of a chunk count as
// often as payloads repeat it.
#pragma once

#include <array>
#include <vector>

#include "snapshot/format/codec_plan.h"

namespace tickwire {

enum class RecordKind : std::uint8_t {
  kUpdate,    // An object that left its prediction.
  kAbsolute,  // An object that entered the view.
  kSpawn,     // A new object, relative to the avatar near which it started.
  kPrivate,   // Owner-only and group-only fields.
};
inline constexpr std::size_t kRecordKindCount = 4;

struct BitUsage {
  using ByKind = std::array<double, kRecordKindCount>;

  struct TypeUsage {
    ByKind record_counts{};
    ByKind overhead_bits{};  // Generations and anchors.
    std::vector<ByKind> column_bits;
  };

  explicit BitUsage(const Schema& schema) {
    for (const TypeInfo& type : schema.get_types()) {
      types.push_back({.column_bits = std::vector<ByKind>(type.column_count)});
    }
  }

  void add_record(const TypePlan& type, RecordKind kind, double weight) {
    types[type.id.index].record_counts[static_cast<std::size_t>(kind)] += weight;
  }

  // `column` is one of `type`, or null for a value that is no column.
  void add_bits(const TypePlan& type, const ColumnPlan* column, RecordKind kind, double bit_count) {
    TypeUsage& usage = types[type.id.index];
    ByKind& bits = column == nullptr
                       ? usage.overhead_bits
                       : usage.column_bits[static_cast<std::size_t>(column - type.columns.data())];
    bits[static_cast<std::size_t>(kind)] += bit_count;
  }

  std::uint64_t snapshot_count = 0;
  double total_bits = 0;
  double codebook_bits = 0;
  double index_bits = 0;  // Which objects each section concerns.
  std::vector<TypeUsage> types;
};

}  // namespace tickwire
