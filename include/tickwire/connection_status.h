// The state and the measurements of a client's connection.
#pragma once

#include <cstdint>
#include <string_view>

#include "tickwire/address.h"
#include "tickwire/types.h"

namespace tickwire {

enum class ConnectionState : std::uint8_t {
  kConnecting,
  kConnected,
  kReconnecting,  // The primary is silent, and the client is probing all replicas.
  kDisconnected,  // Final. To rejoin, connect a new client with a new token.
};

// The values are sent on the wire and mirrored in the C API, so they may only be appended.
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
  // Reported by the server.
  kViewTooLarge,
  kPathMtuTooSmall,
  kMatchFailed,  // Like kMatchAborted, but the client may lack the last saved events.
};
inline constexpr DisconnectReason kLastDisconnectReason = DisconnectReason::kMatchFailed;

// These return the name in snake case, such as "match_full".
[[nodiscard]] std::string_view to_string(ConnectionState state);
[[nodiscard]] std::string_view to_string(DisconnectReason reason);
// Returns one sentence that explains `reason` to a developer.
[[nodiscard]] std::string_view describe_reason(DisconnectReason reason);

struct ConnectionStats {
  Duration round_trip_time{};  // Smoothed.
  double downlink_loss = 0;    // The recent share of lost datagrams, from 0 to 1.
  Term term = 0;
  Address primary_address;
  bool is_link_too_slow = false;  // The link cannot carry 20 snapshots per second.
  std::size_t unacknowledged_input_count = 0;
  // Counters. Bytes are UDP payload.
  std::uint64_t sent_datagram_count = 0;
  std::uint64_t sent_byte_count = 0;
  std::uint64_t received_datagram_count = 0;
  std::uint64_t received_byte_count = 0;
  std::uint64_t rejected_datagram_count = 0;  // Malformed, forged or replayed.
};

}  // namespace tickwire
