#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <algorithm>

#include "common/byte_stream.h"
#include "common/prefetch.h"
#include "tickwire/status.h"
#include "transport/gcm_cipher.h"

namespace tickwire {
namespace {

// Sets the nonce and the direction, and processes the header and the text of one packet.
bool transform_packet(EVP_CIPHER_CTX* context, bool encrypts, const GcmNonce& nonce,
                      ByteSpan header, ByteSpan text, std::byte* output) {
  int size = 0;
  const auto update = [&](std::byte* destination, ByteSpan source) {
    return source.empty() ||
           EVP_CipherUpdate(context, to_unsigned(destination), &size, to_unsigned(source.data()),
                            static_cast<int>(source.size())) == 1;
  };
  return EVP_CipherInit_ex2(context, nullptr, nullptr, nonce.data(), encrypts ? 1 : 0, nullptr) ==
             1 &&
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

Status check_cipher_support() { return {}; }

struct GcmCipher::KeySchedule {
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
};

void GcmCipher::KeyScheduleDeleter::operator()(KeySchedule* schedule) const {
  EVP_CIPHER_CTX_free(schedule->context);
  delete schedule;
}

GcmCipher::GcmCipher(std::span<const std::byte, 16> key) : schedule_(new KeySchedule) {
  check(schedule_->context != nullptr &&
            EVP_EncryptInit_ex2(schedule_->context, EVP_aes_128_gcm(), to_unsigned(key.data()),
                                nullptr, nullptr) == 1,
        "OpenSSL failed to create an AES-128-GCM context");
}

// OpenSSL's context is opaque, so only the pointer to it can be prefetched.
void GcmCipher::prefetch(std::size_t /*text_size*/) const {
  prefetch_bytes(schedule_.get(), sizeof(KeySchedule));
}

void GcmCipher::encrypt(const GcmNonce& nonce, ByteSpan header, std::span<std::byte> text,
                        std::span<std::byte, kAeadTagBytes> tag) {
  EVP_CIPHER_CTX* const context = schedule_->context;
  check(transform_packet(context, true, nonce, header, text, text.data()) &&
            finish_packet(context) &&
            EVP_CIPHER_CTX_get_params(context, make_tag_parameters(tag.data()).data()) == 1,
        "OpenSSL failed to encrypt a packet");
}

bool GcmCipher::decrypt(const GcmNonce& nonce, ByteSpan header, ByteSpan text,
                        std::span<const std::byte, kAeadTagBytes> tag, std::byte* output) {
  EVP_CIPHER_CTX* const context = schedule_->context;
  std::array<std::byte, kAeadTagBytes> tag_copy;
  std::ranges::copy(tag, tag_copy.begin());
  return transform_packet(context, false, nonce, header, text, output) &&
         EVP_CIPHER_CTX_set_params(context, make_tag_parameters(tag_copy.data()).data()) == 1 &&
         finish_packet(context);
}

}  // namespace tickwire
