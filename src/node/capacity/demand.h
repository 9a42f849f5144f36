// Work per second, independent of what it costs on this machine.
#pragma once

#include <array>

#include "transport/admission.h"

namespace tickwire {

// A worker's rate limit is any whole number of snapshots per second from kMinSnapshotRate to this.
inline constexpr int kMaxSnapshotRateLimit = kMaxTickRate;

struct Demand {
  double primary_ticks = 0;
  double standby_ticks = 0;
  std::array<double, kMaxTickRate + 1> session_counts{};  // Indexed by the tick rate.

  void add_primary(int tick_rate, std::size_t session_count);
  void add_standby(int tick_rate) { standby_ticks += tick_rate; }
  void add_sessions(int tick_rate, std::size_t session_count);
  // Adds `factor` times `other`.
  void add_demand(const Demand& other, double factor = 1);

  [[nodiscard]] double count_snapshots(int rate_limit) const;
  [[nodiscard]] double count_session_ticks() const {
    return count_snapshots(kMaxSnapshotRateLimit);
  }
  // Returns the highest tick rate of any session, or kMinTickRate.
  [[nodiscard]] int get_max_tick_rate() const;
};

}  // namespace tickwire
