// The sequence of worlds that codec_bench encodes.
#pragma once

#include <filesystem>
#include <functional>

#include "tickwire/parameters.h"
#include "tickwire/relevance.h"

namespace tickwire {

struct WorldSource {
  std::shared_ptr<const RelevanceRule> rule;
  // Returns the next tick, or null after the last. The first call returns a world.
  std::function<const World*()> advance;
};

enum class TraceFormat : std::uint8_t { kSynthetic, kOpenArena };

// Reads a CSV file with one row per object and tick. Client `n` views from the `n`-th player.
Result<WorldSource> open_trace(const std::filesystem::path& path, TraceFormat format,
                               bool is_nearby, std::size_t client_count);

// Lets bots play the arena game, and returns `tick_count` ticks that follow a warm-up.
Result<WorldSource> start_arena(const ParameterValues& parameters, std::size_t client_count,
                                std::size_t tick_count);

}  // namespace tickwire
