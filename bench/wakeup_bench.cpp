// The CPU time of one timed wait of 500 us, and how late it ends, by timer slack in nanoseconds.
// journal/worker-loop.md has the results.
#include <benchmark/benchmark.h>
#include <sys/prctl.h>

#include "common/histogram.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

void wait_for_timer(benchmark::State& state) {
  prctl(PR_SET_TIMERSLACK, state.range(0));
  const WakeupEvent wakeup;
  Histogram delays_us;
  for ([[maybe_unused]] auto iteration : state) {
    const TimePoint deadline = read_monotonic_clock() + 500us;
    std::ignore = wakeup.wait_until(deadline);
    delays_us.record(1000 * to_milliseconds(read_monotonic_clock() - deadline));
  }
  state.counters["late_p50_us"] = delays_us.get_percentile(0.5);
}

BENCHMARK(wait_for_timer)->Arg(1)->Arg(50000)->Iterations(1000)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace tickwire
