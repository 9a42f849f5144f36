#pragma once

#include <cstddef>

namespace tickwire {

// Of the feed's pages on one node, and again of its other large responses. In serialized form.
inline constexpr std::size_t kMaxUnwrittenResponseBytes = std::size_t{32} << 20;

}  // namespace tickwire
