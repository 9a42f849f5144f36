#pragma once

#include "common/serialization.h"
#include "runtime/network/udp_socket.h"

namespace tickwire {

struct TrafficCounters {
  std::uint64_t received_datagram_count = 0;
  SendCounters sent;
  bool is_gso_enabled = true;
  TICKWIRE_FIELDS(received_datagram_count, sent.datagram_count, sent.byte_count,
                  sent.dropped_datagram_count, is_gso_enabled)
};

}  // namespace tickwire
