#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tickwire {

// Base64 with "+", "/" and padding (RFC 4648, section 4), as JSON APIs expect it.
std::string encode_standard_base64(std::string_view bytes);
std::optional<std::string> decode_standard_base64(std::string_view text);

// Returns `text` in quotes for a message, with control characters escaped and at most 80 bytes.
std::string quote_text(std::string_view text);

// Returns the parts of `text` between occurrences of `separator`, including empty parts.
std::vector<std::string> split_text(std::string_view text, char separator);

}  // namespace tickwire
