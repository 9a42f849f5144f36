// Carries a client's datagrams over UDP, or over WebSocket while UDP gets no answer. A second path
// has only UDP.
#pragma once

#include <memory>

#include "client/udp/client_socket.h"
#include "client/udp/stream_fallback.h"
#include "client/udp/websocket_stream.h"
#include "tickwire/client.h"

namespace tickwire {

// The functions without a comment are those of ClientSocket.
class ClientTransport {
 public:
  struct Datagram {
    Address source;
    ByteSpan payload;
    std::size_t path_index = 0;
    std::optional<std::uintptr_t> udp_handle{};  // Nullopt if it has arrived over a WebSocket.
  };

  Status open(const Address& destination) { return udp_.open(destination); }
  // The next datagram of the first path then leaves from a new port.
  void close_udp_sockets() { udp_.close(); }
  // Replaces the socket of the second path, or closes it if `interface_name` is empty. Changes
  // nothing if it fails.
  Status set_second_interface(const std::string& interface_name, const Address& destination);
  // Drops a datagram of the second path while that has no interface.
  void send(const OutgoingDatagram& datagram, TimePoint now);
  // `is_stalled` tells that the session lacks snapshots or acknowledgements.
  [[nodiscard]] std::optional<Datagram> receive(TimePoint now, bool is_stalled);
  // Returns when `receive` has work, and at the latest after `timeout`.
  void wait_for_input(Duration timeout);
  // True if the last datagram has arrived over a WebSocket, and UDP is still silent.
  [[nodiscard]] bool is_using_websocket() const { return fallback_.is_using_stream(); }

 private:
  ClientSocket udp_;
  std::unique_ptr<ClientSocket> second_udp_;
  StreamFallback fallback_{
      [](const Address& destination) { return std::make_unique<WebSocketStream>(destination); }};
  std::vector<SocketWait> waits_;
};

}  // namespace tickwire
