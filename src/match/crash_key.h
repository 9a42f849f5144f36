// Names what a game was handling when it crashed, in the 16 bits of a PlayerIndex. The match's
// record carries that to the next primary, which refuses the same request for kCrashWindow.
#pragma once

#include <string_view>

#include "tickwire/types.h"

namespace tickwire {

enum class CrashSite : std::uint8_t {
  kJoin,     // Game::handle_join. The name is the player id.
  kInput,    // An input or a command of a seated player. The name is the player id.
  kRequest,  // A request of the backend. The name is the command, a kick's player id, or
             // kEndRequestName.
  kSuspect,  // A player's join, input or command that may not be the cause. The name is the player
             // id, because a repeated join may get another seat.
};

inline constexpr std::string_view kEndRequestName = "$tickwire:end";

// The key is neither a seat nor kNoPlayer, and the keys of two sites always differ.
[[nodiscard]] PlayerIndex make_crash_key(CrashSite site, std::string_view name);
[[nodiscard]] bool has_crash_site(PlayerIndex key, CrashSite site);

// The key for a crash during the call of `seat` that other code of the game may have caused. It is
// no seat, and no key of a CrashSite. Returns kNoPlayer if `seat` is the key of a request.
[[nodiscard]] PlayerIndex make_suspect_key(PlayerIndex seat);
// Returns the seat of a key from `make_suspect_key`, and kNoPlayer for any other key.
[[nodiscard]] PlayerIndex get_suspect_seat(PlayerIndex key);

}  // namespace tickwire
