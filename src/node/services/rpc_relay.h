// Carries the messages of a call through a third worker, for a caller whose link to the server is
// cut. The relay keeps no state. The server sees the same caller and call id on every route, so a
// request that arrives on several routes is still executed once.
#pragma once

#include <optional>
#include <variant>

#include "node/services/peer_messages.h"

namespace tickwire {

// A paused relay can deliver a request long after its call has timed out, and after the server has
// dropped the retained response. So the server executes a relayed request that is not idempotent
// only if it contains a recent time of the server's own clock, and otherwise sends this.
struct RelayChallenge {
  std::uint64_t call_id = 0;
  TimePoint server_time;
  TICKWIRE_FIELDS(call_id, server_time)
};

struct RelayedRequest {
  RpcRequestMessage request;
  std::optional<TimePoint> server_time{};  // From a RelayChallenge.
  TICKWIRE_FIELDS(request, server_time)
};

using RelayPayload = std::variant<RelayedRequest, RelayChallenge, RpcResponseMessage>;

// The body of an RpcRequestMessage with RpcMethod::kRelayMessage, which has no response.
struct RelayEnvelope {
  bool is_forwarded = false;
  // The original sender if `is_forwarded`, and otherwise the final destination.
  WorkerId peer_id = 0;
  Address peer_address;
  RelayPayload payload;
  TICKWIRE_FIELDS(is_forwarded, peer_id, peer_address, payload)
};

void send_through_relay(PeerSender& sender, const Peer& relay, const Peer& destination,
                        const RelayPayload& payload);

// Runs on the relay, which has received `envelope` from `source`.
void forward_envelope(PeerSender& sender, const Peer& source, const RelayEnvelope& envelope);

// True if the server must answer `relayed` with a RelayChallenge instead of executing it.
[[nodiscard]] bool needs_challenge(const RelayedRequest& relayed, TimePoint now);

}  // namespace tickwire
