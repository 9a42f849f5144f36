#include "client/udp/client_socket.h"

#include <algorithm>
#include <system_error>

namespace tickwire {
namespace {

// A socket can stop receiving without an error, for example when its NAT mapping expires. It is
// reopened after this time, which exceeds a failover or a cellular stall, since a new port costs a
// round trip.
constexpr Duration kReopenSilence = 3s;
// After this silence the NAT64 prefix is looked up again, as the device may have changed networks.
constexpr Duration kLookupSilence = 500ms;

std::size_t get_family_index(const Address& address) { return address.is_ipv4() ? 0 : 1; }

}  // namespace

Status ClientSocket::open(const Address& destination) {
  const std::size_t index = get_family_index(destination);
  const Status status = sockets_[index].open();
  return status.is_ok() || sockets_[1 - index].open().is_ok() ? Status() : status;
}

void ClientSocket::close() {
  unanswered_time_ = kNever;
  for (NativeSocket& socket : sockets_) {
    socket.close();
  }
}

bool ClientSocket::send_directly(const Address& destination, ByteSpan payload) {
  using Outcome = NativeSocket::SendOutcome;
  NativeSocket& socket = sockets_[get_family_index(destination)];
  const auto open_and_send = [&] {
    return socket.open().is_ok() ? socket.send(destination, payload) : Outcome::kUnreachable;
  };
  const Outcome outcome = open_and_send();
  return (outcome == Outcome::kInvalidated ? open_and_send() : outcome) == Outcome::kDone;
}

void ClientSocket::send(const Address& destination, ByteSpan payload, TimePoint now) {
  unanswered_time_ = std::min(unanswered_time_, now);
  if (send_directly(destination, payload) || !destination.is_ipv4()) {
    return;
  }
  nat64_prefix_ = nat64_prefix_.value_or(Nat64Prefix());
  // Without a route for IPv6 either, the device is offline.
  if (send_directly(nat64_prefix_->embed_ipv4(destination), payload)) {
    update_nat64_prefix(now);
  }
}

void ClientSocket::update_nat64_prefix(TimePoint now) {
  if (!prefix_lookup_.valid()) {
    if (!lookup_time_ || now - std::max(*lookup_time_, unanswered_time_) >= kLookupSilence) {
      lookup_time_ = now;
      try {
        prefix_lookup_ =
            std::async(std::launch::async, resolve_ipv6_addresses, kNat64DiscoveryName);
      } catch (const std::system_error&) {
        return;  // No thread could be started. The next silence retries the lookup.
      }
    }
  } else if (prefix_lookup_.wait_for(0s) == std::future_status::ready) {
    lookup_time_ = now;
    nat64_prefix_ = Nat64Prefix();
    for (const Address& answer : prefix_lookup_.get()) {
      if (const std::optional<Nat64Prefix> prefix = Nat64Prefix::from_discovery(answer)) {
        nat64_prefix_ = prefix;
        break;
      }
    }
  }
}

std::optional<ClientSocket::Datagram> ClientSocket::receive(TimePoint now) {
  for (NativeSocket& socket : sockets_) {
    if (std::optional<Datagram> datagram = socket.receive(buffer_)) {
      unanswered_time_ = kNever;
      if (nat64_prefix_) {
        datagram->source = nat64_prefix_->extract_ipv4(datagram->source).value_or(datagram->source);
      }
      return datagram;
    }
  }
  if (now - kReopenSilence >= unanswered_time_) {
    close();
  }
  return std::nullopt;
}

}  // namespace tickwire
