// Attributes the bits of decoded payloads to object types and fields.
#pragma once

#include <array>
#include <vector>

#include "tickwire/world.h"

namespace tickwire {

enum class RecordKind : std::uint8_t {
  kUpdate,    // An object of the baseline that left its prediction.
  kAbsolute,  // An object that is not in the baseline.
  kSpawn,     // A new object, relative to the avatar near which it started.
  kPrivate,   // Owner-only and group-only fields.
};
inline constexpr std::size_t kRecordKindCount = 4;

struct BitUsage {
  using ByKind = std::array<std::uint64_t, kRecordKindCount>;

  struct TypeUsage {
    ByKind record_counts{};
    ByKind overhead_bits{};  // Generations, anchors, ages and flags.
    std::vector<ByKind> column_bits;
  };

  explicit BitUsage(const Schema& schema) {
    for (const TypeInfo& type : schema.get_types()) {
      types.push_back({.column_bits = std::vector<ByKind>(type.column_count)});
    }
  }

  // The records took `record_bits`, of which `column_bits[n]` belong to `columns[n]`.
  void add_records(TypeId type, RecordKind kind, std::size_t record_count,
                   std::uint64_t record_bits, std::span<const std::uint8_t> columns,
                   std::span<const std::uint64_t> column_bits) {
    TypeUsage& usage = types[type.index];
    const auto kind_index = static_cast<std::size_t>(kind);
    for (std::size_t entry = 0; entry < columns.size(); ++entry) {
      usage.column_bits[columns[entry]][kind_index] += column_bits[entry];
      record_bits -= column_bits[entry];
    }
    usage.record_counts[kind_index] += record_count;
    usage.overhead_bits[kind_index] += record_bits;
  }

  std::uint64_t snapshot_count = 0;
  std::uint64_t total_bits = 0;
  std::uint64_t codebook_bits = 0;
  std::uint64_t index_bits = 0;  // Which objects each section concerns.
  std::vector<TypeUsage> types;
};

}  // namespace tickwire
