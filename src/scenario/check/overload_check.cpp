#include "scenario/check/overload_check.h"

#include <ranges>

namespace tickwire {
namespace {

// A client counts only if it stays on one primary for this long after the refusal.
constexpr Duration kObservationTime = 500ms;
// Snapshots that were encoded before the refusal may be sent until this long after it.
constexpr Duration kMaxSendDelay = 100ms;

// Returns the configuration of `match` at the end of `interval`, if its primary led throughout.
const ObservedConfiguration* find_stable_configuration(const TrackedMatch& match,
                                                       const TimeInterval& interval) {
  const auto find_configuration = [&](TimePoint time) -> const ObservedConfiguration* {
    const auto next =
        std::ranges::upper_bound(match.configurations, time, {}, &ObservedConfiguration::time);
    return next == match.configurations.begin() ? nullptr : &*std::prev(next);
  };
  const ObservedConfiguration* const first = find_configuration(interval.start);
  const ObservedConfiguration* const last = find_configuration(interval.end);
  const bool is_stable = first != nullptr && !last->replicas.empty() &&
                         first->primary_worker_id == last->primary_worker_id;
  return is_stable ? last : nullptr;
}

// A late primary makes up a missed snapshot, which interrupts an interval for about 150 ms.
bool was_at_minimum_rate(const TrackedClient& client, TimePoint time) {
  const auto overlaps = [&](Duration start, Duration end) {
    return TimeInterval{time + start, time + end}.overlaps_any(client.minimum_rate_intervals);
  };
  return overlaps(0s, kMaxSendDelay) ||
         (overlaps(-kMaxSendDelay, 0s) && overlaps(0s, 2 * kMaxSendDelay));
}

}  // namespace

bool had_minimum_rate(const RunState& state, const NodeRefusal& refusal) {
  if (!refusal.had_lowest_rate) {
    return false;
  }
  const TimeInterval observation{refusal.time, refusal.time + kObservationTime};
  // By worker: the number of clients at the minimum rate, minus the number above it.
  std::map<WorkerId, int> balances;
  for (const TrackedClient& client : state.clients) {
    if (client.play_interval.start > observation.start ||
        client.play_interval.end < observation.end) {
      continue;
    }
    const ObservedConfiguration* const configuration =
        find_stable_configuration(*client.match, observation);
    if (configuration != nullptr &&
        configuration->replicas.front().node_index == refusal.node_index) {
      balances[configuration->primary_worker_id] +=
          was_at_minimum_rate(client, refusal.time) ? 1 : -1;
    }
  }
  // Any worker of the node may have refused, also one that has no client.
  return std::ssize(balances) < state.scenario.cluster.threads_per_node ||
         std::ranges::any_of(std::views::values(balances), [](int balance) { return balance > 0; });
}

}  // namespace tickwire
