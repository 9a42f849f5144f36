// Commands that provoke faults in any game. A match interprets them only if its spec has
// `allows_fault_injection`; otherwise they reach the game like any other command.
#pragma once

#include <string>
#include <string_view>

#include "match/fault_injection.h"

namespace tickwire {

inline constexpr std::size_t kInjectedEventBytes = 16;

// Returns a backend command that emits `event_count` events to everyone in one tick. Events past
// three quarters of kMaxEventsPerTick are left out.
[[nodiscard]] std::string make_event_storm_command(std::size_t event_count);

// A player command that raises SIGSEGV, or calls the match's CrashHook, where the game would handle
// the command.
inline constexpr std::string_view kCrashCommand = "$tickwire:crash";

}  // namespace tickwire
