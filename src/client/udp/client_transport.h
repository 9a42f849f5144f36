// Carries a client's datagrams over UDP, or over WebSocket while UDP gets no answer.
// docs/websocket.md has the rules.
#pragma once

#include <list>

#include "client/udp/client_socket.h"
#include "client/udp/websocket_stream.h"

namespace tickwire {

// The functions without a comment are those of ClientSocket.
class ClientTransport {
 public:
  using Datagram = ClientSocket::Datagram;

  Status open(const Address& destination) { return udp_.open(destination); }
  void send(const Address& destination, ByteSpan payload, TimePoint now);
  // `is_stalled` tells that the session lacks snapshots or acknowledgements.
  [[nodiscard]] std::optional<Datagram> receive(TimePoint now, bool is_stalled);
  // Returns when `receive` has work, and at the latest after `timeout`.
  void wait_for_input(Duration timeout);
  // True if the last datagram has arrived over a WebSocket, and UDP is still silent.
  [[nodiscard]] bool is_using_websocket() const { return is_using_websocket_; }

 private:
  struct Route {
    Route(const Address& address, TimePoint now)
        : destination(address), stream(address), open_time(now), send_time(now) {}

    Address destination;
    WebSocketStream stream;
    TimePoint open_time;
    TimePoint send_time;
  };

  [[nodiscard]] bool is_udp_silent(TimePoint now) const;
  // Returns true if the route's stream is open.
  bool send_over_stream(const Address& destination, ByteSpan payload, TimePoint now);
  std::optional<Datagram> receive_from_streams(TimePoint now);

  ClientSocket udp_;
  std::list<Route> routes_;
  // Both are the time of the first send after the last arrival.
  TimePoint udp_unanswered_time_ = kNever;
  TimePoint stream_unanswered_time_ = kNever;
  bool is_using_websocket_ = false;
  bool is_stalled_ = false;
  Bytes hello_;  // A worker answers it at any time, and changes no state.
  TimePoint probe_time_;
  Duration probe_interval_ = 500ms;
  std::vector<SocketWait> waits_;
};

}  // namespace tickwire
