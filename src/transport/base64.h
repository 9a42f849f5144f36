// Base64 with the URL-safe alphabet and without padding (RFC 4648, section 5).
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "tickwire/types.h"

namespace tickwire {

[[nodiscard]] std::string encode_base64(ByteSpan bytes);

// Returns nullopt unless `text` is exactly what encode_base64 returns for some bytes.
[[nodiscard]] std::optional<Bytes> decode_base64(std::string_view text);

}  // namespace tickwire
