#include "transport/aead.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include "common/byte_stream.h"
#include "tickwire/status.h"

namespace tickwire {
namespace {

const unsigned char* to_unsigned(const std::byte* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

unsigned char* to_unsigned(std::byte* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

// Sets the nonce and the direction, and processes the header and the text of one packet.
bool transform_packet(EVP_CIPHER_CTX* context, bool encrypts, std::uint64_t nonce, ByteSpan header,
                      ByteSpan text, std::byte* output) {
  std::array<unsigned char, 12> initialization_vector{};
  std::memcpy(initialization_vector.data(), &nonce, sizeof nonce);
  int size = 0;
  const auto update = [&](std::byte* destination, ByteSpan source) {
    return source.empty() ||
           EVP_CipherUpdate(context, to_unsigned(destination), &size, to_unsigned(source.data()),
                            static_cast<int>(source.size())) == 1;
  };
  return EVP_CipherInit_ex2(context, nullptr, nullptr, initialization_vector.data(),
                            encrypts ? 1 : 0, nullptr) == 1 &&
         update(nullptr, header) && update(output, text);
}

bool finish_packet(EVP_CIPHER_CTX* context) {
  unsigned char unused_output = 0;
  int size = 0;
  return EVP_CipherFinal_ex(context, &unused_output, &size) == 1;
}

std::array<OSSL_PARAM, 2> make_tag_parameters(std::byte* tag) {
  return {
      {OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag, kAeadTagBytes), OSSL_PARAM_END}};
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
  check(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
             to_unsigned(message.data()), message.size(), to_unsigned(derived.data()),
             nullptr) != nullptr,
        "OpenSSL failed to compute HMAC-SHA-256");
  return derived;
}

bool compare_in_constant_time(ByteSpan left, ByteSpan right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

void Aead::ContextDeleter::operator()(EVP_CIPHER_CTX* context) const {
  EVP_CIPHER_CTX_free(context);
}

Aead::Aead(const Secret& key) : context_(EVP_CIPHER_CTX_new()) {
  check(context_ && EVP_EncryptInit_ex2(context_.get(), EVP_aes_128_gcm(), to_unsigned(key.data()),
                                        nullptr, nullptr) == 1,
        "OpenSSL failed to create an AES-128-GCM context");
}

void Aead::seal(std::uint64_t nonce, std::span<std::byte> packet, std::size_t header_size) {
  check(packet.size() >= header_size + kAeadTagBytes, "packet has no space for the tag");
  const auto text = packet.subspan(header_size, packet.size() - header_size - kAeadTagBytes);
  auto tag_parameters = make_tag_parameters(packet.last(kAeadTagBytes).data());
  check(
      transform_packet(context_.get(), true, nonce, packet.first(header_size), text, text.data()) &&
          finish_packet(context_.get()) &&
          EVP_CIPHER_CTX_get_params(context_.get(), tag_parameters.data()) == 1,
      "OpenSSL failed to encrypt a packet");
}

std::optional<ByteSpan> Aead::open(std::uint64_t nonce, ByteSpan packet, std::size_t header_size,
                                   std::span<std::byte> output) {
  if (packet.size() < header_size + kAeadTagBytes ||
      output.size() < packet.size() - header_size - kAeadTagBytes) {
    return std::nullopt;
  }
  const ByteSpan text = packet.subspan(header_size, packet.size() - header_size - kAeadTagBytes);
  std::array<std::byte, kAeadTagBytes> tag;
  std::ranges::copy(packet.last(kAeadTagBytes), tag.begin());
  if (!transform_packet(context_.get(), false, nonce, packet.first(header_size), text,
                        output.data()) ||
      EVP_CIPHER_CTX_set_params(context_.get(), make_tag_parameters(tag.data()).data()) != 1 ||
      !finish_packet(context_.get())) {
    return std::nullopt;
  }
  return output.first(text.size());
}

std::optional<ByteSpan> Aead::open_in_place(std::uint64_t nonce, std::span<std::byte> packet,
                                            std::size_t header_size) {
  return open(nonce, packet, header_size, packet.subspan(std::min(header_size, packet.size())));
}

void SystemEntropy::fill_bytes(std::span<std::byte> output) {
  check(RAND_bytes_ex(nullptr, to_unsigned(output.data()), output.size(), 0) == 1,
        "OpenSSL failed to generate random bytes");
}

}  // namespace tickwire
