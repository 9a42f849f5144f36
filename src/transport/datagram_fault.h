#pragma once

#include <cstdint>

namespace tickwire {

// Why a datagram was dropped.
enum class DatagramFault : std::uint8_t { kNone, kMalformed, kForged, kReplayed };

}  // namespace tickwire
