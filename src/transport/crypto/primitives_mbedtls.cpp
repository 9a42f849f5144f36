#include <mbedtls/base64.h>
#include <mbedtls/entropy.h>
#include <mbedtls/md.h>

// In Mbed TLS 2.28, this header lacks the linkage specification.
extern "C" {
#include <mbedtls/constant_time.h>
}

#include <algorithm>

#include "common/byte_stream.h"
#include "tickwire/status.h"
#include "transport/crypto/primitives.h"

namespace tickwire {

void compute_hmac_sha256(ByteSpan key, ByteSpan message, std::span<std::byte, 32> output) {
  check(mbedtls_md_hmac(mbedtls_md_info_from_type(MBEDTLS_MD_SHA256), to_unsigned(key.data()),
                        key.size(), to_unsigned(message.data()), message.size(),
                        to_unsigned(output.data())) == 0,
        "Mbed TLS failed to compute HMAC-SHA-256");
}

bool compare_in_constant_time(ByteSpan left, ByteSpan right) {
  return left.size() == right.size() &&
         mbedtls_ct_memcmp(left.data(), right.data(), left.size()) == 0;
}

// A client draws a few bytes per connection, so each call reads the operating system's generator.
void fill_random_bytes(std::span<std::byte> output) {
  mbedtls_entropy_context context;
  mbedtls_entropy_init(&context);
  while (!output.empty()) {
    const std::size_t size = std::min<std::size_t>(output.size(), MBEDTLS_ENTROPY_BLOCK_SIZE);
    check(mbedtls_entropy_func(&context, to_unsigned(output.data()), size) == 0,
          "Mbed TLS failed to generate random bytes");
    output = output.subspan(size);
  }
  mbedtls_entropy_free(&context);
}

std::string encode_padded_base64(ByteSpan bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  std::size_t size = 0;
  mbedtls_base64_encode(reinterpret_cast<unsigned char*>(text.data()), text.size(), &size,
                        to_unsigned(bytes.data()), bytes.size());
  text.resize(size);
  return text;
}

std::optional<Bytes> decode_padded_base64(std::string_view text) {
  Bytes bytes(text.size() / 4 * 3);
  std::size_t size = 0;
  if (mbedtls_base64_decode(to_unsigned(bytes.data()), bytes.size(), &size,
                            reinterpret_cast<const unsigned char*>(text.data()),
                            text.size()) != 0) {
    return std::nullopt;
  }
  return bytes;
}

}  // namespace tickwire
