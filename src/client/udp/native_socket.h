// The system calls of the client's UDP driver, for POSIX and Windows.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tickwire/address.h"
#include "tickwire/types.h"

namespace tickwire {

struct SocketWait {
  std::uintptr_t handle = 0;
  bool has_output = false;
};

// Returns when a socket can receive or can send its output, after `timeout`, or at a signal.
void wait_for_sockets(std::span<const SocketWait> waits, Duration timeout);

// A non-blocking UDP socket of one IP family. It raises no signal, and no child process inherits
// it. It closes itself when the system has invalidated it.
class NativeSocket {
 public:
  struct Datagram {
    Address source;
    ByteSpan payload;
    std::uintptr_t handle = 0;  // Of the socket that has received it.
  };
  enum class SendOutcome : std::uint8_t {
    kDone,  // Sent, or dropped because of a transient error.
    kUnreachable,
    kInvalidated,
  };

  // With an empty `interface_name`, the routing table chooses the interface.
  NativeSocket(bool is_ipv4, std::string interface_name)
      : is_ipv4_(is_ipv4), interface_name_(std::move(interface_name)) {}
  NativeSocket(const NativeSocket&) = delete;
  NativeSocket& operator=(const NativeSocket&) = delete;
  ~NativeSocket() { close(); }

  // Does nothing if the socket is open.
  Status open();
  void close();
  // Requires an open socket.
  SendOutcome send(const Address& destination, ByteSpan payload);
  // The payload points into `buffer`, and is truncated to its size.
  std::optional<Datagram> receive(std::span<std::byte> buffer);

  void list_waits(std::vector<SocketWait>& waits) const;

 private:
  // Closes the socket and returns true if `error` means that the socket is unusable.
  bool handle_invalidation(int error);

  bool is_ipv4_;
  std::string interface_name_;
  std::optional<std::uintptr_t> handle_;
};

// Blocks until the resolver answers. Returns nothing if it fails. The ports are 0.
std::vector<Address> resolve_ipv6_addresses(const char* host_name);

}  // namespace tickwire
