#include "client/udp/nat64_prefix.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr std::size_t kIpv4Bytes = 4;
constexpr std::size_t kMappedIpv4Offset = 12;
// Always zero, so an embedded address skips it.
constexpr std::size_t kReservedByteIndex = 8;
// 192.0.0.170 and 192.0.0.171, the IPv4 addresses of kNat64DiscoveryName.
constexpr std::array<std::uint32_t, 2> kDiscoveryAddresses{0xc00000aa, 0xc00000ab};

}  // namespace

std::optional<Nat64Prefix> Nat64Prefix::from_discovery(const Address& answer) {
  if (answer.is_ipv4()) {
    return std::nullopt;
  }
  for (const std::size_t byte_count : {12, 8, 7, 6, 5, 4}) {
    Nat64Prefix prefix;
    prefix.prefix_ = {};
    prefix.byte_count_ = byte_count;
    std::copy_n(answer.ip.begin(), byte_count, prefix.prefix_.ip.begin());
    for (const std::uint32_t ipv4 : kDiscoveryAddresses) {
      if (prefix.embed_ipv4(Address::from_ipv4(ipv4, answer.port)) == answer) {
        return prefix;
      }
    }
  }
  return std::nullopt;
}

std::size_t Nat64Prefix::get_byte_index(std::size_t index) const {
  index += byte_count_;
  return byte_count_ <= kReservedByteIndex && index >= kReservedByteIndex ? index + 1 : index;
}

Address Nat64Prefix::embed_ipv4(const Address& ipv4) const {
  Address ipv6{prefix_.ip, ipv4.port};
  for (std::size_t index = 0; index < kIpv4Bytes; ++index) {
    ipv6.ip.at(get_byte_index(index)) = ipv4.ip[kMappedIpv4Offset + index];
  }
  return ipv6;
}

std::optional<Address> Nat64Prefix::extract_ipv4(const Address& ipv6) const {
  Address ipv4 = Address::from_ipv4(0, ipv6.port);
  for (std::size_t index = 0; index < kIpv4Bytes; ++index) {
    ipv4.ip[kMappedIpv4Offset + index] = ipv6.ip.at(get_byte_index(index));
  }
  return embed_ipv4(ipv4) == ipv6 ? std::optional(ipv4) : std::nullopt;
}

}  // namespace tickwire
