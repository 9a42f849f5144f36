#pragma once

#include "common/datagram_sink.h"
#include "common/time.h"

namespace tickwire {

struct ReceivedDatagram {
  Address source;
  std::span<std::byte> bytes;
  TimePoint receive_time;  // When it reached the socket.
  IpAddress local_ip{};    // Its destination, if the socket has several addresses.
};

}  // namespace tickwire
