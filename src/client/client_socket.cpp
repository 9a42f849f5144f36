#include "client/client_socket.h"

#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>
#include <vector>

#include "common/error.h"

namespace tickwire {
namespace {

using Udp = asio::ip::udp;

// Holds a full snapshot of a large world between two frames.
constexpr int kReceiveBufferBytes = 1 << 20;

Udp::endpoint to_endpoint(const Address& address) {
  const asio::ip::address_v6 ip(address.ip);
  if (address.is_ipv4()) {
    return {asio::ip::make_address_v4(asio::ip::v4_mapped, ip), address.port};
  }
  return {ip, address.port};
}

Address to_address(const Udp::endpoint& endpoint) {
  const asio::ip::address ip = endpoint.address();
  return ip.is_v4() ? Address::from_ipv4(ip.to_v4().to_uint(), endpoint.port())
                    : Address{ip.to_v6().to_bytes(), endpoint.port()};
}

}  // namespace

struct ClientSocket::State {
  std::optional<Udp::socket>& select_socket(const Address& destination) {
    return sockets[destination.is_ipv4() ? 0 : 1];
  }

  asio::io_context context{1};
  std::array<std::optional<Udp::socket>, 2> sockets;
  // The extra byte keeps an oversized datagram from being truncated to a valid size.
  std::array<std::byte, kMaxDatagramBytes + 1> buffer{};
};

ClientSocket::ClientSocket() : state_(std::make_unique<State>()) {}
ClientSocket::~ClientSocket() = default;

Status ClientSocket::open(const Address& destination) {
  std::optional<Udp::socket>& socket = state_->select_socket(destination);
  if (socket) {
    return {};
  }
  try {
    socket.emplace(state_->context, Udp::endpoint(to_endpoint(destination).protocol(), 0));
    socket->non_blocking(true);
    socket->set_option(Udp::socket::receive_buffer_size(kReceiveBufferBytes));
  } catch (const std::system_error& error) {
    socket.reset();
    return make_error(StatusCode::kInternal, "cannot open a UDP socket to reach {}: {}",
                      to_string(destination), error.what());
  }
  return {};
}

void ClientSocket::send(const Address& destination, ByteSpan payload) {
  if (open(destination).is_ok()) {
    std::error_code ignored_error;
    state_->select_socket(destination)
        ->send_to(asio::buffer(payload.data(), payload.size()), to_endpoint(destination), 0,
                  ignored_error);
  }
}

std::optional<ClientSocket::Datagram> ClientSocket::receive() {
  for (std::optional<Udp::socket>& socket : state_->sockets) {
    while (socket) {
      Udp::endpoint source;
      std::error_code error;
      const std::size_t size = socket->receive_from(asio::buffer(state_->buffer), source, 0, error);
      if (!error) {
        return Datagram{to_address(source), std::span(state_->buffer).first(size)};
      }
      // Windows reports a closed remote port, such as a dead primary's, and oversized datagrams as
      // errors of a later receive. Other datagrams may be queued behind them.
      if (error != asio::error::connection_refused && error != asio::error::connection_reset &&
          error != asio::error::message_size) {
        break;
      }
    }
  }
  return std::nullopt;
}

void ClientSocket::wait_until(TimePoint deadline) {
  for (std::optional<Udp::socket>& socket : state_->sockets) {
    if (socket) {
      socket->async_wait(Udp::socket::wait_read, [](const std::error_code& /*error*/) {});
    }
  }
  state_->context.restart();
  state_->context.run_one_until(deadline);
  for (std::optional<Udp::socket>& socket : state_->sockets) {
    if (socket) {
      socket->cancel();
    }
  }
  state_->context.restart();
  state_->context.run();
}

}  // namespace tickwire
