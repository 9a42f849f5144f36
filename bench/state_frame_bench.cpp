// The cost and size of a tick with each kind of frame, on the primary and on a standby, for the
// default arena and for one that saves changing floats. Matches take turns, as on a loaded worker,
// so each starts with cold caches.
#include <benchmark/benchmark.h>

#include <chrono>

#include "support/arena_match.h"

namespace tickwire {
namespace {

constexpr std::size_t kMatchCount = 12;
constexpr int kWarmUpTickCount = 300;

template <class Function>
double measure_microseconds(Function function) {
  const auto start_time = std::chrono::steady_clock::now();
  function();
  return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start_time)
      .count();
}

// A standby and a second primary repeat the ticks of `source`, whose time includes its bots.
struct ReplicatedMatch {
  ReplicatedMatch(bool uses_floats, std::uint64_t seed)
      : source({{"float_physics", uses_floats}}, 64, seed) {
    source.add_bots(64);
    source.run_ticks(kWarmUpTickCount);
    const Bytes checkpoint = *source.get_match().save_checkpoint();
    primary = *Match::load(source.get_game(), checkpoint);
    standby = *Match::load(source.get_game(), checkpoint);
  }

  arena::ArenaMatch source;
  std::unique_ptr<Match> primary;
  std::unique_ptr<Match> standby;
  Frame frame;
  Bytes bytes;
};

void replicate_ticks(benchmark::State& state) {
  std::vector<std::unique_ptr<ReplicatedMatch>> matches;
  for (std::uint64_t seed = 1; seed <= kMatchCount; ++seed) {
    matches.push_back(std::make_unique<ReplicatedMatch>(state.range(1) != 0, seed));
  }
  const auto add_mean = [&](const char* name, auto value) {
    benchmark::Counter& counter = state.counters[name];
    counter = {counter.value + static_cast<double>(value) / kMatchCount,
               benchmark::Counter::kAvgIterations};
  };
  for ([[maybe_unused]] auto iteration : state) {
    for (const auto& match : matches) {
      match->frame = match->source.step();
      match->frame.kind = static_cast<FrameKind>(state.range(0));
      match->bytes.clear();
    }
    for (const auto& match : matches) {
      add_mean("primary_us", measure_microseconds([&] {
                 check(match->primary->produce_frame(match->frame).is_ok(), "the tick has failed");
                 encode_frame(match->frame, match->bytes);
               }));
      add_mean("frame_bytes", match->bytes.size());
      add_mean("world_bytes", match->frame.state_change.world_delta.size());
    }
    for (const auto& match : matches) {
      add_mean("standby_us", measure_microseconds([&] {
                 check(decode_frame(match->bytes, match->frame).is_ok() &&
                           match->standby->apply_frame(match->frame).is_ok(),
                       "the standby has diverged");
               }));
    }
  }
}
BENCHMARK(replicate_ticks)
    ->ArgNames({"state_frames", "float_physics"})
    ->ArgsProduct({{0, 1}, {0, 1}})
    ->Iterations(500)
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace tickwire
