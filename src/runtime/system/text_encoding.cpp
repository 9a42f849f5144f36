#include "runtime/system/text_encoding.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/byte_stream.h"
#include "transport/base64.h"

namespace tickwire {

std::string encode_standard_base64(std::string_view bytes) {
  std::string text = encode_base64(to_byte_span(bytes));
  std::ranges::replace(text, '-', '+');
  std::ranges::replace(text, '_', '/');
  text.resize((text.size() + 3) / 4 * 4, '=');
  return text;
}

std::optional<std::string> decode_standard_base64(std::string_view text) {
  std::string url_safe_text(text.substr(0, text.find('=')));
  std::ranges::replace(url_safe_text, '+', '-');
  std::ranges::replace(url_safe_text, '/', '_');
  const std::optional<Bytes> bytes = decode_base64(url_safe_text);
  if (!bytes || encode_standard_base64(to_string_view(*bytes)) != text) {
    return std::nullopt;
  }
  return std::string(to_string_view(*bytes));
}

std::string quote_text(std::string_view text) {
  constexpr std::size_t kMaxBytes = 80;
  const std::string shortened =
      std::string(text.substr(0, kMaxBytes)) + (text.size() > kMaxBytes ? "..." : "");
  return nlohmann::json(shortened).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

std::vector<std::string> split_text(std::string_view text, char separator) {
  std::vector<std::string> parts(1);
  for (const char character : text) {
    if (character == separator) {
      parts.emplace_back();
    } else {
      parts.back() += character;
    }
  }
  return parts;
}

}  // namespace tickwire
