// The CPU time of one arena tick on a standby: the game's calls, with the state hash and the rewind
// history that Match adds to them.
#include <benchmark/benchmark.h>

#include "support/arena_match.h"

namespace {

void apply_arena_frames(benchmark::State& state) {
  constexpr int kFrameCount = 600;
  arena::ArenaMatch primary({{"float_physics", state.range(0) != 0}});
  primary.add_bots(64);
  primary.run_ticks(300);
  const tickwire::Bytes checkpoint = *primary.get_match().save_checkpoint();
  std::vector<tickwire::Frame> frames(kFrameCount);
  for (tickwire::Frame& frame : frames) {
    frame = primary.step();
  }
  while (state.KeepRunningBatch(kFrameCount)) {
    state.PauseTiming();
    const auto standby = *tickwire::Match::load(primary.get_game(), checkpoint);
    state.ResumeTiming();
    for (const tickwire::Frame& frame : frames) {
      tickwire::check(standby->apply_frame(frame).is_ok(), "the standby has diverged");
    }
  }
}

BENCHMARK(apply_arena_frames)->ArgName("float_physics")->Arg(0)->Arg(1);

}  // namespace
