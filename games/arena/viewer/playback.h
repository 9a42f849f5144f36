// Shows a match from its journals.
#pragma once

#include "arena/viewer/canvas.h"
#include "tickwire/replay.h"

namespace arena {

// Plays from the current tick of `replay`, and returns when the window is closed.
tickwire::Status run_playback(Canvas& canvas, tickwire::Replay& replay);

}  // namespace arena
