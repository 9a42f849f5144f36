// The phases of a run: warm-up, measurement, drain.
#pragma once

#include <cmath>

#include "scenario/scenario.h"
#include "scenario/time_interval.h"

namespace tickwire {

// Clients must resume within this time of a fault of their primary, and are excluded until then.
inline constexpr Duration kPrimaryFaultTimeout = 2s;

// Returns the part of a run that the lag figures cover. The drain follows it.
inline TimeInterval get_measured_interval(const Scenario& scenario, TimePoint start_time) {
  const TimePoint warm_time = start_time + from_seconds(scenario.warmup_s);
  return {warm_time, warm_time + from_seconds(scenario.duration_s)};
}

// Includes the players of join storms, once each.
inline std::size_t count_requested_players(const Scenario& scenario) {
  auto match_count = static_cast<std::size_t>(scenario.match.count);
  for (const Fault& fault : scenario.faults) {
    match_count += fault.action == FaultAction::kJoinStorm ? fault.count : 0;
  }
  return match_count * scenario.match.player_count;
}

// Returns the width of a TimelineBin: whole seconds, and so wide that a long run needs few.
inline Duration get_timeline_step(const Scenario& scenario) {
  constexpr double kMaxBinCount = 240;
  return from_seconds(std::ceil((scenario.warmup_s + scenario.duration_s) / kMaxBinCount));
}

}  // namespace tickwire
