#include "runtime/network/xdp/udp_frame.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include <cstring>

#include "runtime/network/xdp/internet_checksum.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kHopLimit = 64;
constexpr std::size_t kIpv4Offset = 12;  // In an IpAddress.
constexpr std::uint16_t kValidSum = 0xffff;

template <class Value>
Value load_value(ByteSpan bytes, std::size_t offset) {
  Value value;
  std::memcpy(&value, bytes.data() + offset, sizeof value);
  return value;
}

template <class Value>
void store_value(std::span<std::byte> bytes, std::size_t offset, const Value& value) {
  std::memcpy(bytes.data() + offset, &value, sizeof value);
}

bool is_ipv4_frame(ByteSpan frame) {
  return load_value<ether_header>(frame, 0).ether_type == htons(ETHERTYPE_IP);
}

std::size_t get_udp_offset(ByteSpan frame) {
  return kEthernetHeaderBytes + (is_ipv4_frame(frame) ? sizeof(iphdr) : sizeof(ip6_hdr));
}

// Both IP headers end with the source and the destination.
ByteSpan get_ip_pair(ByteSpan frame) {
  return frame.first(get_udp_offset(frame)).last(is_ipv4_frame(frame) ? 8 : 32);
}

std::uint16_t sum_pseudo_header(ByteSpan frame, std::size_t udp_bytes) {
  return fold_sum(sum_header(get_ip_pair(frame)) + htons(IPPROTO_UDP) + htons(udp_bytes));
}

IpAddress load_ip(ByteSpan bytes) {
  return bytes.size() == 4 ? Address::from_ipv4(ntohl(load_value<std::uint32_t>(bytes, 0)), 0).ip
                           : load_value<IpAddress>(bytes, 0);
}

}  // namespace

void write_frame_headers(std::span<std::byte> frame, const FrameRoute& route,
                         std::uint16_t source_port, const Address& destination) {
  const bool is_ipv4 = destination.is_ipv4();
  store_value(frame, offsetof(ether_header, ether_dhost), route.destination_mac);
  store_value(frame, offsetof(ether_header, ether_shost), route.source_mac);
  store_value(frame, offsetof(ether_header, ether_type),
              htons(is_ipv4 ? ETHERTYPE_IP : ETHERTYPE_IPV6));
  const std::size_t udp_offset = get_udp_offset(frame);
  const std::uint16_t udp_length = htons(frame.size() - udp_offset);
  if (is_ipv4) {
    iphdr header{};
    header.version = 4;
    header.ihl = sizeof header / 4;
    header.tot_len = htons(frame.size() - kEthernetHeaderBytes);
    header.frag_off = htons(IP_DF);
    header.ttl = kHopLimit;
    header.protocol = IPPROTO_UDP;
    std::memcpy(&header.saddr, &route.source_ip[kIpv4Offset], sizeof header.saddr);
    std::memcpy(&header.daddr, &destination.ip[kIpv4Offset], sizeof header.daddr);
    header.check = ~fold_sum(sum_header(std::as_bytes(std::span(&header, 1))));
    store_value(frame, kEthernetHeaderBytes, header);
  } else {
    ip6_hdr header{};
    header.ip6_vfc = 6 << 4;
    header.ip6_plen = udp_length;
    header.ip6_nxt = IPPROTO_UDP;
    header.ip6_hlim = kHopLimit;
    std::memcpy(&header.ip6_src, route.source_ip.data(), sizeof header.ip6_src);
    std::memcpy(&header.ip6_dst, destination.ip.data(), sizeof header.ip6_dst);
    store_value(frame, kEthernetHeaderBytes, header);
  }
  udphdr udp{};
  udp.source = htons(source_port);
  udp.dest = htons(destination.port);
  udp.len = udp_length;
  store_value(frame, udp_offset, udp);
}

void write_udp_checksum(std::span<std::byte> frame) {
  const std::span<std::byte> udp = frame.subspan(get_udp_offset(frame));
  const std::uint16_t checksum = ~fold_sum(sum_bytes(udp) + sum_pseudo_header(frame, udp.size()));
  // 0 would mean that there is no checksum.
  store_value<std::uint16_t>(udp, offsetof(udphdr, check), checksum == 0 ? 0xffff : checksum);
}

// The XDP program has checked the protocols, and that the frame holds all headers.
std::optional<ReceivedDatagram> parse_frame(std::span<std::byte> frame) {
  const bool is_ipv4 = is_ipv4_frame(frame);
  const std::size_t udp_offset = get_udp_offset(frame);
  const auto header = load_value<udphdr>(frame, udp_offset);
  const std::size_t udp_bytes = ntohs(header.len);
  if (udp_bytes < sizeof header || udp_bytes > frame.size() - udp_offset ||
      (is_ipv4 &&
       fold_sum(sum_header(frame.subspan(kEthernetHeaderBytes, sizeof(iphdr)))) != kValidSum)) {
    return std::nullopt;
  }
  const std::span<std::byte> udp = frame.subspan(udp_offset, udp_bytes);
  // A virtual device passes on what the sender left for checksum offload: the pseudo-header's sum.
  const std::uint16_t pseudo_sum = sum_pseudo_header(frame, udp_bytes);
  if (!(is_ipv4 && header.check == 0) && header.check != pseudo_sum &&
      fold_sum(sum_bytes(udp) + pseudo_sum) != kValidSum) {
    return std::nullopt;
  }
  const ByteSpan ips = get_ip_pair(frame);
  return ReceivedDatagram{.source = {load_ip(ips.first(ips.size() / 2)), ntohs(header.source)},
                          .bytes = udp.subspan(sizeof header),
                          .receive_time = TimePoint(Duration(load_value<std::int64_t>(frame, 0))),
                          .local_ip = load_ip(ips.last(ips.size() / 2))};
}

}  // namespace tickwire
