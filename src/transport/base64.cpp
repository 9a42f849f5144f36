#include "transport/base64.h"

#include <algorithm>

#include "transport/crypto/primitives.h"

namespace tickwire {

std::string encode_base64(ByteSpan bytes) {
  std::string text = encode_padded_base64(bytes);
  text.resize((bytes.size() * 4 + 2) / 3);
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  return text;
}

std::optional<Bytes> decode_base64(std::string_view text) {
  std::string padded(text);
  std::ranges::replace(padded, '-', '+');
  std::ranges::replace(padded, '_', '/');
  padded.resize((text.size() + 3) / 4 * 4, '=');
  std::optional<Bytes> bytes = decode_padded_base64(padded);
  if (!bytes) {
    return std::nullopt;
  }
  bytes->resize(text.size() * 3 / 4);
  // The library may tolerate whitespace, inner padding and nonzero trailing bits.
  if (encode_base64(*bytes) != text) {
    return std::nullopt;
  }
  return bytes;
}

}  // namespace tickwire
