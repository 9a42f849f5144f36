#include <mbedtls/gcm.h>

#include "common/byte_stream.h"
#include "common/prefetch.h"
#include "transport/gcm_cipher.h"

namespace tickwire {

Status check_cipher_support() { return {}; }

struct GcmCipher::KeySchedule {
  mbedtls_gcm_context context;
  Bytes text_copy;
};

void GcmCipher::KeyScheduleDeleter::operator()(KeySchedule* schedule) const {
  mbedtls_gcm_free(&schedule->context);
  delete schedule;
}

GcmCipher::GcmCipher(std::span<const std::byte, 16> key) : schedule_(new KeySchedule) {
  mbedtls_gcm_init(&schedule_->context);
  check(mbedtls_gcm_setkey(&schedule_->context, MBEDTLS_CIPHER_ID_AES, to_unsigned(key.data()),
                           8 * key.size()) == 0,
        "Mbed TLS failed to create an AES-128-GCM context");
}

void GcmCipher::prefetch(std::size_t /*text_size*/) const { prefetch_object(*schedule_); }

void GcmCipher::encrypt(const GcmNonce& nonce, ByteSpan header, std::span<std::byte> text,
                        std::span<std::byte, kAeadTagBytes> tag) {
  check(mbedtls_gcm_crypt_and_tag(&schedule_->context, MBEDTLS_GCM_ENCRYPT, text.size(),
                                  nonce.data(), nonce.size(), to_unsigned(header.data()),
                                  header.size(), to_unsigned(text.data()), to_unsigned(text.data()),
                                  tag.size(), to_unsigned(tag.data())) == 0,
        "Mbed TLS failed to encrypt a packet");
}

bool GcmCipher::decrypt(const GcmNonce& nonce, ByteSpan header, ByteSpan text,
                        std::span<const std::byte, kAeadTagBytes> tag, std::byte* output) {
  // Mbed TLS does not allow decryption in place.
  if (text.data() == output) {
    schedule_->text_copy.assign(text.begin(), text.end());
    text = schedule_->text_copy;
  }
  return mbedtls_gcm_auth_decrypt(&schedule_->context, text.size(), nonce.data(), nonce.size(),
                                  to_unsigned(header.data()), header.size(),
                                  to_unsigned(tag.data()), tag.size(), to_unsigned(text.data()),
                                  to_unsigned(output)) == 0;
}

}  // namespace tickwire
