// Commands that provoke faults in any game. A match interprets them only if its spec has
// `allows_fault_injection`; otherwise they reach the game like any other command.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "tickwire/schema.h"

namespace tickwire {

// No schema declares this type.
inline constexpr EventType kInjectedEventType{0xffff};
inline constexpr std::size_t kInjectedEventBytes = 16;

// Returns a backend command that emits `event_count` events to everyone in one tick. Events past
// three quarters of kMaxEventsPerTick are left out.
[[nodiscard]] std::string make_event_storm_command(std::size_t event_count);
// Returns the event count, or nullopt for any other command.
[[nodiscard]] std::optional<std::size_t> parse_event_storm_command(std::string_view command);

// A player command that calls the crash hook where the game would handle the command.
inline constexpr std::string_view kCrashCommand = "$tickwire:crash";

// If the hook returns, the tick fails as if the game had thrown.
using CrashHook = std::function<void()>;

// The default hook. Sends SIGSEGV to the calling thread.
void raise_segmentation_fault();

}  // namespace tickwire
