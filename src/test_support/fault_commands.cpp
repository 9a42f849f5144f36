#include "test_support/fault_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <optional>

#include "match/simulation.h"

namespace tickwire {
namespace {

constexpr std::string_view kEventStormPrefix = "$tickwire:event_storm:";
// Leaves capacity for the game's own events.
constexpr std::size_t kMaxStormEventCount = kMaxEventsPerTick * 3 / 4;

// Returns the event count, or nullopt for any other command.
std::optional<std::size_t> parse_event_storm_command(std::string_view command) {
  if (!command.starts_with(kEventStormPrefix)) {
    return std::nullopt;
  }
  std::size_t event_count = 0;
  const char* const end = command.data() + command.size();
  const auto [position, error] =
      std::from_chars(command.data() + kEventStormPrefix.size(), end, event_count);
  return error == std::errc() && position == end ? std::optional(event_count) : std::nullopt;
}

bool run_event_storm_command(Simulation& simulation, std::string_view command) {
  const std::optional<std::size_t> event_count = parse_event_storm_command(command);
  if (!event_count) {
    return false;
  }
  const Frame& outputs = simulation.get_outputs();
  for (std::size_t index = 0; index < *event_count && outputs.events.size() < kMaxStormEventCount;
       ++index) {
    // Random payloads, so that no compression makes these events cheaper than real ones.
    Random random(outputs.first_event + outputs.events.size());
    const std::array payload{random.draw_bits(), random.draw_bits()};
    static_assert(sizeof payload == kInjectedEventBytes);
    simulation.append_event(kInjectedEventType, std::as_bytes(std::span(payload)), {});
  }
  return true;
}

bool run_fault_command(Simulation& simulation, std::string_view command) {
  const auto* const entry = std::ranges::find(kFaultCommands, command);
  if (entry == kFaultCommands.end()) {
    return false;
  }
  const auto fault = static_cast<GameFault>(entry - kFaultCommands.begin());
  if (const FaultHook& hook = simulation.get_fault_hook()) {
    hook(fault);
  } else if (fault == GameFault::kHang) {
    for (volatile bool is_looping = true; is_looping;) {
    }
  } else {
    std::raise(fault == GameFault::kCrash ? SIGSEGV : SIGKILL);
  }
  simulation.record_error(
      fmt::format("player {} sent the command {}", simulation.get_executing_player(), command));
  return true;
}

}  // namespace

void install_fault_commands() {
  static constexpr FaultCommandHandlers kHandlers{.run_backend_command = run_event_storm_command,
                                                  .run_player_command = run_fault_command};
  fault_command_handlers = &kHandlers;
}

std::string make_event_storm_command(std::size_t event_count) {
  return std::string(kEventStormPrefix) + std::to_string(event_count);
}

}  // namespace tickwire
