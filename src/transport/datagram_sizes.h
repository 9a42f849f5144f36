// The UDP payload sizes below kMaxDatagramBytes that the protocols rely on.
#pragma once

#include "tickwire/types.h"

namespace tickwire {

// Fits the least MTU of IPv6. It is the limit between workers, and a client's path starts with it.
inline constexpr std::size_t kBaseDatagramBytes = 1200;
// Holds the largest event or handshake message. A client sends nothing larger, and a path must
// carry it.
inline constexpr std::size_t kMinDatagramBytes = 768;

}  // namespace tickwire
