#pragma once

#include <vector>

#include "runtime/system/system.h"
#include "tickwire/address.h"

namespace tickwire {

inline Address make_loopback_address(std::uint16_t port) {
  return Address::from_ipv4(0x7f000001, port);
}

// Loopback ports that stay free for a child process, also while it restarts: they lie below the
// kernel's ephemeral range, and no other PortReservation on this machine returns them.
class PortReservation {
 public:
  // Returns the first of `count` consecutive ports that are free for TCP and UDP.
  Result<std::uint16_t> reserve_ports(std::size_t count);

 private:
  std::vector<FileDescriptor> locks_;
};

}  // namespace tickwire
