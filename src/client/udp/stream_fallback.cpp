#include "client/udp/stream_fallback.h"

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

StreamFallback::UdpOutput StreamFallback::send(const Address& destination, ByteSpan payload,
                                               TimePoint now) {
  udp_unanswered_time_ = std::min(udp_unanswered_time_, now);
  if (hello_.empty() && get_packet_type(payload) == PacketType::kHello) {
    hello_.assign(payload.begin(), payload.end());
  }
  const bool has_stream = is_udp_silent(now) && send_over_stream(destination, payload, now);
  UdpOutput output{.includes_payload = !has_stream || !is_using_stream_};
  // A datagram of the session would make the replica challenge the other address.
  if ((is_using_stream_ || is_stalled_) && now >= probe_time_) {
    probe_time_ = now + (is_using_stream_ ? probe_interval_ : kStalledProbeInterval);
    output.probe = hello_;
  }
  return output;
}

// A replica also sends while it hears nothing, so only a probe then proves both directions.
void StreamFallback::handle_udp_datagram(ByteSpan payload, TimePoint now) {
  const bool is_probing = is_using_stream_ || is_stalled_;
  const bool answers_probe = is_probing && get_packet_type(payload) == PacketType::kChallenge;
  if (answers_probe || !is_probing) {
    udp_unanswered_time_ = stream_unanswered_time_ = kNever;
    is_using_stream_ = false;
    probe_time_ = std::min(probe_time_, now + kStalledProbeInterval);
  }
}

std::optional<StreamFallback::Datagram> StreamFallback::receive(TimePoint now) {
  for (Route& route : routes_) {
    if (!is_stalled_) {
      route.stalled_send_time = kNever;
    }
    if (const std::optional<ByteSpan> payload = route.stream->receive()) {
      stream_unanswered_time_ = route.stalled_send_time = kNever;
      // A network can pass the probe and still block play. Each return then costs a freeze.
      if (is_udp_silent(now) && !std::exchange(is_using_stream_, true)) {
        probe_interval_ = std::min(2 * probe_interval_, kMaxProbeInterval);
        probe_time_ = now + probe_interval_;
      }
      return Datagram{route.destination, *payload};
    }
  }
  if (now - kStreamSilence >= stream_unanswered_time_) {
    stream_unanswered_time_ = kNever;
    is_using_stream_ = false;
    routes_.clear();
  }
  routes_.remove_if([&](const Route& route) {
    return now >= route.send_time + kIdleStreamTimeout ||
           now - kStreamSilence >= route.stalled_send_time ||
           (route.stream->has_failed() && now >= route.open_time + kReconnectDelay);
  });
  return std::nullopt;
}

bool StreamFallback::is_udp_silent(TimePoint now) const {
  return now - kUdpSilence >= udp_unanswered_time_;
}

bool StreamFallback::send_over_stream(const Address& destination, ByteSpan payload, TimePoint now) {
  stream_unanswered_time_ = std::min(stream_unanswered_time_, now);
  auto route = std::ranges::find(routes_, destination, &Route::destination);
  if (route == routes_.end()) {
    route = routes_.insert(routes_.end(), Route{destination, open_stream_(destination), now, now});
  }
  route->send_time = now;
  if (is_stalled_) {
    route->stalled_send_time = std::min(route->stalled_send_time, now);
  }
  route->stream->send(payload);
  return route->stream->is_open();
}

}  // namespace tickwire
