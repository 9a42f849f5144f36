#include "transport/connect_token.h"

#include <algorithm>

#include "common/error.h"
#include "common/text.h"
#include "transport/base64.h"

namespace tickwire {
namespace {

constexpr std::string_view kTextPrefix = "tw1.";
constexpr std::size_t kMaxTextBytes = 2048;
constexpr std::uint8_t kSealedVersion = 2;  // Clients do not read the sealed part.
// The version, the key id and the token id.
constexpr std::size_t kSealedHeaderBytes = 1 + sizeof(KeyId) + sizeof(TokenId);
// Each token has its own key, which seals one message. So issuers need no shared nonce counter.
constexpr std::uint64_t kTokenNonce = 0;

Aead make_token_cipher(const Secret& cluster_key, const TokenId& token_id) {
  return Aead(derive_secret(cluster_key, "tickwire token", token_id));
}

Status check_address_count(std::size_t address_count) {
  if (address_count == 0 || address_count > kMaxTokenAddressCount) {
    return make_error(StatusCode::kInvalidArgument,
                      "the connect token has {} addresses; it must have 1 to {}", address_count,
                      kMaxTokenAddressCount);
  }
  return {};
}

Status check_sealed_size(std::size_t size) {
  if (size <= kSealedHeaderBytes + kAeadTagBytes || size > kMaxSealedTokenBytes) {
    return make_error(StatusCode::kInvalidArgument,
                      "the sealed part of the connect token has {} bytes; it must have {} to {}",
                      size, kSealedHeaderBytes + kAeadTagBytes + 1, kMaxSealedTokenBytes);
  }
  return {};
}

bool read_token(ByteSpan bytes, ConnectToken& token) {
  ByteReader reader(bytes);
  read_values(reader, token);
  if (reader.get_remaining().empty()) {
    return reader.is_ok();
  }
  read_values(reader, token.alternate_addresses);
  return reader.is_complete() && token.alternate_addresses.size() == token.addresses.size();
}

}  // namespace

Result<std::string> issue_connect_token(
    const Keyring& keyring, const TokenClaims& claims, std::span<const Address> addresses,
    EntropySource& entropy, std::span<const std::optional<Address>> alternate_addresses) {
  TICKWIRE_RETURN_IF_ERROR(check_address_count(addresses.size()));
  if (claims.player_data.size() > kMaxPlayerDataBytes) {
    return make_error(StatusCode::kInvalidArgument, "player_data has {} bytes; the limit is {}",
                      claims.player_data.size(), kMaxPlayerDataBytes);
  }
  TokenId token_id;
  entropy.fill_bytes(token_id);
  ConnectToken token{
      .addresses = {addresses.begin(), addresses.end()},
      .schema_hash = claims.schema_hash,
      .session_secret = *derive_session_secret(keyring, keyring.get_current_id(), token_id)};

  ByteWriter writer(token.sealed);
  writer.write_fixed(kSealedVersion);
  writer.write_fixed(keyring.get_current_id());
  write_values(writer, token_id, claims);
  token.sealed.resize(token.sealed.size() + kAeadTagBytes);
  TICKWIRE_RETURN_IF_ERROR(check_sealed_size(token.sealed.size()));
  make_token_cipher(keyring.get_current_key(), token_id)
      .seal(kTokenNonce, token.sealed, kSealedHeaderBytes);
  Bytes bytes = serialize(token);
  if (std::ranges::any_of(alternate_addresses,
                          [](const auto& address) { return address.has_value(); })) {
    ByteWriter token_writer(bytes);
    write_values(token_writer, std::vector(alternate_addresses.begin(), alternate_addresses.end()));
  }
  return std::string(kTextPrefix) + encode_base64(bytes);
}

Result<ConnectToken> parse_connect_token(std::string_view text) {
  text = trim_text(text);
  if (text.size() > kMaxTextBytes) {
    return make_error(StatusCode::kInvalidArgument,
                      "the connect token has {} characters; the limit is {}", text.size(),
                      kMaxTextBytes);
  }
  if (!text.starts_with(kTextPrefix)) {
    return make_error(StatusCode::kInvalidArgument, "the connect token does not start with \"{}\"",
                      kTextPrefix);
  }
  const std::optional<Bytes> bytes = decode_base64(text.substr(kTextPrefix.size()));
  ConnectToken token;
  if (!bytes || !read_token(*bytes, token)) {
    return Status(StatusCode::kInvalidArgument, "the connect token is truncated or corrupt");
  }
  TICKWIRE_RETURN_IF_ERROR(check_address_count(token.addresses.size()));
  TICKWIRE_RETURN_IF_ERROR(check_sealed_size(token.sealed.size()));
  return token;
}

Result<OpenedToken> open_connect_token(const Keyring& keyring, ByteSpan sealed) {
  TICKWIRE_RETURN_IF_ERROR(check_sealed_size(sealed.size()));
  ByteReader reader(sealed);
  if (const auto version = reader.read_fixed<std::uint8_t>(); version != kSealedVersion) {
    return make_error(StatusCode::kInvalidArgument,
                      "the connect token has format version {}; expected {}", version,
                      kSealedVersion);
  }
  OpenedToken token{.key_id = reader.read_fixed<KeyId>()};
  read_values(reader, token.token_id);
  const Secret* const cluster_key = keyring.find_key(token.key_id);
  if (cluster_key == nullptr) {
    return make_error(StatusCode::kNotFound, "the connect token names the unknown key id {}",
                      token.key_id);
  }
  std::array<std::byte, kMaxSealedTokenBytes> buffer;
  const std::optional<ByteSpan> claims = make_token_cipher(*cluster_key, token.token_id)
                                             .open(kTokenNonce, sealed, kSealedHeaderBytes, buffer);
  if (!claims) {
    return Status(StatusCode::kUnauthenticated, "the connect token failed authentication");
  }
  if (!deserialize(*claims, token.claims)) {
    return Status(StatusCode::kInvalidArgument, "the claims of the connect token are malformed");
  }
  token.session_secret = *derive_session_secret(keyring, token.key_id, token.token_id);
  return token;
}

TokenTimeliness check_token_times(const TokenClaims& claims, WallTime now) {
  if (claims.issue_time > now + kTokenClockTolerance) {
    return TokenTimeliness::kIssuedInFuture;
  }
  return claims.expiry_time < now - kTokenClockTolerance ? TokenTimeliness::kExpired
                                                         : TokenTimeliness::kValid;
}

std::optional<Secret> derive_session_secret(const Keyring& keyring, KeyId key_id,
                                            const TokenId& token_id) {
  const Secret* const cluster_key = keyring.find_key(key_id);
  if (cluster_key == nullptr) {
    return std::nullopt;
  }
  return derive_secret(*cluster_key, "tickwire session", token_id);
}

}  // namespace tickwire
