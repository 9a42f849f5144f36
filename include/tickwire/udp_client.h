// The default driver of a Client: a UDP socket and the monotonic clock.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "tickwire/client.h"
#include "tickwire/link_model.h"

namespace tickwire {

// Reaches servers over IPv4, IPv6 and NAT64, and replaces a socket that stops working. Falls back
// to WebSocket while UDP gets no answer. It starts a thread only for a DNS lookup on a NAT64
// network, and for the closing messages when it is destroyed. Not thread-safe. In each frame:
//
//   const TimePoint now = udp_client.receive();
//   ... submit inputs to `udp_client.get_client()` ...
//   udp_client.send();
//   ... poll events and draw ...
class UdpClient {
 public:
  // Starts connecting. `added_link` adds delay and loss to the real path, for testing a game. Fails
  // as Client::connect does, or with kInternal if no socket can be opened.
  static Result<UdpClient> connect(ClientOptions options, std::string_view token,
                                   const std::optional<LinkOptions>& added_link = std::nullopt);

  // Disconnects, so that the seat is free at once. A thread repeats the closing message for 160 ms,
  // and the process's exit waits for it. Blocks only for a running DNS lookup of an ended session.
  ~UdpClient();
  UdpClient(UdpClient&&) noexcept;
  UdpClient& operator=(UdpClient&&) noexcept;

  [[nodiscard]] Client& get_client();
  [[nodiscard]] const Client& get_client() const;

  // Also plays through the network interface `name`, such as "wwan0", or on Windows its index as a
  // decimal number. The first path follows the routing table. An empty `name` returns to one path.
  // Fails with kInternal, and changes nothing, if no socket can be bound to that interface. See
  // Client::set_second_path_enabled.
  Status set_second_interface(std::string_view name);

  // True while UDP gets no answer and a WebSocket does. Loss then costs more lag.
  [[nodiscard]] bool is_using_websocket() const;

  // Hands the datagrams that have arrived to the client. Returns the time to
  // pass to the client until the next call of `receive` or `send`. Does not block.
  TimePoint receive();
  // Runs the timers of the client and sends its pending datagrams. Does not block.
  void send();
  // Blocks until a datagram arrives, an input or a timer is due, `timeout` has passed, or a signal
  // is handled. For programs without a frame loop.
  void wait(Duration timeout);

 private:
  class Implementation;
  explicit UdpClient(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickwire
