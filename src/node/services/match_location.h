// In-process messages by which a worker asks its control plane where to refer a client whose match
// has no replica on that worker.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/endpoints.h"
#include "match/match_spec.h"
#include "tickwire/connection_status.h"

namespace tickwire {

// Where a match runs, or why it cannot be joined.
struct MatchLocation {
  std::vector<ReplicaEndpoint> replicas;
  DisconnectReason refusal = DisconnectReason::kNone;
};

// The request router answers each one with exactly one MatchLocationResponse.
struct MatchLocationRequest {
  std::size_t worker_index = 0;
  std::uint64_t lookup_id = 0;
  std::string match_id;  // This and `incarnation` are from the client's token.
  Incarnation incarnation = 0;
};

struct MatchLocationResponse {
  std::uint64_t lookup_id = 0;
  std::optional<MatchLocation> location;  // Absent if neither a voter nor the store has answered.
};

}  // namespace tickwire
