#pragma once

#include "tickwire/address.h"
#include "tickwire/types.h"

namespace tickwire {

// Collects outgoing datagrams. The owner of the socket sends them after the current call returns.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;

  // Returns `size` bytes, at most kMaxDatagramBytes, to fill before the next call. Consecutive
  // datagrams to one destination leave in one system call if all but the last have equal sizes.
  virtual std::span<std::byte> add_datagram(const Address& destination, std::size_t size) = 0;
};

}  // namespace tickwire
