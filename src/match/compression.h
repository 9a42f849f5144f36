// zstd frames with a content checksum.
#pragma once

#include <optional>

#include "tickwire/types.h"

namespace tickwire {

// Favours speed, since checkpoints are compressed between ticks. Equal inputs give equal outputs.
[[nodiscard]] Bytes compress_bytes(ByteSpan bytes);

// Returns nullopt if `compressed` is corrupt, or expands to more than `max_size` bytes.
[[nodiscard]] std::optional<Bytes> decompress_bytes(ByteSpan compressed, std::size_t max_size);

}  // namespace tickwire
