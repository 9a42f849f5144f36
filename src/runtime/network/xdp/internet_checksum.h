#pragma once

#include "tickwire/types.h"

namespace tickwire {

// Returns the ones' complement sum of RFC 1071 over `bytes` and `sum`, in network byte order.
// Requires `sum < 2^32` and at most 65,535 bytes.
[[nodiscard]] std::uint16_t sum_words(ByteSpan bytes, std::uint64_t sum = 0);

}  // namespace tickwire
