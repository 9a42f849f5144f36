// The IPv6 addresses under which a NAT64 gateway makes IPv4 hosts reachable (RFC 6052).
#pragma once

#include <optional>

#include "tickwire/address.h"

namespace tickwire {

// A resolver with DNS64 answers for this name with addresses under its prefix (RFC 7050).
inline constexpr const char* kNat64DiscoveryName = "ipv4only.arpa";

// The default value is the well-known prefix, 64:ff9b::/96.
class Nat64Prefix {
 public:
  // Returns the prefix of `answer`, an IPv6 address of kNat64DiscoveryName, if it has one.
  [[nodiscard]] static std::optional<Nat64Prefix> from_discovery(const Address& answer);

  [[nodiscard]] Address embed_ipv4(const Address& ipv4) const;
  // Returns nullopt unless `ipv6` is a result of `embed_ipv4`.
  [[nodiscard]] std::optional<Address> extract_ipv4(const Address& ipv6) const;

 private:
  // Returns the index in an IPv6 address of byte `index` of the IPv4 address.
  [[nodiscard]] std::size_t get_byte_index(std::size_t index) const;

  Address prefix_{{0x00, 0x64, 0xff, 0x9b}};  // Zero after `byte_count_` bytes.
  std::size_t byte_count_ = 12;
};

}  // namespace tickwire
