// What Tickwire takes from a cryptographic library besides AES-GCM: from OpenSSL, or from Mbed TLS
// in the self-contained client.
#pragma once

#include <optional>
#include <string>

#include "tickwire/types.h"

namespace tickwire {

void compute_hmac_sha256(ByteSpan key, ByteSpan message, std::span<std::byte, 32> output);

// Compares in a time that depends only on the sizes.
[[nodiscard]] bool compare_in_constant_time(ByteSpan left, ByteSpan right);

// Thread-safe.
void fill_random_bytes(std::span<std::byte> output);

// Both use the standard alphabet with padding. The decoder may tolerate malformed text, and
// returns three bytes for every four characters, also for the padding.
[[nodiscard]] std::string encode_padded_base64(ByteSpan bytes);
[[nodiscard]] std::optional<Bytes> decode_padded_base64(std::string_view text);

}  // namespace tickwire
