#include "node/sessions/cookie_signer.h"

#include <bit>

namespace tickwire {
namespace {

constexpr std::uint32_t kCookieLifetimeSeconds = 15;

// What the tag covers, followed by the cookie. The cookie's serial number is the AEAD nonce.
struct SignedCookie {
  std::array<std::uint8_t, 16> ip;
  SessionNonce nonce;
  std::uint32_t port;
  std::uint32_t issue_seconds;
  std::uint64_t serial_number;
  std::array<std::byte, kAeadTagBytes> tag;
};
static_assert(std::has_unique_object_representations_v<SignedCookie>);
static_assert(sizeof(SignedCookie) - offsetof(SignedCookie, issue_seconds) == sizeof(Cookie));

std::span<std::byte> get_bytes(SignedCookie& cookie) {
  return std::as_writable_bytes(std::span(&cookie, 1));
}

std::uint32_t to_whole_seconds(TimePoint time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1s);
}

Secret draw_secret(EntropySource& entropy) {
  Secret secret{};
  entropy.fill_bytes(secret);
  return secret;
}

}  // namespace

CookieSigner::CookieSigner(EntropySource& entropy) : cipher_(draw_secret(entropy)) {}

Cookie CookieSigner::issue_cookie(const Address& address, SessionNonce nonce, TimePoint now) {
  SignedCookie content{address.ip, nonce, address.port, to_whole_seconds(now), ++issued_count_, {}};
  cipher_.seal(content.serial_number, get_bytes(content), offsetof(SignedCookie, tag));
  Cookie cookie{};
  std::ranges::copy(get_bytes(content).last(cookie.size()), cookie.begin());
  return cookie;
}

bool CookieSigner::verify_cookie(const Cookie& cookie, const Address& address, SessionNonce nonce,
                                 TimePoint now) {
  SignedCookie content{address.ip, nonce, address.port, 0, 0, {}};
  std::ranges::copy(cookie, get_bytes(content).last(cookie.size()).begin());
  return to_whole_seconds(now) - content.issue_seconds <= kCookieLifetimeSeconds &&
         cipher_.open_in_place(content.serial_number, get_bytes(content),
                               offsetof(SignedCookie, tag));
}

}  // namespace tickwire
