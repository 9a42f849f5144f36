#pragma once

#include "tickwire/replay.h"

namespace tickwire {

// Returns a demo of what the server had for `player_id`, from the first tick of `replay` onwards at
// which that viewer has a seat, until it leaves the seat or the saved ticks end. Advances `replay`.
Result<Bytes> export_demo(Replay& replay, const std::string& player_id);

}  // namespace tickwire
