#include "tickwire/connection_status.h"

#include <array>

#include "common/enum_index.h"

namespace tickwire {
namespace {

struct ReasonText {
  std::string_view name;
  std::string_view description;
};

constexpr auto kReasonTexts = std::to_array<ReasonText>({
    {"none", "The connection has not ended."},
    {"protocol_mismatch", "The client and the server use different wire protocol versions."},
    {"invalid_token", "The connect token is damaged, or its key is unknown to the servers."},
    {"token_expired", "The connect token has expired."},
    {"token_issued_in_future", "The issuer's wall clock is ahead of the server's wall clock."},
    {"token_already_used", "The connect token has already started another session."},
    {"schema_mismatch", "The client's schema differs from the schema of the match."},
    {"build_mismatch", "The build of the client or the token differs from the build of the match."},
    {"match_not_found", "No server in the connect token hosts the token's match."},
    {"match_full", "The match has no free seat."},
    {"overloaded", "The server is overloaded and accepts no new players."},
    {"role_mismatch", "The player id has a seat in the other role, player or spectator."},
    {"match_ended", "The match has ended."},
    {"match_aborted", "The match was aborted because it could not continue."},
    {"kicked", "The game or the backend removed the player."},
    {"crashed_game", "An input or command of this player crashed the game."},
    {"replaced", "A client with a newer token for this player id took over the seat."},
    {"too_far_behind", "The client has too many unacknowledged events."},
    {"timed_out", "No datagram arrived within the session timeout."},
    {"connect_timed_out", "No server admitted the client within the connect timeout."},
    {"closed_by_client", "The client closed the connection."},
    {"protocol_error", "The client cannot decode the server's data, or its inputs have a gap."},
    {"view_too_large", "A snapshot of this client's view exceeds the limit of 1.5 MB."},
    {"path_mtu_too_small", "The network path drops UDP datagrams of 768 bytes, the minimum size."},
    {"match_failed", "The match was aborted, and its last saved events may not have arrived."},
});
static_assert(kReasonTexts.size() == static_cast<std::size_t>(kLastDisconnectReason) + 1);

const ReasonText& get_text(DisconnectReason reason) {
  return kReasonTexts.at(get_enum_index(reason));
}

}  // namespace

std::string_view to_string(ConnectionState state) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"connecting", "connected", "reconnecting", "disconnected"});
  return kNames.at(get_enum_index(state));
}

std::string_view to_string(DisconnectReason reason) { return get_text(reason).name; }

std::string_view describe_reason(DisconnectReason reason) { return get_text(reason).description; }

}  // namespace tickwire
