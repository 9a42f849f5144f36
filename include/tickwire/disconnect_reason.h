// Why a server refused a client, or why a connection ended.
#pragma once

#include <cstdint>
#include <string_view>

namespace tickwire {

// The values are part of the wire protocol: append only.
enum class DisconnectReason : std::uint8_t {
  kNone,
  // Refusals.
  kProtocolMismatch,
  kInvalidToken,
  kTokenExpired,
  kTokenIssuedInFuture,
  kTokenAlreadyUsed,
  kSchemaMismatch,
  kBuildMismatch,
  kMatchNotFound,
  kMatchFull,
  kOverloaded,
  kRoleMismatch,
  // Ends of a session that the server reports.
  kMatchEnded,
  kMatchAborted,
  kKicked,
  kCrashedGame,
  kReplaced,
  kTooFarBehind,
  kTimedOut,
  // Ends that the client decides.
  kConnectTimedOut,
  kClosedByClient,
  kProtocolError,
};
inline constexpr DisconnectReason kLastDisconnectReason = DisconnectReason::kProtocolError;

// Returns the name of `reason` in snake case, such as "token_expired".
[[nodiscard]] std::string_view to_string(DisconnectReason reason);
// Returns one sentence that explains `reason` to a developer.
[[nodiscard]] std::string_view describe_reason(DisconnectReason reason);

}  // namespace tickwire
