#include <fmt/core.h>

#include "scenario/check/checker.h"

namespace tickwire {
namespace {

constexpr std::uint64_t kMaxDescribedViolationsPerKind = 3;
constexpr std::size_t kMaxMergedFailureCount = 50;

void add_counts(CheckCounts& sum, const CheckCounts& other) {
  sum.inputs += other.inputs;
  sum.events += other.events;
  sum.snapshots += other.snapshots;
}

}  // namespace

std::string_view to_string(ViolationKind kind) {
  constexpr std::array<std::string_view, kViolationKindCount> kNames{
      "input_lost",        "input_duplicated", "input_reordered", "event_lost",
      "event_duplicated",  "event_reordered",  "event_undone",    "snapshot_regressed",
      "snapshot_mismatch", "history_forked"};
  return kNames[static_cast<std::size_t>(kind)];
}

double CheckResult::get_view_completeness() const {
  return relevant_object_count == 0 ? 1
                                    : static_cast<double>(received_object_count) /
                                          static_cast<double>(relevant_object_count);
}

void CheckResult::add_violation(ViolationKind kind, std::string_view description) {
  if (++violation_counts[static_cast<std::size_t>(kind)] <= kMaxDescribedViolationsPerKind) {
    failures.push_back(fmt::format("{}: {}", to_string(kind), description));
  }
}

void CheckResult::merge(const CheckResult& other) {
  for (std::size_t kind = 0; kind < kViolationKindCount; ++kind) {
    violation_counts[kind] += other.violation_counts[kind];
  }
  for (const std::string& failure : other.failures) {
    if (failures.size() < kMaxMergedFailureCount) {
      failures.push_back(failure);
    }
  }
  add_counts(checked, other.checked);
  add_counts(unchecked, other.unchecked);
  received_object_count += other.received_object_count;
  relevant_object_count += other.relevant_object_count;
  moving_object_count.merge(other.moving_object_count);
  visible_object_count.merge(other.visible_object_count);
}

}  // namespace tickwire
