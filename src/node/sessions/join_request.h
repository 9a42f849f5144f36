#pragma once

#include "match/frame.h"
#include "node/sessions/client_gateway.h"
#include "transport/handshake.h"

namespace tickwire {

using TokenMatchKey = std::pair<std::string, Incarnation>;

// A connect request from a validated address, by the holder of an authentic token.
struct JoinRequest {
  [[nodiscard]] TokenMatchKey get_match_key() const {
    return {claims.match_id, claims.incarnation};
  }
  void send_reply(ConnectReply reply, WorkerIo& io) {
    reply.is_search = is_search;
    send_connect_reply(reply, handshake_cipher, io.get_entropy(), address,
                       io.get_client_sink().select_source(local_ip));
  }

  Address address;
  SessionIdentity identity;
  TokenClaims claims;
  std::uint64_t client_schema_hash = 0;
  std::uint64_t client_build_hash = 0;
  bool is_search = false;
  Aead handshake_cipher;
  IpAddress local_ip{};  // The destination address of the client's datagram.
  bool is_cancellation = false;
};

}  // namespace tickwire
