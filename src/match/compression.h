// zstd frames with a content checksum.
#pragma once

#include <optional>

#include "tickwire/types.h"

namespace tickwire {

// `level` is zstd's: negative levels are the fastest. Equal arguments give equal outputs.
[[nodiscard]] Bytes compress_bytes(ByteSpan bytes, int level = 1);

// Returns nullopt if `compressed` is corrupt, or expands to more than `max_size` bytes.
[[nodiscard]] std::optional<Bytes> decompress_bytes(ByteSpan compressed, std::size_t max_size);

}  // namespace tickwire
