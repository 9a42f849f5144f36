#include "match/fault_injection.h"

#include <charconv>
#include <csignal>

namespace tickwire {
namespace {

constexpr std::string_view kEventStormPrefix = "$tickwire:event_storm:";

}  // namespace

std::string make_event_storm_command(std::size_t event_count) {
  return std::string(kEventStormPrefix) + std::to_string(event_count);
}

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

void raise_segmentation_fault() { std::raise(SIGSEGV); }

}  // namespace tickwire
