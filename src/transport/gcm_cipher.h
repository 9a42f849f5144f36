// AES-128-GCM from a library. The build selects one of the implementations in transport/crypto.
#pragma once

#include <array>
#include <memory>

#include "tickwire/status.h"
#include "tickwire/types.h"

namespace tickwire {

inline constexpr std::size_t kAeadTagBytes = 16;

using GcmNonce = std::array<std::uint8_t, 12>;

// Fails if the library cannot run on this processor. Constructing a GcmCipher then aborts.
[[nodiscard]] Status check_cipher_support();

class GcmCipher {
 public:
  explicit GcmCipher(std::span<const std::byte, 16> key);

  void encrypt(const GcmNonce& nonce, ByteSpan header, std::span<std::byte> text,
               std::span<std::byte, kAeadTagBytes> tag);
  // Writes `text.size()` bytes to `output`, which may be `text.data()`. Returns false if `tag` is
  // wrong.
  [[nodiscard]] bool decrypt(const GcmNonce& nonce, ByteSpan header, ByteSpan text,
                             std::span<const std::byte, kAeadTagBytes> tag, std::byte* output);
  // Prefetches the part of the key schedule that a text of `text_size` bytes needs.
  void prefetch(std::size_t text_size) const;

 private:
  struct KeySchedule;
  struct KeyScheduleDeleter {
    void operator()(KeySchedule* schedule) const;
  };

  std::unique_ptr<KeySchedule, KeyScheduleDeleter> schedule_;
};

}  // namespace tickwire
