// Accepts players' datagrams over WebSocket, on the TCP port that has the number of a worker's UDP
// port, and relays each connection through a UDP socket of its own. docs/websocket.md has the
// rules.
#pragma once

#include <memory>
#include <span>

#include "common/time.h"
#include "runtime/network/tls_identity.h"
#include "tickwire/address.h"
#include "tickwire/status.h"

namespace tickwire {

// A connection is pending until its worker has sent it a datagram of a session.
struct WebSocketLimits {
  // At most a quarter of RLIMIT_NOFILE, because each connection takes two descriptors.
  std::size_t max_connection_count = 16'384;
  std::size_t max_count_per_session = 4;            // A further one closes the oldest.
  std::size_t max_pending_count = 1024;             // A further one closes the oldest.
  std::size_t max_pending_count_per_network = 128;  // An IPv4 address, or an IPv6 /64 prefix.
  std::size_t max_pending_message_count = 256;
  // From the start of a pending connection, and otherwise from the client's last message.
  Duration timeout = 15s;
};

struct WebSocketStats {
  std::uint64_t connection_count = 0;
  std::uint64_t refused_connection_count = 0;  // Closed because of a limit on connections.
  std::uint64_t dropped_datagram_count = 0;    // To clients whose connection had a backlog.
};

// Has a thread of its own.
class WebSocketGateway {
 public:
  // `worker_addresses` are the local addresses of the workers' UDP sockets. With `tls`, the
  // same ports also accept wss.
  static Result<std::unique_ptr<WebSocketGateway>> start(std::span<const Address> worker_addresses,
                                                         const WebSocketLimits& limits = {},
                                                         const TlsIdentity& tls = {});
  static Status validate_tls_identity(const TlsIdentity& tls);
  virtual ~WebSocketGateway() = default;

  // Both are thread-safe. The first affects only later connections, and none after an error.
  virtual Status set_tls_identity(const TlsIdentity& tls) = 0;
  [[nodiscard]] virtual WebSocketStats get_stats() const = 0;
};

}  // namespace tickwire
