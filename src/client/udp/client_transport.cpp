#include "client/udp/client_transport.h"

#include "common/error.h"

namespace tickwire {

Status ClientTransport::set_second_interface(const std::string& interface_name,
                                             const Address& destination) {
  auto socket = interface_name.empty() ? nullptr : std::make_unique<ClientSocket>(interface_name);
  TICKWIRE_RETURN_IF_ERROR(socket ? socket->open(destination) : Status());
  second_udp_ = std::move(socket);
  return {};
}

void ClientTransport::send(const OutgoingDatagram& datagram, TimePoint now) {
  const auto& [destination, payload, path_index] = datagram;
  if (path_index != 0) {
    if (second_udp_) {
      second_udp_->send(destination, payload, now);
    }
    return;
  }
  const StreamFallback::UdpOutput output = fallback_.send(destination, payload, now);
  if (output.includes_payload) {
    udp_.send(destination, payload, now);
  }
  if (output.probe) {
    udp_.send(destination, *output.probe, now);
  }
}

std::optional<ClientTransport::Datagram> ClientTransport::receive(TimePoint now, bool is_stalled) {
  fallback_.set_stalled(is_stalled);
  if (const auto datagram = second_udp_ ? second_udp_->receive(now) : std::nullopt) {
    return Datagram{datagram->source, datagram->payload, 1, datagram->handle};
  }
  if (const auto datagram = udp_.receive(now)) {
    fallback_.handle_udp_datagram(datagram->payload, now);
    return Datagram{datagram->source, datagram->payload, 0, datagram->handle};
  }
  const auto datagram = fallback_.receive(now);
  return datagram ? std::optional(Datagram{datagram->source, datagram->payload}) : std::nullopt;
}

void ClientTransport::wait_for_input(Duration timeout) {
  waits_.clear();
  udp_.list_waits(waits_);
  if (second_udp_) {
    second_udp_->list_waits(waits_);
  }
  for (const StreamFallback::Route& route : fallback_.get_routes()) {
    dynamic_cast<const WebSocketStream&>(*route.stream).list_waits(waits_);
  }
  wait_for_sockets(waits_, timeout);
}

}  // namespace tickwire
