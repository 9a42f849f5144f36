#pragma once

#include <optional>

#include "common/serialization.h"
#include "runtime/network/udp_socket.h"

namespace tickwire {

struct XdpCounters {
  bool is_zero_copy = false;
  // Without those that took the UDP socket.
  std::uint64_t received_datagram_count = 0;
  std::uint64_t sent_datagram_count = 0;
  std::uint64_t dropped_datagram_count = 0;  // On arrival, usually because no frame was free.
};

struct TrafficCounters {
  std::uint64_t received_datagram_count = 0;
  SendCounters sent;
  bool is_gso_enabled = true;
  std::optional<XdpCounters> xdp{};  // Only for the metrics, so it is not serialized.
  TICKWIRE_FIELDS(received_datagram_count, sent.datagram_count, sent.byte_count,
                  sent.dropped_datagram_count, is_gso_enabled)
};

}  // namespace tickwire
