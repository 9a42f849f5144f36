// The call by which a node's router passes a backend request to a replica of the match.
#pragma once

#include "node/services/control.h"
#include "node/services/peer_messages.h"

namespace tickwire {

struct ServeResponse {
  enum class Outcome : std::uint8_t {
    kAnswered,    // `response` is for the backend.
    kNotPrimary,  // This worker cannot serve the request, and has not applied it.
    kUnknown,     // The request may or may not take effect. `response.status` says why.
    // The match has its final frame, but its outcome may not be published yet. An end or abort
    // request may have caused that frame; no other request was applied. Ask again.
    kFinishing,
    // The match is over, and this call has applied nothing. `record` is the final record, and may
    // be published. This is also how an end or abort request succeeds.
    kFinished,
  };

  Outcome outcome = Outcome::kNotPrimary;
  ControlResponse response{};
  // The newest publishable record of the worker's replica, unless the outcome is kAnswered.
  std::optional<MatchConfig> record{};
  // A ReserveSeatsRequest is answered with AppliedTick, `record` and this, from which the caller
  // issues the tokens.
  std::uint64_t schema_hash = 0;
  TICKWIRE_FIELDS(outcome, response, record, schema_hash)
};

// A primary serves GetMatch, IssueToken, SendCommand, KickPlayer, EndMatch, AbortMatch and
// ReadEvents requests, and answers those for a result with kFailedPrecondition. A standby that has
// lost its primary serves IssueToken and AbortMatch requests. Before a status, a token or
// events, a replica reads from a quorum of the voters, which takes at most get_quorum_read_timeout.
//
// A command or kick is answered once its tick is saved, so call those with `is_idempotent = false`.
// It involves no quorum read: the caller first gets the status, which shows that the match had not
// been aborted when the backend's request arrived.
// An end or abort request is answered at once with kFinishing, and may be repeated.
struct ServeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kServeRequest;
  using Response = ServeResponse;
  ControlRequest request;
  Incarnation incarnation = 0;  // 0 matches any.
  // A standby may answer a ReadEventsRequest, with those saved events that it knows of.
  bool accepts_standby = false;
  TICKWIRE_FIELDS(request, incarnation, accepts_standby)
};

// The round trip between a cluster's machines is below its `failure_timeout`.
[[nodiscard]] inline Duration get_quorum_read_timeout(Duration failure_timeout) {
  return std::max<Duration>(150ms, failure_timeout);
}

// A primary holds a ReadEventsRequest with a `wait_time` at most this long.
inline constexpr Duration kMaxHoldTime = 1s;

}  // namespace tickwire
