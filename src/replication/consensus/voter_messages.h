// The messages between the voters of one match. Any node can be a witness for any build, so they
// have their own version, and must stay compatible between releases.
#pragma once

#include <optional>
#include <variant>

#include "common/time.h"
#include "replication/match_config.h"

namespace tickwire {

struct Ballot {
  std::uint64_t round = 0;  // Round 0 belongs to the primary (rule P8).
  VoterId proposer = 0;

  TICKWIRE_FIELDS(round, proposer)
  auto operator<=>(const Ballot&) const = default;
};

// Changes no ballot, so anyone may send it. The answer is a VoterStatus.
struct VoterQuery {
  std::uint64_t sequence = 0;
  bool is_releasing = false;  // The sender is a primary that has just released a tick.

  TICKWIRE_FIELDS(sequence, is_releasing)
};

struct AcceptRequest {
  Ballot ballot;
  MatchConfig value;

  TICKWIRE_FIELDS(ballot, value)
};

struct VoterStatus {
  std::uint64_t sequence = 0;       // Of the query.
  bool has_accepted_value = false;  // The next record may be decided already.
  Revision durable_revision = 0;
  Duration release_age{};       // Since the voter last heard that ticks are released.
  bool is_publishable = false;  // See Voter::is_publishable.
  bool has_replica = false;     // Without a replica, a voter never proposes.
  bool is_draining = false;
  // Only for a replica that the accepted value lists (rule P9).
  std::optional<AcceptRequest> accepted_request{};

  TICKWIRE_FIELDS(sequence, has_accepted_value, durable_revision, release_age, is_publishable,
                  has_replica, is_draining, accepted_request)
};

struct PrepareRequest {
  Ballot ballot;

  TICKWIRE_FIELDS(ballot)
};

struct PromiseReply {
  Ballot ballot;
  Ballot accepted_ballot;
  std::optional<MatchConfig> accepted_value;

  TICKWIRE_FIELDS(ballot, accepted_ballot, accepted_value)
};

struct AcceptedReply {
  Ballot ballot;

  TICKWIRE_FIELDS(ballot)
};

struct RejectReply {
  Ballot promised_ballot;

  TICKWIRE_FIELDS(promised_ballot)
};

// Carries the envelope's record, and is never answered.
struct RecordNotice {
  // No voter needs the receiver any more. Ignored by a voter that its newest record lists.
  bool is_dismissal = false;

  TICKWIRE_FIELDS(is_dismissal)
};

// The envelope's sender does not exist on its worker, or has stopped. It never votes again.
struct VoterGone {};

using VoterMessageBody =
    std::variant<VoterQuery, VoterStatus, PrepareRequest, PromiseReply, AcceptRequest,
                 AcceptedReply, RejectReply, RecordNotice, VoterGone>;

struct VoterMessage {
  Incarnation incarnation = 0;
  VoterId sender = 0;     // 0 in a VoterQuery or RecordNotice of a non-voter.
  VoterId receiver = 0;   // 0 in the answer to a non-voter.
  Revision revision = 0;  // Of the newest record that the sender knows.
  // That record, if the receiver may lack it. The receiver adopts it as decided.
  std::optional<MatchConfig> config;
  VoterMessageBody body;
  Revision linked_revision = 0;  // See Voter::get_linked_revision.

  TICKWIRE_FIELDS(incarnation, sender, receiver, revision, config, body, linked_revision)
};

[[nodiscard]] Bytes encode_voter_message(const VoterMessage& message);
// Returns false if `bytes` is malformed, or a value is out of range.
[[nodiscard]] bool decode_voter_message(ByteSpan bytes, VoterMessage& message);

// True for VoterQuery, PrepareRequest and AcceptRequest.
[[nodiscard]] bool is_request(const VoterMessageBody& body);

// Returns the answer of a worker that lacks `request.receiver`, or nullopt if none is due.
[[nodiscard]] std::optional<VoterMessage> make_gone_reply(const VoterMessage& request);

}  // namespace tickwire
