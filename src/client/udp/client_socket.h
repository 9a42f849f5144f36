// The sockets of a UdpClient, which follow the changes of the device's network.
#pragma once

#include <array>
#include <future>

#include "client/udp/nat64_prefix.h"
#include "client/udp/native_socket.h"
#include "common/time.h"

namespace tickwire {

// Has one socket per IP family, and reopens a closed one for the next datagram. Without a route for
// IPv4, it transparently reaches IPv4 addresses through NAT64.
class ClientSocket {
 public:
  using Datagram = NativeSocket::Datagram;

  // See NativeSocket for `interface_name`.
  explicit ClientSocket(const std::string& interface_name = {})
      : sockets_{NativeSocket(/*is_ipv4=*/true, interface_name),
                 NativeSocket(/*is_ipv4=*/false, interface_name)} {}

  // Opens the socket of the family of `destination`, or else the other one.
  Status open(const Address& destination);
  // The next datagram then leaves from a new port.
  void close();
  // A datagram that cannot be sent counts as lost.
  void send(const Address& destination, ByteSpan payload, TimePoint now);
  // The payload is valid until the next call.
  [[nodiscard]] std::optional<Datagram> receive(TimePoint now);
  void list_waits(std::vector<SocketWait>& waits) const {
    for (const NativeSocket& socket : sockets_) {
      socket.list_waits(waits);
    }
  }

 private:
  // Returns false if the device has no route to `destination`.
  bool send_directly(const Address& destination, ByteSpan payload);
  void update_nat64_prefix(TimePoint now);

  std::array<NativeSocket, 2> sockets_;
  TimePoint unanswered_time_ = kNever;       // Of the first send after the last datagram arrived.
  std::optional<Nat64Prefix> nat64_prefix_;  // Set once IPv4 has been unreachable.
  std::future<std::vector<Address>> prefix_lookup_;
  std::optional<TimePoint> lookup_time_;
  // The extra byte keeps an oversized datagram from being truncated to a valid size.
  std::array<std::byte, kMaxDatagramBytes + 1> buffer_{};
};

}  // namespace tickwire
