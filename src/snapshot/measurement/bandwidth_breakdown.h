// The mean size of a snapshot by object type and field.
#pragma once

#include <string>

#include "snapshot/decoder/bit_usage.h"

namespace tickwire {

inline constexpr std::array<std::string_view, kRecordKindCount> kRecordKindNames{
    "update", "absolute", "spawn", "private"};

// All figures are means per snapshot.
struct BandwidthBreakdown {
  using ByKind = std::array<double, kRecordKindCount>;

  struct Field {
    std::string name;  // "$record" holds generations, anchors, ages and flags.
    ByKind bytes{};
  };

  struct Type {
    std::string name;
    ByKind record_counts{};
    ByKind bytes{};
    std::vector<Field> fields;  // Those that took bytes, the largest first.
  };

  std::uint64_t snapshot_count = 0;
  double total_bytes = 0;
  double index_bytes = 0;
  double codebook_bytes = 0;
  double other_bytes = 0;   // The checksum, removal flags and padding.
  std::vector<Type> types;  // Those that took bytes, the largest first.
};

[[nodiscard]] double sum_kinds(const BandwidthBreakdown::ByKind& values);

// Requires `usage.snapshot_count > 0`.
[[nodiscard]] BandwidthBreakdown summarize_bit_usage(const Schema& schema, const BitUsage& usage);

// Returns a table of several lines.
[[nodiscard]] std::string format_breakdown(const BandwidthBreakdown& breakdown);

}  // namespace tickwire
