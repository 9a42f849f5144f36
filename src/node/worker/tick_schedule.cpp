#include "node/worker/tick_schedule.h"

#include <algorithm>
#include <vector>

namespace tickwire {

TimePoint choose_start_time(std::span<const TimePoint> tick_times, int tick_rate, TimePoint now) {
  const Duration period = get_tick_offset(1, tick_rate);
  std::vector<Duration> phases;
  for (const TimePoint time : tick_times) {
    phases.push_back(((time - now) % period + period) % period);
  }
  std::ranges::sort(phases);
  Duration previous = phases.back() - period;
  Duration widest_gap{};
  Duration best_phase{};
  for (const Duration phase : phases) {
    if (phase - previous > widest_gap) {
      widest_gap = phase - previous;
      best_phase = previous + widest_gap / 2;
    }
    previous = phase;
  }
  return now + (best_phase + period) % period;
}

}  // namespace tickwire
