// How the fork server learns of the end of its game processes, and ends what they have started. It
// is a subreaper, so each process whose parent has ended becomes its child.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>

#include "runtime/game/game_notice.h"

namespace tickwire {

struct ChildExit {
  pid_t pid = 0;
  GameNotice notice;  // kExited or kEndedFromOutside.
  std::uint64_t peak_resident_bytes = 0;
};

// Returns nullopt if no child has ended. Never blocks.
std::optional<ChildExit> reap_child();

// Marks the calling process as a game, and each process that descends from it as that game's.
void mark_game_process();
// Kills each child that descends from a game for whose process id `is_running` returns false.
void kill_orphans(const std::function<bool(pid_t game_pid)>& is_running);
// Kills and reaps all descendants. Gives up at `deadline`, because some process may ignore SIGKILL.
void end_descendants(TimePoint deadline);

}  // namespace tickwire
