// Connect tokens. A node issues one, the backend passes its text to the player, and the client
// presents the sealed part to the match's replicas.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/serialization.h"
#include "common/time.h"
#include "transport/keyring.h"

namespace tickwire {

using TokenId = std::array<std::byte, 16>;  // Random, and not secret.

inline constexpr std::size_t kMaxSealedTokenBytes = 640;
inline constexpr std::size_t kMaxTokenAddressCount = 8;
// A token's addresses from this index on are of workers without a replica. They refer a client to
// the match if the machines of all replicas that it knows have failed.
inline constexpr std::size_t kFirstFallbackAddressIndex = 3;
// How far the wall clocks of the issuing node and the checking node may differ.
inline constexpr Duration kTokenClockTolerance = 30s;

// What the issuer grants. Only nodes can read it.
struct TokenClaims {
  std::string match_id;
  std::string player_id;
  std::string player_data;
  bool is_spectator = false;
  std::string build;
  std::uint64_t schema_hash = 0;
  WallTime issue_time;
  WallTime expiry_time;
  std::uint64_t incarnation = 0;  // Another match with the same id refuses the token.
  // The end of the issuer's log. A later kick of the player invalidates the token.
  Term issue_term = 0;
  Tick issue_tick = 0;

  TICKWIRE_FIELDS(match_id, player_id, player_data, is_spectator, build, schema_hash, issue_time,
                  expiry_time, incarnation, issue_term, issue_tick)
  bool operator==(const TokenClaims&) const = default;
};

// What the client reads from a token's text.
struct ConnectToken {
  std::vector<Address> addresses;  // Client addresses, the primary's first. May have repeats.
  std::uint64_t schema_hash = 0;   // Lets the client report a mismatch without a round trip.
  Secret session_secret{};
  Bytes sealed;  // For open_connect_token. At most kMaxSealedTokenBytes.
  // For each of `addresses`, that worker's address in the other IP family. Empty if none has one.
  // The text ends with it, unless it is empty.
  std::vector<std::optional<Address>> alternate_addresses;

  TICKWIRE_FIELDS(addresses, schema_hash, session_secret, sealed)
};

struct OpenedToken {
  KeyId key_id = 0;
  TokenId token_id{};
  TokenClaims claims;
  Secret session_secret{};
};

// Returns the token's text: URL-safe ASCII. Fails if the claims or `addresses` exceed their limits.
// `alternate_addresses` is empty, or has an element for each address.
Result<std::string> issue_connect_token(
    const Keyring& keyring, const TokenClaims& claims, std::span<const Address> addresses,
    EntropySource& entropy, std::span<const std::optional<Address>> alternate_addresses = {});

// Ignores whitespace around `text`. An error never quotes the text.
Result<ConnectToken> parse_connect_token(std::string_view text);

// Authenticates and decrypts ConnectToken::sealed. Returns kInvalidArgument if it is malformed,
// kNotFound for an unknown key id, and kUnauthenticated if it is forged. The caller checks the
// times, the match, the build and that the token is unused.
Result<OpenedToken> open_connect_token(const Keyring& keyring, ByteSpan sealed);

enum class TokenTimeliness : std::uint8_t {
  kValid,
  kExpired,         // `now` is past `expiry_time + kTokenClockTolerance`.
  kIssuedInFuture,  // The issuer's clock is ahead by more than kTokenClockTolerance.
};

[[nodiscard]] TokenTimeliness check_token_times(const TokenClaims& claims, WallTime now);

// Returns a token's session secret, or nullopt if `keyring` lacks `key_id`.
[[nodiscard]] std::optional<Secret> derive_session_secret(const Keyring& keyring, KeyId key_id,
                                                          const TokenId& token_id);

}  // namespace tickwire
