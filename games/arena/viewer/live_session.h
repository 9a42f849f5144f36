// Plays or watches a running match with keyboard and mouse.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "arena/viewer/canvas.h"
#include "tickwire/link_model.h"

namespace arena {

struct LiveOptions {
  std::string token;
  std::optional<tickwire::LinkOptions> added_link{};
  // Bound to the K key, if set.
  std::function<tickwire::Status()> kill_primary{};
};

// Returns when the window is closed. Fails if the connection ends before the match does.
tickwire::Status run_live_session(Canvas& canvas, const LiveOptions& options);

}  // namespace arena
