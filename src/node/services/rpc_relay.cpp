#include "node/services/rpc_relay.h"

namespace tickwire {
namespace {

// Far shorter than the time for which Rpc retains a response.
constexpr Duration kChallengeLifetime = 2s;

void send_envelope(PeerSender& sender, const Peer& receiver, const RelayEnvelope& envelope) {
  const Bytes body = serialize(envelope);
  sender.send(receiver, RpcRequestMessage{.method = RpcMethod::kRelayMessage, .body = body});
}

}  // namespace

void send_through_relay(PeerSender& sender, const Peer& relay, const Peer& destination,
                        const RelayPayload& payload) {
  send_envelope(sender, relay, {false, destination.id, destination.address, payload});
}

void forward_envelope(PeerSender& sender, const Peer& source, const RelayEnvelope& envelope) {
  send_envelope(sender, {envelope.peer_id, envelope.peer_address},
                {true, source.id, source.address, envelope.payload});
}

bool needs_challenge(const RelayedRequest& relayed, TimePoint now) {
  return !relayed.request.is_idempotent &&
         (!relayed.server_time || *relayed.server_time < now - kChallengeLifetime);
}

}  // namespace tickwire
