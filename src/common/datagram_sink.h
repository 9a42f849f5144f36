#pragma once

#include "tickwire/address.h"
#include "tickwire/types.h"

namespace tickwire {

// The same format as Address::ip. As a local address, all zeros lets the routing table choose.
using IpAddress = decltype(Address::ip);

// Collects outgoing datagrams. The owner of the socket sends them after the current call returns.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;

  // Returns `size` bytes, at most kMaxDatagramBytes, to fill before the next call. Consecutive
  // datagrams to one destination leave in one system call if all but the last have equal sizes.
  virtual std::span<std::byte> add_datagram(const Address& destination, std::size_t size) = 0;

  // Makes the following datagrams leave from `local_ip`, if the socket has several addresses. A
  // client accepts a reply only from the address to which it has sent. Returns this sink.
  virtual DatagramSink& select_source(const IpAddress& /*local_ip*/) { return *this; }
};

}  // namespace tickwire
