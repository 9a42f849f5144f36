#pragma once

#include "common/time.h"
#include "tickwire/address.h"

namespace tickwire {

struct ReceivedDatagram {
  Address source;
  std::span<std::byte> bytes;
  TimePoint receive_time;  // When it reached the socket.
};

}  // namespace tickwire
