#include "runtime/network/xdp/route_table.h"

#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>
#include <net/if_arp.h>

#include <cstring>

namespace tickwire {
namespace {

constexpr std::size_t kBufferBytes = 32768;
// Not NUD_STALE: the kernel verifies such an entry only when it sends through it.
constexpr unsigned kUsableStates = NUD_REACHABLE | NUD_DELAY | NUD_PROBE | NUD_PERMANENT;

template <class Value>
ByteSpan get_bytes(const Value& value) {
  return std::as_bytes(std::span(&value, 1));
}

}  // namespace

// Refers to `buffer_`, so it is valid until the next request.
struct RouteTable::Reply {
  const nlmsghdr* message;
  std::size_t header_bytes;

  template <class Header>
  [[nodiscard]] const Header& get_header() const {
    return *static_cast<const Header*>(mnl_nlmsg_get_payload(message));
  }

  // Copies the attribute to the end of `value`, where an IpAddress holds an IPv4 address. Returns
  // false if it is missing or too large.
  template <class Value>
  bool read_attribute(int type, Value& value) const {
    const auto* const end = static_cast<const char*>(mnl_nlmsg_get_payload_tail(message));
    for (const auto* attribute =
             static_cast<const nlattr*>(mnl_nlmsg_get_payload_offset(message, header_bytes));
         mnl_attr_ok(attribute, static_cast<int>(end - reinterpret_cast<const char*>(attribute)));
         attribute = mnl_attr_next(attribute)) {
      const std::size_t size = mnl_attr_get_payload_len(attribute);
      if (mnl_attr_get_type(attribute) == type && size <= sizeof value) {
        std::memcpy(std::as_writable_bytes(std::span(&value, 1)).last(size).data(),
                    mnl_attr_get_payload(attribute), size);
        return true;
      }
    }
    return false;
  }
};

RouteTable::RouteTable()
    : socket_(mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC | SOCK_NONBLOCK), mnl_socket_close),
      buffer_(kBufferBytes) {}

Result<RouteTable> RouteTable::open(int device_index) {
  RouteTable table;
  if (!table.socket_) {
    return make_system_error("cannot open a netlink socket");
  }
  table.device_index_ = device_index;
  table.read_device();
  if (table.device_mtu_ == 0) {
    return Status(StatusCode::kInvalidArgument, "client.xdp_device must be an Ethernet device");
  }
  return table;
}

// The kernel queues its one reply before the send returns.
template <class Header>
std::optional<RouteTable::Reply> RouteTable::send_request(
    std::uint16_t type, const Header& header,
    std::initializer_list<std::pair<int, ByteSpan>> attributes) {
  nlmsghdr* const message = mnl_nlmsg_put_header(buffer_.data());
  message->nlmsg_type = type;
  message->nlmsg_flags = NLM_F_REQUEST;
  std::memcpy(mnl_nlmsg_put_extra_header(message, sizeof header), &header, sizeof header);
  for (const auto& [attribute_type, bytes] : attributes) {
    mnl_attr_put(message, attribute_type, bytes.size(), bytes.data());
  }
  if (mnl_socket_sendto(socket_.get(), message, message->nlmsg_len) < 0 ||
      mnl_socket_recvfrom(socket_.get(), buffer_.data(), buffer_.size()) < 0 ||
      message->nlmsg_type == NLMSG_ERROR) {
    return std::nullopt;
  }
  return Reply{message, sizeof header};
}

void RouteTable::read_device() {
  const auto link = send_request(RTM_GETLINK, ifinfomsg{.ifi_index = device_index_}, {});
  std::uint32_t mtu = 0;
  if (link && link->get_header<ifinfomsg>().ifi_type == ARPHRD_ETHER &&
      link->read_attribute(IFLA_ADDRESS, device_mac_)) {
    link->read_attribute(IFLA_MTU, mtu);
  }
  device_mtu_ = mtu;
}

std::optional<FrameRoute> RouteTable::look_up_route(const IpAddress& local_ip,
                                                    const IpAddress& destination_ip) {
  const bool is_ipv4 = Address{destination_ip}.is_ipv4();
  const std::uint8_t family = is_ipv4 ? AF_INET : AF_INET6;
  const std::uint8_t ip_bytes = is_ipv4 ? 4 : 16;
  const auto bit_count = static_cast<std::uint8_t>(8 * ip_bytes);
  const bool has_source = local_ip != IpAddress();
  if (has_source && Address{local_ip}.is_ipv4() != is_ipv4) {
    return std::nullopt;
  }
  const auto reply = send_request(
      RTM_GETROUTE, rtmsg{.rtm_family = family, .rtm_dst_len = bit_count, .rtm_src_len = bit_count},
      {{RTA_DST, get_bytes(destination_ip).last(ip_bytes)},
       {RTA_SRC, get_bytes(local_ip).last(ip_bytes)}});
  FrameRoute route{.source_mac = device_mac_,
                   .source_ip = has_source ? local_ip : destination_ip,
                   .mtu = device_mtu_};
  int device_index = 0;
  // RTA_VIA is a gateway of the other IP family, and RTA_ENCAP_TYPE a tunnel.
  std::array<std::byte, 32> unused{};
  if (!reply || reply->get_header<rtmsg>().rtm_type != RTN_UNICAST ||
      !reply->read_attribute(RTA_OIF, device_index) || device_index != device_index_ ||
      reply->read_attribute(RTA_VIA, unused) || reply->read_attribute(RTA_ENCAP_TYPE, unused) ||
      (!has_source && !reply->read_attribute(RTA_PREFSRC, route.source_ip))) {
    return std::nullopt;
  }
  IpAddress next_hop = destination_ip;
  reply->read_attribute(RTA_GATEWAY, next_hop);

  const auto neighbour =
      send_request(RTM_GETNEIGH, ndmsg{.ndm_family = family, .ndm_ifindex = device_index_},
                   {{NDA_DST, get_bytes(next_hop).last(ip_bytes)}});
  if (!neighbour || (neighbour->get_header<ndmsg>().ndm_state & kUsableStates) == 0 ||
      !neighbour->read_attribute(NDA_LLADDR, route.destination_mac)) {
    return std::nullopt;
  }
  return route;
}

}  // namespace tickwire
