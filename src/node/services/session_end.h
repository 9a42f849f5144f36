#pragma once

#include "node/services/player_link.h"
#include "tickwire/connection_status.h"

namespace tickwire {

// A primary's account of a session that it has ended.
struct SessionEnd {
  std::string match_id;
  std::string player_id;
  PlayerIndex seat = 0;
  DisconnectReason reason = DisconnectReason::kNone;
  Tick join_tick = 0;
  Tick end_tick = 0;
  PlayerLink link;

  TICKWIRE_FIELDS(match_id, player_id, seat, reason, join_tick, end_tick, link)
};

}  // namespace tickwire
