#include <intel-ipsec-mb.h>

#include <algorithm>

#include "common/byte_stream.h"
#include "common/prefetch.h"
#include "tickwire/status.h"
#include "transport/crypto/primitives.h"
#include "transport/gcm_cipher.h"

namespace tickwire {
namespace {

// Returns null if the library does not support this processor.
// Only the table of functions for this processor is read, so all threads can share the manager.
const IMB_MGR* get_manager() {
  static const IMB_MGR* const shared_manager = [] {
    IMB_MGR* const manager = alloc_mb_mgr(0);
    check(manager != nullptr, "intel-ipsec-mb failed to allocate its manager");
    init_mb_mgr_auto(manager, nullptr);
    return imb_get_errno(manager) == 0 ? manager : nullptr;
  }();
  return shared_manager;
}

}  // namespace

Status check_cipher_support() {
  if (get_manager() == nullptr) {
    return {StatusCode::kFailedPrecondition,
            "this processor lacks AES-NI or PCLMULQDQ, which this build requires; expose them to "
            "the virtual machine, or build with TICKWIRE_USE_IPSEC_MB=OFF"};
  }
  return {};
}

struct GcmCipher::KeySchedule {
  alignas(64) gcm_key_data key_data;
};

void GcmCipher::KeyScheduleDeleter::operator()(KeySchedule* schedule) const {
  imb_clear_mem(schedule, sizeof *schedule);
  delete schedule;
}

GcmCipher::GcmCipher(std::span<const std::byte, 16> key) : schedule_(new KeySchedule) {
  check(get_manager() != nullptr, "intel-ipsec-mb does not support this processor");
  IMB_AES128_GCM_PRE(get_manager(), key.data(), &schedule_->key_data);
}

// The powers of the hash key descend, and a text uses as many of the last as it has blocks.
void GcmCipher::prefetch(std::size_t text_size) const {
  constexpr std::size_t kBlockBytes = 16;
  constexpr std::size_t kRoundKeyCount = 11;
  prefetch_bytes(schedule_->key_data.expanded_keys, kRoundKeyCount * kBlockBytes);
  const std::span powers(schedule_->key_data.ghash_keys.vaes_avx512.shifted_hkey);
  const auto used_powers = powers.last(std::min(text_size + 2 * kBlockBytes, powers.size()));
  prefetch_bytes(used_powers.data(), used_powers.size());
}

void GcmCipher::encrypt(const GcmNonce& nonce, ByteSpan header, std::span<std::byte> text,
                        std::span<std::byte, kAeadTagBytes> tag) {
  gcm_context_data context;
  IMB_AES128_GCM_ENC(get_manager(), &schedule_->key_data, &context, to_unsigned(text.data()),
                     to_unsigned(text.data()), text.size(), nonce.data(),
                     to_unsigned(header.data()), header.size(), to_unsigned(tag.data()),
                     tag.size());
}

bool GcmCipher::decrypt(const GcmNonce& nonce, ByteSpan header, ByteSpan text,
                        std::span<const std::byte, kAeadTagBytes> tag, std::byte* output) {
  gcm_context_data context;
  // The library returns without a tag if it refuses a parameter; that must not match.
  std::array<std::byte, kAeadTagBytes> expected_tag{~tag[0]};
  IMB_AES128_GCM_DEC(get_manager(), &schedule_->key_data, &context, to_unsigned(output),
                     to_unsigned(text.data()), text.size(), nonce.data(),
                     to_unsigned(header.data()), header.size(), to_unsigned(expected_tag.data()),
                     expected_tag.size());
  return compare_in_constant_time(expected_tag, tag);
}

}  // namespace tickwire
