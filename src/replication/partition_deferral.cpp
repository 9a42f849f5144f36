#include "replication/partition_deferral.h"

#include <algorithm>

namespace tickwire::replication {
namespace {

// From the start of the other members' silence. It is bounded because they and the clients may
// really have failed.
constexpr Duration kMaxDeferral = 1s;
// The same if no client is expected, so that a real failure waits for the whole deferral. It covers
// the other side's detection of a stalled primary, and the seeding of a learner.
constexpr Duration kMaxDeferralWithoutClients = 500ms;
// The same for a link that works in one direction only. It is shorter, because the standby's input
// may be what is lost, and the primary must then propose before that standby's deferral ends.
constexpr Duration kMaxOneWayDeferral = 400ms;

bool has_other_zone(const ReplicaState& state, std::span<const ReplicaEndpoint> replicas) {
  return std::ranges::any_of(replicas, [&](const ReplicaEndpoint& replica) {
    return replica.worker.zone != state.options.endpoint.worker.zone;
  });
}

// `silent_members` have been silent since `silence_start`, which is suspicious after `timeout`.
bool is_awaiting_clients(const ReplicaState& state, std::span<const ReplicaEndpoint> silent_members,
                         TimePoint silence_start, Duration timeout, TimePoint now) {
  if (now - silence_start >= kMaxDeferral) {
    return false;
  }
  const Duration max_timeout = state.options.failure_timeout;
  const Connectivity connectivity = state.host.get_connectivity();
  // A partition can begin a heartbeat interval after `silence_start`.
  if (state.host.get_client_receive_time() >=
      silence_start + std::min(timeout - max_timeout / 20, max_timeout / 2)) {
    return false;
  }
  // The clients of the worker's primaries send continuously, so their traffic has stopped too.
  if (connectivity.snapshot_time >= silence_start - max_timeout) {
    return true;
  }
  // Clients probe a standby once their snapshots stop. Without clients, only a learner in a third
  // zone can distinguish the sides of a partition.
  return has_other_zone(state, silent_members) &&
         (connectivity.has_sessions ||
          (connectivity.zone_count > 2 && now - silence_start < kMaxDeferralWithoutClients));
}

}  // namespace

bool should_defer_takeover(const ReplicaState& state, const PrimaryMonitor& primary,
                           std::span<const ReplicaEndpoint> new_standbys, TimePoint now) {
  const TimePoint silence_start = primary.get_message_time();
  const Duration timeout = primary.get_adaptive_timeout();
  return !primary.is_terminated() && now - silence_start >= timeout &&
         !has_other_zone(state, new_standbys) &&
         is_awaiting_clients(state, {&state.config.primary, 1}, silence_start, timeout, now);
}

bool should_defer_replacement(const ReplicaState& state, const StreamSet& streams,
                              std::span<const ReplicaEndpoint> new_standbys, TimePoint now) {
  const std::vector<ReplicaEndpoint>& standbys = state.config.standbys;
  if (standbys.empty() || has_other_zone(state, new_standbys)) {
    return false;
  }
  TimePoint silence_start = TimePoint::min();
  bool are_all_taking_over = true;
  for (const ReplicaEndpoint& standby : standbys) {
    const ReplicationStream& stream = *streams.find(standby.id);
    // A takeover needs every listed standby.
    if (!stream.is_silent()) {
      return false;
    }
    silence_start = std::max(silence_start, stream.get_silence_start());
    are_all_taking_over &= stream.get_takeover_query_time() > stream.get_silence_start();
  }
  // A primary whose output is lost still receives its clients, and the queries of its standbys.
  const bool is_link_one_way = are_all_taking_over && has_other_zone(state, standbys);
  return (is_link_one_way && now - silence_start < kMaxOneWayDeferral) ||
         is_awaiting_clients(state, standbys, silence_start, state.options.failure_timeout, now);
}

}  // namespace tickwire::replication
