// Ethernet frames that hold one UDP datagram over IPv4 or IPv6.
#pragma once

#include <optional>

#include "common/received_datagram.h"

namespace tickwire {

using MacAddress = std::array<std::uint8_t, 6>;

inline constexpr std::size_t kEthernetHeaderBytes = 14;

struct FrameRoute {
  MacAddress destination_mac{};
  MacAddress source_mac{};
  IpAddress source_ip{};
  std::size_t mtu = 0;
};

inline std::size_t get_frame_header_bytes(const Address& destination) {
  return kEthernetHeaderBytes + (destination.is_ipv4() ? 20 : 40) + 8;
}

// Writes all headers but the UDP checksum, for a datagram that fills `frame`. Sets DF for IPv4.
void write_frame_headers(std::span<std::byte> frame, const FrameRoute& route,
                         std::uint16_t source_port, const Address& destination);
// Call it after the headers and the payload are written.
void write_udp_checksum(std::span<std::byte> frame);

// Reads a frame from the XDP program. Returns nullopt if a length or a checksum is wrong.
std::optional<ReceivedDatagram> parse_frame(std::span<std::byte> frame);

}  // namespace tickwire
