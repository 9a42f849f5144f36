// Commands that provoke faults in any game. A match interprets them only if its spec has
// `allows_fault_injection`; otherwise they reach the game like any other command.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "match/fault_injection.h"

namespace tickwire {

// Until this call, the process refuses a match with `allows_fault_injection`. Thread-safe.
void install_fault_commands();

inline constexpr std::size_t kInjectedEventBytes = 16;

// Returns a backend command that emits `event_count` events to everyone in one tick. Events past
// three quarters of kMaxEventsPerTick are left out.
[[nodiscard]] std::string make_event_storm_command(std::size_t event_count);

// Player commands that raise SIGSEGV, raise SIGKILL and loop forever where the game would handle
// the command, unless the game has a FaultHook.
inline constexpr std::string_view kCrashCommand = "$tickwire:crash";
inline constexpr std::string_view kKillCommand = "$tickwire:kill";
inline constexpr std::string_view kHangCommand = "$tickwire:hang";
inline constexpr std::array kFaultCommands{kCrashCommand, kKillCommand,
                                           kHangCommand};  // By GameFault.

}  // namespace tickwire
