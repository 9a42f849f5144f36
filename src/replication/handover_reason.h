#pragma once

#include <cstdint>
#include <string_view>

#include "common/endpoints.h"
#include "common/time.h"

namespace tickwire {

enum class HandoverReason : std::uint8_t {
  // The primary detects these six.
  kDiverged,
  kGameCrashed,
  kSlowRestore,
  kLeaving,
  kSlowDisk,
  kClientsUnreachable,
  // The primary's worker requests these three, and names the successor.
  kSlowMachine,
  kOverload,
  kHighLoad,
};

struct HandoverRequest {
  ReplicaId successor_id = 0;
  // One for kHighLoad or kOverload starts only if it would cost no client a snapshot.
  HandoverReason reason = HandoverReason::kHighLoad;
  TimePoint deadline;  // The request lapses unless the handover has started by then.
};

// True if the primary cannot run the next tick, so that any standby with a game is a better one.
[[nodiscard]] constexpr bool is_game_unusable(HandoverReason reason) {
  return reason == HandoverReason::kDiverged || reason == HandoverReason::kGameCrashed ||
         reason == HandoverReason::kSlowRestore;
}

// Returns the reason as a clause, for events.
[[nodiscard]] constexpr std::string_view describe_reason(HandoverReason reason) {
  switch (reason) {
    case HandoverReason::kDiverged:
      return "the primary has diverged";
    case HandoverReason::kGameCrashed:
      return "the game has crashed";
    case HandoverReason::kSlowRestore:
      return "a standby has restored its game first";
    case HandoverReason::kLeaving:
      return "the primary is leaving";
    case HandoverReason::kSlowDisk:
      return "the primary's disk keeps events from being saved";
    case HandoverReason::kClientsUnreachable:
      return "most clients do not hear the primary";
    case HandoverReason::kSlowMachine:
      return "the machine is slower than its peers";
    case HandoverReason::kOverload:
      return "the worker cannot keep the minimum snapshot rate";
    case HandoverReason::kHighLoad:
      break;
  }
  return "the worker's load is high";
}

}  // namespace tickwire
