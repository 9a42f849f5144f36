// The points at which a test can inject faults into a match whose spec has
// `allows_fault_injection`. test_support/fault_commands.h has the implementation.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string_view>

#include "tickwire/schema.h"

namespace tickwire {

class Simulation;

// No schema declares this type.
inline constexpr EventType kInjectedEventType{0xffff};

// No command injects kCrashOnOtherThread, so only a FaultHook gets it.
enum class GameFault : std::uint8_t { kCrash, kKill, kHang, kCrashOnOtherThread };

// Replaces the SIGSEGV, SIGKILL or endless loop of an injected fault. If it returns, the tick
// fails.
using FaultHook = std::function<void(GameFault fault)>;

// Each function returns false, and does nothing, for a command that belongs to the game.
struct FaultCommandHandlers {
  bool (*run_backend_command)(Simulation& simulation, std::string_view command);
  bool (*run_player_command)(Simulation& simulation, std::string_view command);
};

// One per process, so that nodes, replays and checks need no parameter for it. It stays null in a
// program that links only tickwire::node.
inline std::atomic<const FaultCommandHandlers*> fault_command_handlers = nullptr;

}  // namespace tickwire
