#include "runtime/network/udp_socket.h"

#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/prefetch.h"

namespace tickwire {
namespace {

// A GSO message holds at most 64 segments and 65,507 bytes.
constexpr std::size_t kMaxSegmentCount = 65507 / kMaxDatagramBytes;
constexpr std::size_t kPrefetchDistanceBytes = 2 * kMaxDatagramBytes;

void set_socket_option(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

// The control messages of one received message.
struct ControlValues {
  timespec timestamp{};
  int segment_bytes = 0;  // 0 without GRO.
  IpAddress local_ip{};
};

template <class Value>
Value read_control_value(const cmsghdr& control) {
  Value value{};
  std::memcpy(&value, CMSG_DATA(&control), sizeof value);
  return value;
}

ControlValues read_control_values(msghdr& header) {
  ControlValues values;
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    const std::pair kind(control->cmsg_level, control->cmsg_type);
    if (kind == std::pair<int, int>(SOL_SOCKET, SCM_TIMESTAMPNS)) {
      values.timestamp = read_control_value<timespec>(*control);
    } else if (kind == std::pair<int, int>(SOL_UDP, UDP_GRO)) {
      values.segment_bytes = read_control_value<int>(*control);
    } else if (kind == std::pair<int, int>(IPPROTO_IPV6, IPV6_PKTINFO)) {
      values.local_ip =
          std::bit_cast<IpAddress>(read_control_value<in6_pktinfo>(*control).ipi6_addr);
    } else if (kind == std::pair<int, int>(IPPROTO_IP, IP_PKTINFO)) {
      const in_addr address = read_control_value<in_pktinfo>(*control).ipi_spec_dst;
      values.local_ip = Address::from_ipv4(ntohl(address.s_addr), 0).ip;
    }
  }
  return values;
}

// Requires room after the `msg_controllen` bytes of `header.msg_control`.
template <class Value>
void append_control_value(msghdr& header, int level, int type, const Value& value) {
  std::byte* const end = static_cast<std::byte*>(header.msg_control) + header.msg_controllen;
  const cmsghdr control{.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(end, &control, sizeof control);
  std::memcpy(end + CMSG_LEN(0), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

// An IPv6 socket takes an IPv4 address in its mapped form.
void append_local_ip(msghdr& header, int family, const IpAddress& local_ip) {
  const SocketAddress address = SocketAddress::from_address({local_ip}, family);
  if (family == AF_INET) {
    append_control_value(header, IPPROTO_IP, IP_PKTINFO,
                         in_pktinfo{.ipi_spec_dst = address.ipv4.sin_addr});
  } else {
    append_control_value(header, IPPROTO_IPV6, IPV6_PKTINFO,
                         in6_pktinfo{.ipi6_addr = address.ipv6.sin6_addr});
  }
}

}  // namespace

SocketAddress SocketAddress::from_address(const Address& address, int family) {
  SocketAddress result;
  if (family == AF_INET && address.is_ipv4()) {
    result.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&result.ipv4.sin_addr, &address.ip[12], sizeof result.ipv4.sin_addr);
  } else {
    result.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&result.ipv6.sin6_addr, address.ip.data(), address.ip.size());
  }
  return result;
}

Address SocketAddress::to_address() const {
  if (generic.sa_family == AF_INET) {
    return Address::from_ipv4(ntohl(ipv4.sin_addr.s_addr), ntohs(ipv4.sin_port));
  }
  Address address{.port = ntohs(ipv6.sin6_port)};
  std::memcpy(address.ip.data(), &ipv6.sin6_addr, address.ip.size());
  return address;
}

socklen_t SocketAddress::get_size() const {
  return generic.sa_family == AF_INET ? sizeof ipv4 : sizeof ipv6;
}

Result<UdpSocket> UdpSocket::open(const Address& bind_address, int buffer_bytes) {
  const int family = get_address_family(bind_address);
  UdpSocket result;
  result.descriptor_ = FileDescriptor(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!result.descriptor_.is_open()) {
    return make_system_error("cannot open a UDP socket for " + to_string(bind_address));
  }
  if (family == AF_INET6) {
    set_socket_option(result.descriptor_, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  }
  set_socket_option(result.descriptor_, SOL_SOCKET, SO_RCVBUF, buffer_bytes);
  set_socket_option(result.descriptor_, SOL_SOCKET, SO_SNDBUF, buffer_bytes);
  set_socket_option(result.descriptor_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  // Path MTU discovery requires that nothing is fragmented, and that ICMP changes no limit. The
  // kernel also computes no IP id for such a datagram.
  set_socket_option(result.descriptor_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  if (family == AF_INET6) {
    set_socket_option(result.descriptor_, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE);
    set_socket_option(result.descriptor_, IPPROTO_IPV6, IPV6_DONTFRAG, 1);
  }
  if (bind_address.ip == IpAddress()) {
    set_socket_option(result.descriptor_, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  } else if (bind_address.ip == Address::from_ipv4(0, 0).ip) {
    set_socket_option(result.descriptor_, IPPROTO_IP, IP_PKTINFO, 1);
  }

  SocketAddress address = SocketAddress::from_address(bind_address, family);
  socklen_t size = address.get_size();
  if (bind(result.get_descriptor(), &address.generic, size) != 0 ||
      getsockname(result.get_descriptor(), &address.generic, &size) != 0) {
    return make_system_error("cannot bind the UDP address " + to_string(bind_address));
  }
  result.local_address_ = address.to_address();
  return result;
}

void UdpSocket::enable_gro() const { set_socket_option(descriptor_, SOL_UDP, UDP_GRO, 1); }

ReceiveBatch::ReceiveBatch(std::size_t capacity, std::size_t message_bytes)
    : payload_(std::make_unique_for_overwrite<std::byte[]>(capacity * message_bytes)),
      slots_(capacity),
      headers_(capacity) {
  datagrams_.reserve(capacity);
  for (std::size_t index = 0; index < capacity; ++index) {
    slots_[index].vector = {&payload_[index * message_bytes], message_bytes};
    reset_header(index);
  }
}

void ReceiveBatch::reset_header(std::size_t index) {
  Slot& slot = slots_[index];
  headers_[index].msg_hdr = {.msg_name = &slot.source,
                             .msg_namelen = sizeof slot.source,
                             .msg_iov = &slot.vector,
                             .msg_iovlen = 1,
                             .msg_control = slot.control.data(),
                             .msg_controllen = slot.control.size()};
}

std::span<const ReceivedDatagram> ReceiveBatch::receive(const UdpSocket& socket) {
  datagrams_.clear();
  message_count_ = std::max(
      recvmmsg(socket.get_descriptor(), headers_.data(), headers_.size(), MSG_DONTWAIT, nullptr),
      0);
  if (message_count_ == 0) {
    return {};
  }
  const TimePoint now = read_monotonic_clock();
  const WallTime wall_time = read_wall_clock();
  for (std::size_t index = 0; index < message_count_; ++index) {
    add_datagrams(index, now, wall_time);
    reset_header(index);
  }
  return datagrams_;
}

void ReceiveBatch::add_datagrams(std::size_t index, TimePoint now, WallTime wall_time) {
  msghdr& header = headers_[index].msg_hdr;
  std::span message(static_cast<std::byte*>(slots_[index].vector.iov_base),
                    headers_[index].msg_len);
  const ControlValues values = read_control_values(header);
  const std::size_t segment_bytes =
      values.segment_bytes != 0 ? values.segment_bytes : message.size();
  const Duration age = wall_time.time_since_epoch() - from_timespec(values.timestamp);
  do {
    ReceivedDatagram& datagram = datagrams_.emplace_back();
    datagram.source = slots_[index].source.to_address();
    datagram.bytes = message.first(std::min(segment_bytes, message.size()));
    datagram.receive_time = now - validate_datagram_age(age);
    datagram.local_ip = values.local_ip;
    message = message.subspan(datagram.bytes.size());
  } while (!message.empty());
}

bool SendBatch::can_extend_last_message(const Address& destination, std::size_t size) const {
  if (!is_gso_enabled_ || messages_.empty()) {
    return false;
  }
  const Message& last = messages_.back();
  return size > 0 && size <= last.segment_bytes && last.segment_count < kMaxSegmentCount &&
         last.size == last.segment_count * last.segment_bytes && last.destination == destination &&
         last.local_ip == local_ip_;
}

DatagramSink& SendBatch::select_source(const IpAddress& local_ip) {
  local_ip_ = local_ip;
  return *this;
}

std::span<std::byte> SendBatch::add_datagram(const Address& destination, std::size_t size) {
  check(size <= kMaxDatagramBytes, "a datagram exceeds kMaxDatagramBytes");
  if (!can_extend_last_message(destination, size)) {
    messages_.push_back({.destination = destination,
                         .local_ip = local_ip_,
                         .offset = payload_size_,
                         .segment_bytes = size});
  }
  messages_.back().size += size;
  ++messages_.back().segment_count;
  payload_size_ += size;
  if (payload_size_ > payload_.size()) {
    payload_.resize(2 * payload_size_);
  }
  // The buffer has left the cache since the last tick, and the cipher would wait for it.
  if (payload_size_ + kPrefetchDistanceBytes < payload_.size()) {
    prefetch_bytes(&payload_[payload_size_ - size + kPrefetchDistanceBytes], size);
  }
  return std::span(payload_).subspan(payload_size_ - size, size);
}

void SendBatch::reserve(std::size_t datagram_count) {
  payload_.reserve(2 * datagram_count * kMaxDatagramBytes);
  messages_.reserve(datagram_count);
  storage_.reserve(datagram_count);
  headers_.reserve(datagram_count);
}

void SendBatch::prepare_headers(int family) {
  storage_.resize(std::max(storage_.size(), messages_.size()));
  headers_.resize(storage_.size());
  for (std::size_t index = 0; index < messages_.size(); ++index) {
    const Message& message = messages_[index];
    MessageStorage& storage = storage_[index];
    storage.destination = SocketAddress::from_address(message.destination, family);
    storage.vector = {payload_.data() + message.offset, message.size};
    msghdr& header = headers_[index].msg_hdr;
    header = {.msg_name = &storage.destination,
              .msg_namelen = storage.destination.get_size(),
              .msg_iov = &storage.vector,
              .msg_iovlen = 1,
              .msg_control = storage.control.data()};
    if (message.local_ip != IpAddress()) {
      append_local_ip(header, family, message.local_ip);
    }
    // Last, so that `handle_send_error` can remove it.
    if (message.segment_count > 1) {
      append_control_value(header, SOL_UDP, UDP_SEGMENT,
                           static_cast<std::uint16_t>(message.segment_bytes));
    }
  }
}

// EIO and EINVAL can mean that GSO is refused, that the destination is invalid, or that a segment
// exceeds the device's MTU. The segments are resent one by one, and GSO is disabled only if all of
// them succeed, which identifies the first case.
void SendBatch::handle_send_error(const UdpSocket& socket, std::size_t message_index) {
  const Message& message = messages_[message_index];
  std::size_t sent_count = 0;
  if (message.segment_count > 1 && (errno == EIO || errno == EINVAL || errno == EMSGSIZE)) {
    const bool is_gso_refused = errno != EMSGSIZE;  // EMSGSIZE concerns the MTU of one route.
    msghdr& header = headers_[message_index].msg_hdr;
    header.msg_controllen -= CMSG_SPACE(sizeof(std::uint16_t));
    for (std::size_t offset = 0; offset < message.size; offset += message.segment_bytes) {
      *header.msg_iov = {&payload_[message.offset + offset],
                         std::min(message.segment_bytes, message.size - offset)};
      sent_count += sendmsg(socket.get_descriptor(), &header, MSG_DONTWAIT) >= 0;
    }
    is_gso_enabled_ = is_gso_enabled_ && !(is_gso_refused && sent_count == message.segment_count);
  }
  counters_.dropped_datagram_count += message.segment_count - sent_count;
}

void SendBatch::flush(const UdpSocket& socket) {
  if (messages_.empty()) {
    return;
  }
  prepare_headers(get_address_family(socket.get_local_address()));
  for (std::size_t index = 0; index < messages_.size();) {
    const int sent_count =
        sendmmsg(socket.get_descriptor(), &headers_[index], messages_.size() - index, MSG_DONTWAIT);
    if (sent_count > 0) {
      index += sent_count;
    } else {
      handle_send_error(socket, index++);
    }
  }
  for (const Message& message : messages_) {
    counters_.datagram_count += message.segment_count;
  }
  counters_.byte_count += payload_size_;
  clear();
}

void SendBatch::clear() {
  messages_.clear();
  payload_size_ = 0;
}

}  // namespace tickwire
