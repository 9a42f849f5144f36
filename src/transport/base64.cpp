#include "transport/base64.h"

#include <openssl/evp.h>

#include <algorithm>

#include "common/byte_stream.h"

namespace tickwire {

std::string encode_base64(ByteSpan bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()), to_unsigned(bytes.data()),
                  static_cast<int>(bytes.size()));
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
  Bytes bytes(padded.size() / 4 * 3);
  if (EVP_DecodeBlock(to_unsigned(bytes.data()),
                      reinterpret_cast<const unsigned char*>(padded.data()),
                      static_cast<int>(padded.size())) < 0) {
    return std::nullopt;
  }
  bytes.resize(text.size() * 3 / 4);
  // OpenSSL tolerates whitespace, inner padding and nonzero trailing bits.
  if (encode_base64(bytes) != text) {
    return std::nullopt;
  }
  return bytes;
}

}  // namespace tickwire
