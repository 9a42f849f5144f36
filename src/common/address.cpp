#include "tickwire/address.h"

#ifdef _WIN32
#include <ws2tcpip.h>
#else
#include <arpa/inet.h>
#endif

#include <algorithm>
#include <charconv>
#include <memory>

#include "common/error.h"

namespace tickwire {
namespace {

constexpr std::array<std::uint8_t, 12> kIpv4Prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
constexpr std::array<std::uint8_t, 16> kIpv6Loopback{0, 0, 0, 0, 0, 0, 0, 0,
                                                     0, 0, 0, 0, 0, 0, 0, 1};

bool parse_host(std::string_view host, Address& address) {
  if (host.starts_with('[') && host.ends_with(']')) {
    const std::string ipv6(host.substr(1, host.size() - 2));
    return inet_pton(AF_INET6, ipv6.c_str(), address.ip.data()) == 1;
  }
  std::ranges::copy(kIpv4Prefix, address.ip.begin());
  return inet_pton(AF_INET, std::string(host).c_str(), &address.ip[kIpv4Prefix.size()]) == 1;
}

bool parse_port(std::string_view text, Address& address) {
  const char* const end = std::to_address(text.end());
  const auto [parsed_end, error] =
      std::from_chars(std::to_address(text.begin()), end, address.port);
  return error == std::errc() && parsed_end == end;
}

}  // namespace

Address Address::from_ipv4(std::uint32_t ipv4, std::uint16_t port) {
  Address address{.port = port};
  std::ranges::copy(kIpv4Prefix, address.ip.begin());
  for (std::size_t index = 0; index < 4; ++index) {
    address.ip[kIpv4Prefix.size() + index] = static_cast<std::uint8_t>(ipv4 >> (24 - 8 * index));
  }
  return address;
}

bool Address::is_ipv4() const {
  return std::equal(kIpv4Prefix.begin(), kIpv4Prefix.end(), ip.begin());
}

bool Address::is_loopback() const {
  return is_ipv4() ? ip[kIpv4Prefix.size()] == 127 : ip == kIpv6Loopback;
}

Result<Address> parse_address(std::string_view text) {
  Address address;
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos || !parse_host(text.substr(0, colon), address) ||
      !parse_port(text.substr(colon + 1), address)) {
    return make_error(StatusCode::kInvalidArgument,
                      "address \"{}\" must be IPV4:PORT or [IPV6]:PORT, with a port up to 65535",
                      text);
  }
  return address;
}

std::string to_string(const Address& address) {
  std::array<char, INET6_ADDRSTRLEN> host{};
  if (address.is_ipv4()) {
    inet_ntop(AF_INET, &address.ip[kIpv4Prefix.size()], host.data(), host.size());
    return fmt::format("{}:{}", host.data(), address.port);
  }
  inet_ntop(AF_INET6, address.ip.data(), host.data(), host.size());
  return fmt::format("[{}]:{}", host.data(), address.port);
}

}  // namespace tickwire
