#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include "common/byte_stream.h"
#include "tickwire/status.h"
#include "transport/crypto/primitives.h"

namespace tickwire {

void compute_hmac_sha256(ByteSpan key, ByteSpan message, std::span<std::byte, 32> output) {
  check(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), to_unsigned(message.data()),
             message.size(), to_unsigned(output.data()), nullptr) != nullptr,
        "OpenSSL failed to compute HMAC-SHA-256");
}

bool compare_in_constant_time(ByteSpan left, ByteSpan right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

void fill_random_bytes(std::span<std::byte> output) {
  check(RAND_bytes_ex(nullptr, to_unsigned(output.data()), output.size(), 0) == 1,
        "OpenSSL failed to generate random bytes");
}

std::string encode_padded_base64(ByteSpan bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              to_unsigned(bytes.data()), static_cast<int>(bytes.size())));
  return text;
}

std::optional<Bytes> decode_padded_base64(std::string_view text) {
  Bytes bytes(text.size() / 4 * 3);
  if (EVP_DecodeBlock(to_unsigned(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()),
                      static_cast<int>(text.size())) < 0) {
    return std::nullopt;
  }
  return bytes;
}

}  // namespace tickwire
