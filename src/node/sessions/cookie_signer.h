// Proves that a client receives datagrams at its address, without state for that client.
#pragma once

#include "transport/handshake.h"

namespace tickwire {

class CookieSigner {
 public:
  explicit CookieSigner(EntropySource& entropy);

  [[nodiscard]] Cookie issue_cookie(const Address& address, SessionNonce nonce, TimePoint now);
  // True if this signer issued `cookie` for `address` and `nonce` in the last 15 s.
  [[nodiscard]] bool verify_cookie(const Cookie& cookie, const Address& address, SessionNonce nonce,
                                   TimePoint now);

 private:
  Aead cipher_;
  std::uint64_t issued_count_ = 0;
};

}  // namespace tickwire
