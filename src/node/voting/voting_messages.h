// The calls and in-process messages by which nodes create, find and query voters. Nodes of any
// build exchange the calls, so a changed format needs a new method.
#pragma once

#include "node/services/peer_messages.h"
#include "node/voting/match_record.h"

namespace tickwire {

// A match counts as stalled once no voter has heard of a released tick for this long.
inline constexpr Duration kMatchStallTimeout = 10s;

// To a worker. The response is the id of the new witness, or 0 if the worker declines.
struct CreateWitnessRequest {
  static constexpr RpcMethod kMethod = RpcMethod{80};
  using Response = ReplicaId;

  std::string match_id;
  Incarnation incarnation = 0;
  TICKWIRE_FIELDS(match_id, incarnation)
};

struct VoterDescription {
  MatchRecord record;
  bool is_live = false;  // Otherwise the voter has stopped permanently, or is unknown.
  bool has_replica = false;
  bool may_have_later_record = false;  // It has accepted a value, or cannot publish its record yet.
  bool has_recent_release = false;     // Within kMatchStallTimeout.
  TICKWIRE_FIELDS(record, is_live, has_replica, may_have_later_record, has_recent_release)
};

// To a worker. It changes nothing.
struct DescribeVoterRequest {
  static constexpr RpcMethod kMethod = RpcMethod{81};
  using Response = VoterDescription;

  ReplicaId voter_id = 0;
  TICKWIRE_FIELDS(voter_id)
};

// To a worker. Stops the voter and its replica permanently. The response is the voter's newest
// record once that is on disk, or no value if the worker has no entry of the voter.
struct ReportVoterRequest {
  static constexpr RpcMethod kMethod = RpcMethod{82};
  using Response = std::optional<MatchRecord>;

  ReplicaId voter_id = 0;
  TICKWIRE_FIELDS(voter_id)
};

// To a control plane. The response is the worker that has the voter or its journal entry.
struct FindVoterRequest {
  static constexpr RpcMethod kMethod = RpcMethod{83};
  using Response = std::optional<Peer>;

  ReplicaId voter_id = 0;
  TICKWIRE_FIELDS(voter_id)
};

using FindMatchResponse = std::optional<MatchRecord>;

// To a control plane.
struct FindMatchRequest {
  static constexpr RpcMethod kMethod = RpcMethod{84};
  using Response = FindMatchResponse;

  std::string match_id;
  std::optional<Incarnation> incarnation;
  TICKWIRE_FIELDS(match_id, incarnation)
  auto operator<=>(const FindMatchRequest&) const = default;
};

// To a control plane, which queries the voters. The response is false if they let the match make
// progress, or know its outcome.
struct ConfirmStallRequest {
  static constexpr RpcMethod kMethod = RpcMethod{85};
  using Response = bool;

  MatchRecord record;
  TICKWIRE_FIELDS(record)
};

// From a worker to its control plane, when a voter is created, changes or is deleted.
struct VoterUpdate {
  ReplicaId voter_id = 0;
  Peer worker;
  MatchRecord record;
  std::optional<bool> is_live_primary{};  // Set if it has changed.
  bool is_deleted = false;
};

// From worker 0 to its control plane, after the updates for the voters of earlier runs.
struct VotersLoaded {};

// From a control plane to its workers.
struct ReleaseVoters {
  Incarnation incarnation = 0;
};

}  // namespace tickwire
