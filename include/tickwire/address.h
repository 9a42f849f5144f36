// UDP endpoints, independent of any socket API.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "tickwire/status.h"

namespace tickwire {

// An IPv6 address and a port. An IPv4 address is held in its mapped form, ::ffff:a.b.c.d.
struct Address {
  std::array<std::uint8_t, 16> ip{};
  std::uint16_t port = 0;

  // `ipv4` is in host byte order: 0x7f000001 is 127.0.0.1.
  [[nodiscard]] static Address from_ipv4(std::uint32_t ipv4, std::uint16_t port);

  [[nodiscard]] bool is_ipv4() const;
  [[nodiscard]] bool is_loopback() const;
  auto operator<=>(const Address&) const = default;
};

// Parses "192.0.2.1:7000" or "[2001:db8::1]:7000". Does not resolve host names.
Result<Address> parse_address(std::string_view text);

// Returns the form that parse_address reads.
[[nodiscard]] std::string to_string(const Address& address);

}  // namespace tickwire
