// Queries the voters of a match from a control plane.
#pragma once

#include "node/services/node_list.h"
#include "node/services/service_context.h"
#include "node/voting/voting_messages.h"

namespace tickwire {

inline constexpr Duration kVoterCallTimeout = 400ms;

struct ProbedVoter {
  VoterEndpoint endpoint;  // After a restart, its worker is the one that has the voter's entry.
  VoterDescription description{};
  bool is_proven_gone = false;
};

// One node's view. The voters that it cannot reach may be a quorum.
struct QuorumProbe {
  PublishedRecord record;           // The newest that was found.
  std::vector<ProbedVoter> voters;  // Those of `record` that have answered, or are proven gone.

  [[nodiscard]] bool has_live_quorum() const;
  // A quorum has had no later record since the probe began.
  [[nodiscard]] bool is_current() const;
  // The record is not final, no replica may be releasing ticks, and no replica has a quorum.
  [[nodiscard]] bool is_stalled() const;
  // Every voter could give a report.
  [[nodiscard]] bool has_all_entries() const;
};

// Follows later records, and ends as soon as one is final, or is current and has a live replica.
// Calls `callback` once, before returning if `record` is final.
void probe_quorum(ServiceContext& context, const PublishedRecord& record,
                  const Callback<const QuorumProbe&>& callback);

// Returns the endpoint to call, which has a new id if `node` is known to have restarted.
[[nodiscard]] WorkerEndpoint resolve_control_plane(const ServiceContext& context,
                                                   const NodeRecord& node);

}  // namespace tickwire
