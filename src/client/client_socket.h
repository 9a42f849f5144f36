// A portable, non-blocking UDP socket pair for UdpClient.
#pragma once

#include <memory>
#include <optional>

#include "tickwire/address.h"
#include "tickwire/types.h"

namespace tickwire {

// One socket per address family, each opened by the first datagram that is sent with it.
class ClientSocket {
 public:
  struct Datagram {
    Address source;
    ByteSpan payload;  // Valid until the next `receive`.
  };

  ClientSocket();
  ~ClientSocket();

  // Opens the socket of the family of `destination`, unless it is open.
  Status open(const Address& destination);
  // A datagram that cannot be sent counts as lost.
  void send(const Address& destination, ByteSpan payload);
  [[nodiscard]] std::optional<Datagram> receive();
  // Returns when a datagram can be received, or at `deadline`.
  void wait_until(TimePoint deadline);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tickwire
