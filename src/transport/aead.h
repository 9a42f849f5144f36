// Authenticated encryption, key derivation and the operating system's entropy.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "common/entropy.h"
#include "tickwire/types.h"
#include "transport/crypto/primitives.h"
#include "transport/gcm_cipher.h"

namespace tickwire {

// A cluster key, a session secret, or a key derived from one.
using Secret = std::array<std::byte, 32>;

// HKDF-Expand with SHA-256. Results for different (`label`, `context`) pairs are independent.
// `secret` must be uniformly random. Takes a few microseconds, so keep it off the tick path.
[[nodiscard]] Secret derive_secret(const Secret& secret, std::string_view label, ByteSpan context);

// AES-128-GCM under one key. Construction allocates and expands the key; `seal` and `open` do
// neither. The caller must never seal twice with one (key, nonce) pair. Not thread-safe.
class Aead {
 public:
  // Uses the first 16 bytes of `key`.
  explicit Aead(const Secret& key) : cipher_(std::span(key).first<16>()) {}

  // `packet` is a header of `header_size` bytes, the plaintext, and kAeadTagBytes of space.
  // Authenticates the header, encrypts the plaintext in place and writes the tag.
  void seal(std::uint64_t nonce, std::span<std::byte> packet, std::size_t header_size);

  // Decrypts what `seal` produced into the start of `output`, and returns that part of `output`.
  // Returns nullopt if `packet` is too short or forged, or `output` is too small; `output` then
  // holds garbage. `output` either starts at `packet[header_size]` or does not overlap `packet`.
  [[nodiscard]] std::optional<ByteSpan> open(std::uint64_t nonce, ByteSpan packet,
                                             std::size_t header_size, std::span<std::byte> output);
  [[nodiscard]] std::optional<ByteSpan> open_in_place(std::uint64_t nonce,
                                                      std::span<std::byte> packet,
                                                      std::size_t header_size);
  void prefetch(std::size_t packet_size) const { cipher_.prefetch(packet_size); }

 private:
  GcmCipher cipher_;
};

// The cryptographic generator of the process. Thread-safe.
class SystemEntropy final : public EntropySource {
 public:
  void fill_bytes(std::span<std::byte> output) override;
};

}  // namespace tickwire
