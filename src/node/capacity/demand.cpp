#include "node/capacity/demand.h"

#include <algorithm>

namespace tickwire {

void Demand::add_primary(int tick_rate, std::size_t session_count) {
  primary_ticks += tick_rate;
  add_sessions(tick_rate, session_count);
}

// A request's demand is computed before its spec is validated, so `tick_rate` may be out of range.
void Demand::add_sessions(int tick_rate, std::size_t session_count) {
  session_counts[std::clamp(tick_rate, kMinTickRate, kMaxTickRate)] +=
      static_cast<double>(session_count);
}

void Demand::add_demand(const Demand& other, double factor) {
  primary_ticks += factor * other.primary_ticks;
  standby_ticks += factor * other.standby_ticks;
  for (int tick_rate = kMinTickRate; tick_rate <= kMaxTickRate; ++tick_rate) {
    session_counts[tick_rate] += factor * other.session_counts[tick_rate];
  }
}

double Demand::count_snapshots(int rate_limit) const {
  double count = 0;
  for (int tick_rate = kMinTickRate; tick_rate <= kMaxTickRate; ++tick_rate) {
    count += session_counts[tick_rate] * std::min(tick_rate, rate_limit);
  }
  return count;
}

int Demand::get_max_tick_rate() const {
  int tick_rate = kMaxTickRate;
  while (tick_rate > kMinTickRate && session_counts[tick_rate] <= 0) {
    --tick_rate;
  }
  return tick_rate;
}

}  // namespace tickwire
