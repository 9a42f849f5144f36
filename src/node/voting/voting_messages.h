// The calls and in-process messages by which nodes create, find and query voters. Nodes of any
// build exchange the calls, so a changed format needs a new method.
#pragma once

#include "node/services/peer_messages.h"
#include "node/voting/published_record.h"
#include "node/voting/voter_id_range.h"

namespace tickwire {

// A match counts as stalled once no voter has heard of a released tick for this long.
inline constexpr Duration kMatchStallTimeout = 10s;
inline constexpr Duration kProgressTimeout = 2s;

// To a worker. The response is the id of the new witness, or 0 if the worker declines.
struct CreateWitnessRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kCreateWitness;
  using Response = VoterId;

  std::string match_id;
  MatchRecord record;
  TICKWIRE_FIELDS(match_id, record)
};

enum class VoterState : std::uint8_t {
  kUnknown,  // The worker has no entry of the voter.
  kStopped,  // It never votes again. The worker has its entry.
  kLive,
};

struct VoterDescription {
  VoterState state = VoterState::kUnknown;
  PublishedRecord record{};
  bool has_replica = false;
  bool may_have_later_record = false;  // It has accepted a value, or cannot publish its record yet.
  bool has_recent_release = false;     // Within kMatchStallTimeout.
  TICKWIRE_FIELDS(state, record, has_replica, may_have_later_record, has_recent_release)
};

// To a worker. A live or restored voter first adopts `record`, and one that rule O7 covers gets it
// as its entry.
struct DescribeVoterRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kDescribeVoter;
  using Response = VoterDescription;

  VoterId voter_id = 0;
  PublishedRecord record;
  TICKWIRE_FIELDS(voter_id, record)
};

// To a worker. Stops the voter and its replica permanently. The response is the voter's newest
// record once that is on disk, or no value if the worker has no entry of the voter.
struct ReportVoterRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kReportVoter;
  using Response = std::optional<PublishedRecord>;

  VoterId voter_id = 0;
  TICKWIRE_FIELDS(voter_id)
};

// To a worker whose voter has given a report. `record`, the result of outcome recovery, replaces
// the voter's unless that is final. The response is the one of ReportVoterRequest.
struct StoreOutcomeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kStoreOutcome;
  using Response = ReportVoterRequest::Response;
  VoterId voter_id = 0;
  MatchRecord record;
  TICKWIRE_FIELDS(voter_id, record)
};

// To a control plane. The response is the worker that has the voter or its journal entry, or
// that can report for it under rule O7.
struct FindVoterRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kFindVoter;
  using Response = std::optional<Peer>;

  VoterId voter_id = 0;
  TICKWIRE_FIELDS(voter_id)
};

using FindMatchResponse = std::optional<PublishedRecord>;

// To a control plane.
struct FindMatchRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kFindMatch;
  using Response = FindMatchResponse;

  std::string match_id;
  std::optional<Incarnation> incarnation;
  TICKWIRE_FIELDS(match_id, incarnation)
};

// To a control plane, which queries the voters. The response is false if they let the match make
// progress, or know its outcome.
struct ConfirmStallRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kConfirmStall;
  using Response = bool;

  PublishedRecord record;
  TICKWIRE_FIELDS(record)
};

// From a worker to its control plane, when a voter is created, changes or is deleted.
struct VoterUpdate {
  VoterId voter_id = 0;
  Peer worker{};
  PublishedRecord record;
  bool sees_progress = false;  // It is listed, and has seen a release within kProgressTimeout.
  bool is_deleted = false;
  bool is_restored = false;      // See Voter::restore.
  bool may_supply_link = false;  // See Voter::may_supply_link.
};

// From worker 0 to its control plane, after the updates for the voters of earlier runs.
struct VotersLoaded {
  Peer worker{};
  std::vector<VoterIdRange> id_ranges;
};

// From a control plane to its workers, whose voters may have missed their removal or the end.
struct AdoptRecord {
  MatchRecord record;
};

// From a control plane to its workers.
struct ReleaseVoters {
  Incarnation incarnation = 0;
};

}  // namespace tickwire
