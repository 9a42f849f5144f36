// The source addresses from which the WebSocket gateway relays to a worker: 127.128.0.0/9.
#pragma once

#include "tickwire/address.h"

namespace tickwire {

// Returns an IPv4 address in host byte order.
[[nodiscard]] inline std::uint32_t make_relay_ip(std::uint64_t number) {
  return 0x7f80'0000 + static_cast<std::uint32_t>(number % 0x7f'ffff);
}

[[nodiscard]] inline bool is_relay_address(const Address& address) {
  return address.is_ipv4() && address.is_loopback() && address.ip[13] >= 0x80;
}

}  // namespace tickwire
