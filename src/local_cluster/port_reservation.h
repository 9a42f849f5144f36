#pragma once

#include <vector>

#include "runtime/system/system.h"

namespace tickwire {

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
