#include "client/udp/client_transport.h"

#include <algorithm>

#include "transport/packet_type.h"

namespace tickwire {
namespace {

constexpr Duration kUdpSilence = 500ms;
constexpr Duration kStalledProbeInterval = 100ms;
constexpr Duration kMaxProbeInterval = 60s;
constexpr Duration kReconnectDelay = 250ms;
// TCP retransmits for minutes on a path that has gone. A new connection finds the current one.
constexpr Duration kStreamSilence = 3s;
// Exceeds the interval of a client's datagrams to its standbys.
constexpr Duration kIdleStreamTimeout = 6s;

}  // namespace

void ClientTransport::send(const Address& destination, ByteSpan payload, TimePoint now) {
  udp_unanswered_time_ = std::min(udp_unanswered_time_, now);
  if (hello_.empty() && get_packet_type(payload) == PacketType::kHello) {
    hello_.assign(payload.begin(), payload.end());
  }
  const bool has_stream = is_udp_silent(now) && send_over_stream(destination, payload, now);
  if (!has_stream || !is_using_websocket_) {
    udp_.send(destination, payload, now);
  }
  // A datagram of the session would make the replica challenge the other address.
  if ((is_using_websocket_ || is_stalled_) && now >= probe_time_) {
    probe_time_ = now + (is_using_websocket_ ? probe_interval_ : kStalledProbeInterval);
    udp_.send(destination, hello_, now);
  }
}

std::optional<ClientTransport::Datagram> ClientTransport::receive(TimePoint now, bool is_stalled) {
  is_stalled_ = is_stalled;
  while (const std::optional<Datagram> datagram = udp_.receive(now)) {
    // A replica also sends while it hears nothing, so only a probe then proves both directions.
    const bool is_probing = is_using_websocket_ || is_stalled_;
    const bool answers_probe =
        is_probing && get_packet_type(datagram->payload) == PacketType::kChallenge;
    if (answers_probe || !is_probing) {
      udp_unanswered_time_ = stream_unanswered_time_ = kNever;
      is_using_websocket_ = false;
      probe_time_ = std::min(probe_time_, now + kStalledProbeInterval);
    }
    if (!answers_probe) {
      return datagram;
    }
  }
  return receive_from_streams(now);
}

void ClientTransport::wait_for_input(Duration timeout) {
  waits_.clear();
  udp_.list_waits(waits_);
  for (const Route& route : routes_) {
    route.stream.list_waits(waits_);
  }
  wait_for_sockets(waits_, timeout);
}

bool ClientTransport::is_udp_silent(TimePoint now) const {
  return now - kUdpSilence >= udp_unanswered_time_;
}

bool ClientTransport::send_over_stream(const Address& destination, ByteSpan payload,
                                       TimePoint now) {
  stream_unanswered_time_ = std::min(stream_unanswered_time_, now);
  const auto position = std::ranges::find(routes_, destination, &Route::destination);
  Route& route = position == routes_.end() ? routes_.emplace_back(destination, now) : *position;
  route.send_time = now;
  route.stream.send(payload);
  return route.stream.is_open();
}

std::optional<ClientTransport::Datagram> ClientTransport::receive_from_streams(TimePoint now) {
  for (Route& route : routes_) {
    if (const std::optional<ByteSpan> payload = route.stream.receive()) {
      stream_unanswered_time_ = kNever;
      // A network can pass the probe and still block play. Each return then costs a freeze.
      if (is_udp_silent(now) && !std::exchange(is_using_websocket_, true)) {
        probe_interval_ = std::min(2 * probe_interval_, kMaxProbeInterval);
        probe_time_ = now + probe_interval_;
      }
      return Datagram{route.destination, *payload};
    }
  }
  if (now - kStreamSilence >= stream_unanswered_time_) {
    stream_unanswered_time_ = kNever;
    is_using_websocket_ = false;
    routes_.clear();
  }
  routes_.remove_if([&](const Route& route) {
    return now >= route.send_time + kIdleStreamTimeout ||
           (route.stream.has_failed() && now >= route.open_time + kReconnectDelay);
  });
  return std::nullopt;
}

}  // namespace tickwire
