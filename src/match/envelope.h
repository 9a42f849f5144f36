// Wraps stored content in a format version and a checksum.
#pragma once

#include <string_view>

#include "common/serialization.h"

namespace tickwire {

// Returns the version byte, `content`, and the XXH3 hash of both.
[[nodiscard]] Bytes wrap_content(std::uint8_t version, ByteSpan content);

// Turns `bytes`, a version byte and the content, into the same without a copy.
void append_checksum(Bytes& bytes);

// Returns the content, or kDataLoss with a message that starts with `label`.
Result<ByteSpan> unwrap_content(std::string_view label, std::uint8_t version, ByteSpan bytes);

}  // namespace tickwire
