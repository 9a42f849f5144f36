#include "transport/aead.h"

#include "common/byte_stream.h"
#include "tickwire/status.h"

namespace tickwire {
namespace {

GcmNonce make_nonce(std::uint64_t counter) {
  GcmNonce nonce{};
  std::memcpy(nonce.data(), &counter, sizeof counter);
  return nonce;
}

}  // namespace

Secret derive_secret(const Secret& secret, std::string_view label, ByteSpan context) {
  // One block of HKDF-Expand is HMAC(secret, info || 0x01). The size prefix separates the labels.
  Bytes message;
  ByteWriter writer(message);
  writer.write_sized_bytes(to_byte_span(label));
  writer.write_bytes(context);
  writer.write_fixed<std::uint8_t>(1);
  Secret derived;
  compute_hmac_sha256(secret, message, derived);
  return derived;
}

void Aead::seal(std::uint64_t nonce, std::span<std::byte> packet, std::size_t header_size) {
  check(packet.size() >= header_size + kAeadTagBytes, "packet has no space for the tag");
  const auto text = packet.subspan(header_size, packet.size() - header_size - kAeadTagBytes);
  cipher_.encrypt(make_nonce(nonce), packet.first(header_size), text, packet.last<kAeadTagBytes>());
}

std::optional<ByteSpan> Aead::open(std::uint64_t nonce, ByteSpan packet, std::size_t header_size,
                                   std::span<std::byte> output) {
  if (packet.size() < header_size + kAeadTagBytes ||
      output.size() < packet.size() - header_size - kAeadTagBytes) {
    return std::nullopt;
  }
  const ByteSpan text = packet.subspan(header_size, packet.size() - header_size - kAeadTagBytes);
  if (!cipher_.decrypt(make_nonce(nonce), packet.first(header_size), text,
                       packet.last<kAeadTagBytes>(), output.data())) {
    return std::nullopt;
  }
  return output.first(text.size());
}

std::optional<ByteSpan> Aead::open_in_place(std::uint64_t nonce, std::span<std::byte> packet,
                                            std::size_t header_size) {
  return open(nonce, packet, header_size, packet.subspan(std::min(header_size, packet.size())));
}

void SystemEntropy::fill_bytes(std::span<std::byte> output) { fill_random_bytes(output); }

}  // namespace tickwire
