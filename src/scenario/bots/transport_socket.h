// A bot's socket that is the transport of UdpClient: its sockets, their renewal, and the fallback
// to WebSocket. The link model is above it, as the `added_link` of a UdpClient is.
#pragma once

#include "scenario/bots/player_group.h"

namespace tickwire {

// Fails if no socket can be opened.
Result<std::unique_ptr<PlayerSocket>> open_transport_socket(const Address& first_destination);

}  // namespace tickwire
