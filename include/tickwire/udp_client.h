// The default driver of a Client: a UDP socket and the monotonic clock.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "tickwire/client.h"
#include "tickwire/link_model.h"

namespace tickwire {

// Reaches servers over IPv4, IPv6 and NAT64, and replaces a socket that stops working. Falls back
// to WebSocket while UDP gets no answer. Only for NAT64 does it start a thread, for a DNS lookup.
// Not thread-safe. In each frame:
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

  // Disconnects, so that the seat is free at once. Waits for a DNS lookup that is running.
  ~UdpClient();
  UdpClient(UdpClient&&) noexcept;
  UdpClient& operator=(UdpClient&&) noexcept;

  [[nodiscard]] Client& get_client();
  [[nodiscard]] const Client& get_client() const;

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
