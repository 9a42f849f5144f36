#include "snapshot/measurement/bandwidth_breakdown.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace tickwire {
namespace {

using ByKind = BandwidthBreakdown::ByKind;

void add_scaled(const ByKind& values, double factor, ByKind& sums) {
  for (std::size_t kind = 0; kind < kRecordKindCount; ++kind) {
    sums[kind] += values[kind] * factor;
  }
}

// Drops the rows without bytes, and puts the largest first.
template <class Row>
void rank_rows(std::vector<Row>& rows) {
  std::erase_if(rows, [](const Row& row) { return sum_kinds(row.bytes) == 0; });
  std::ranges::stable_sort(rows, std::greater(),
                           [](const Row& row) { return sum_kinds(row.bytes); });
}

BandwidthBreakdown::Type summarize_type(const TypeInfo& info, const BitUsage::TypeUsage& usage,
                                        double snapshot_share) {
  BandwidthBreakdown::Type type{.name = info.name, .fields = {{"$record"}}};
  add_scaled(usage.record_counts, snapshot_share, type.record_counts);
  add_scaled(usage.overhead_bits, snapshot_share / 8, type.fields.front().bytes);
  for (const FieldInfo& field : info.fields) {
    type.fields.push_back({field.name});
    for (const BitUsage::ByKind& bits :
         std::span(usage.column_bits).subspan(field.column.index, field.column_count)) {
      add_scaled(bits, snapshot_share / 8, type.fields.back().bytes);
    }
  }
  for (const BandwidthBreakdown::Field& field : type.fields) {
    add_scaled(field.bytes, 1, type.bytes);
  }
  rank_rows(type.fields);
  return type;
}

}  // namespace

double sum_kinds(const ByKind& values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

BandwidthBreakdown summarize_bit_usage(const Schema& schema, const BitUsage& usage) {
  const double snapshot_share = 1 / static_cast<double>(usage.snapshot_count);
  const auto to_mean_bytes = [&](double bits) { return bits * snapshot_share / 8; };
  BandwidthBreakdown breakdown{usage.snapshot_count, to_mean_bytes(usage.total_bits),
                               to_mean_bytes(usage.index_bits), to_mean_bytes(usage.codebook_bits)};
  breakdown.other_bytes = breakdown.total_bytes - breakdown.index_bytes - breakdown.codebook_bytes;
  for (std::size_t index = 0; index < usage.types.size(); ++index) {
    breakdown.types.push_back(
        summarize_type(schema.get_types()[index], usage.types[index], snapshot_share));
    breakdown.other_bytes -= sum_kinds(breakdown.types.back().bytes);
  }
  rank_rows(breakdown.types);
  return breakdown;
}

std::string format_breakdown(const BandwidthBreakdown& breakdown) {
  std::string text = fmt::format("{:<28}{:>10}{:>8}{:>10}\n", "mean bytes per snapshot", "all",
                                 "share", fmt::join(kRecordKindNames, ""));
  const auto add_row = [&](const std::string& name, double bytes,
                           std::span<const double> kinds = {}) {
    text += fmt::format("{:<28}{:>10.1f}{:>7.1f}%{:>10.1f}\n", name, bytes,
                        100 * bytes / breakdown.total_bytes, fmt::join(kinds, ""));
  };
  for (const BandwidthBreakdown::Type& type : breakdown.types) {
    add_row(type.name, sum_kinds(type.bytes), type.bytes);
    text += fmt::format("{:<28}{:>10.1f}{:>8}{:>10.1f}\n", "  (records)",
                        sum_kinds(type.record_counts), "", fmt::join(type.record_counts, ""));
    for (const BandwidthBreakdown::Field& field : type.fields) {
      add_row("  " + field.name, sum_kinds(field.bytes), field.bytes);
    }
  }
  add_row("object indices", breakdown.index_bytes);
  add_row("code tables", breakdown.codebook_bytes);
  add_row("checksum, flags and padding", breakdown.other_bytes);
  add_row("total", breakdown.total_bytes);
  return text;
}

}  // namespace tickwire
