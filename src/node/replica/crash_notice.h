// What a primary whose game has crashed, or never returns, tells the next one.
#pragma once

#include <array>

#include "match/match.h"

namespace tickwire {

struct CrashCause {
  enum class Kind : std::uint8_t {
    kUnrelated,  // Another match, or an input that this replica has survived.
    kPlayer,     // An input that `player` will repeat.
    kUnknown,    // This match, outside any input of a player who has a seat here.
  };

  Kind kind = Kind::kUnrelated;
  PlayerIndex player = kNoPlayer;
};

using CrashNoticeBytes = std::array<std::byte, 19>;

// Safe in a signal handler on the thread that steps `match`. `is_attributed` attributes a
// crash to it even if it is not executing on this thread.
[[nodiscard]] CrashNoticeBytes make_crash_notice(const Match& match, bool is_attributed = false);
// Reads the notice of a former primary, whose last ticks may differ from those of `seats`.
[[nodiscard]] CrashCause find_crash_cause(ByteSpan notice, const SeatTable& seats);

}  // namespace tickwire
