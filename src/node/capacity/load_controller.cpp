#include "node/capacity/load_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tickwire {
namespace {

// Above this projected load, the rate falls without waiting for a measurement to confirm it.
constexpr double kMaxUnconfirmedLoad = 1.05;
// At the minimum rate, new work is admitted up to kNormalLoad, and promised work up to kMaxLoad.
constexpr double kMaxLoad = 0.9;
constexpr double kNormalLoad = 0.8;
// The same with what the failure of another machine would add.
constexpr double kMaxLoadAfterTakeover = 0.91;
constexpr double kNormalLoadAfterTakeover = 0.85;
// A busy worker saves up to a quarter of its load, so the two thresholds are further apart than
// that.
constexpr double kBusyStartLoad = 0.7;
constexpr double kBusyEndLoad = 0.47;
constexpr Duration kRaiseDelay = 500ms;
// Every refusal sets the lowest rate, and refusals come in series. So that the rate does not
// oscillate, it stays there for this long, unless kRefusalReleaseHeadroom for new work appears.
constexpr Duration kRefusalHoldDuration = 30s;
constexpr double kRefusalReleaseHeadroom = 0.15;
constexpr double kAveragingSeconds = 1;
// A longer sample is a pause of the process, not work.
constexpr Duration kMaxSample = 50ms;
// Joins of this share of the sessions within one update are a wave. Once their one-time work is
// done, most samples are discarded, and new ones are taken for kSettleDuration.
constexpr double kMinJoinWaveShare = 0.01;
constexpr Duration kJoinDuration = 200ms;
constexpr Duration kSettleDuration = 300ms;
constexpr double kKeptShareAfterJoinWave = 0.1;
// A wave that multiplies the sessions by this within that time consists mostly of one-time work.
constexpr double kMinInflatingGrowth = 1.5;
constexpr Duration kMaxInflatedTime = 1500ms;
constexpr double kCalibrationTickCount = 6;
// Messages and wake-ups of one replica tick, in units of one received client datagram.
constexpr double kMessagesPerReplicaTick = 12;

double count_messages(const Demand& demand) {
  return demand.session_ticks + kMessagesPerReplicaTick * demand.replica_ticks;
}

// Returns the load that work of `priority` may add to `load`. All are at the minimum rate.
double get_headroom(double load, WorkPriority priority, double takeover_load) {
  switch (priority) {
    case WorkPriority::kNewWork:
      return std::min(kNormalLoad, kNormalLoadAfterTakeover - takeover_load) - load;
    case WorkPriority::kPromisedWork:
      return std::min(kMaxLoad, kMaxLoadAfterTakeover - takeover_load) - load;
    case WorkPriority::kEssentialWork:
      break;
  }
  return 1 - load;
}

}  // namespace

void Demand::add_replica(int tick_rate, std::size_t session_count) {
  replica_ticks += tick_rate;
  add_sessions(tick_rate, session_count);
}

void Demand::add_sessions(int tick_rate, std::size_t session_count) {
  const auto count = static_cast<double>(session_count);
  session_ticks += count * tick_rate;
  for (int limit = 0; limit <= kMaxSnapshotRateLimit; ++limit) {
    snapshots[limit] += static_cast<float>(count) * static_cast<float>(std::min(tick_rate, limit));
  }
}

Demand& Demand::operator+=(const Demand& other) {
  replica_ticks += other.replica_ticks;
  session_ticks += other.session_ticks;
  std::ranges::transform(snapshots, other.snapshots, snapshots.begin(), std::plus());
  return *this;
}

void LoadController::record_activity(Activity activity, Duration duration, std::size_t unit_count) {
  duration = std::min(duration, kMaxSample);
  UnitCost& cost = activity == Activity::kSimulation ? simulation_cost_ : snapshot_cost_;
  cost.add_samples(to_seconds(duration), static_cast<double>(unit_count));
  activity_time_ += duration;
}

void LoadController::record_busy_time(Duration duration) { busy_time_ += duration; }

void LoadController::update(const Demand& current, const Demand& promised, TimePoint now) {
  const double elapsed_seconds = to_seconds(now - last_update_time_);
  // A much longer interval was idle or paused, and says nothing about the cost of messages.
  if (current.session_ticks > 0 && now - last_update_time_ < 3 * kUpdateInterval) {
    // With few sessions this time is mostly the seeding of new matches, so it gets little weight.
    const double weight = current.session_ticks / count_messages(current);
    message_cost_.add_samples(
        weight * to_seconds(std::clamp(busy_time_ - activity_time_, Duration(0), kMaxSample)),
        current.session_ticks * elapsed_seconds);
  }
  const double decay = std::exp(-elapsed_seconds / kAveragingSeconds);
  if (elapsed_seconds > 0) {
    interval_loads_ = {std::min(to_seconds(busy_time_) / elapsed_seconds, 1.0), interval_loads_[0]};
    measured_load_ = std::lerp(interval_loads_[0], measured_load_, decay);
  }
  const double kept_share = track_join_wave(current, now);
  for (UnitCost* cost : {&simulation_cost_, &snapshot_cost_, &message_cost_}) {
    cost->seconds *= decay * kept_share;
    cost->unit_count *= decay * kept_share;
    cost->measured_seconds *= decay;
  }
  busy_time_ = activity_time_ = {};
  last_update_time_ = now;
  current_ = current;
  promised_ = promised;
  is_busy_ = get_full_rate_load(current) > (is_busy_ ? kBusyEndLoad : kBusyStartLoad);
  lower_rate_to_fit(now);
  raise_rate_if_stable(now);
}

double LoadController::track_join_wave(const Demand& current, TimePoint now) {
  const double joined_session_ticks = std::exchange(joined_session_ticks_, 0);
  if (joined_session_ticks > kMinJoinWaveShare * current.session_ticks) {
    if (now >= settle_time_) {
      wave_start_time_ = now;
      wave_start_session_ticks_ = current.session_ticks - joined_session_ticks;
    }
    discard_time_ = now + kJoinDuration;
    settle_time_ = discard_time_ + kSettleDuration;
  }
  if (now < discard_time_) {
    return 1;
  }
  discard_time_ = kNever;
  return kKeptShareAfterJoinWave;
}

double LoadController::project_load(const Demand& demand, int rate_limit) const {
  return demand.replica_ticks * simulation_cost_.get_seconds() +
         count_messages(demand) * message_cost_.get_seconds() +
         demand.snapshots[rate_limit] * snapshot_cost_.get_seconds();
}

int LoadController::find_rate_limit(double max_load) const {
  int limit = kMaxSnapshotRateLimit;
  while (limit > kMinSnapshotRate && project_load(current_, limit) > max_load) {
    --limit;
  }
  return limit;
}

// A stall or a wave of seeds raises the mean costs for a second after it has ended, when a lower
// rate no longer helps. So a small excess counts only while the worker is saturated.
void LoadController::lower_rate_to_fit(TimePoint now) {
  const bool is_saturated = std::ranges::min(interval_loads_) > kMaxSustainedLoad;
  if (rate_limit_ > find_rate_limit(is_saturated ? kMaxSustainedLoad : kMaxUnconfirmedLoad)) {
    rate_limit_ = find_rate_limit(kMaxSustainedLoad);
    earliest_raise_time_ = now + kRaiseDelay;
  }
}

// A snapshot costs more at a lower rate, so one raise falls short, and the next ones converge.
void LoadController::raise_rate_if_stable(TimePoint now) {
  const int limit = find_rate_limit(kMaxLoadAfterRaise);
  const bool is_held =
      now < refusal_hold_end_time_ &&
      get_headroom(project_load(promised_, kMinSnapshotRate), WorkPriority::kNewWork,
                   refusal_takeover_load_) < kRefusalReleaseHeadroom;
  if (limit <= rate_limit_ || is_held) {
    earliest_raise_time_ = now + kRaiseDelay;
  } else if (now >= earliest_raise_time_) {
    rate_limit_ = limit;
    earliest_raise_time_ = now + kRaiseDelay;
  }
}

bool LoadController::has_capacity(const Demand& addition, WorkPriority priority,
                                  const LoadReserve& reserve) const {
  // Empty seats do not keep a running match from replacing a standby.
  Demand demand = priority == WorkPriority::kNewWork ? promised_ : current_;
  demand += addition;
  demand += reserve.standbys;
  return can_fit(demand, priority, reserve.takeover_load);
}

// A worker that can serve everything at the full rate is not overloaded, so it keeps no slack.
bool LoadController::can_fit(const Demand& demand, WorkPriority priority,
                             double takeover_load) const {
  const double slack = get_full_rate_load(demand) > kMaxSustainedLoad ? takeover_load : 0;
  return get_headroom(project_load(demand, kMinSnapshotRate), priority, slack) >= 0;
}

bool LoadController::admit(const Demand& addition, WorkPriority priority, TimePoint now,
                           const LoadReserve& reserve) {
  if (!has_capacity(addition, priority, reserve)) {
    refuse(now, reserve.takeover_load);
    return false;
  }
  promised_ += addition;
  if (priority != WorkPriority::kNewWork) {
    current_ += addition;
  }
  return true;
}

bool LoadController::admit_player(int tick_rate, TimePoint now, double takeover_load) {
  Demand demand = current_;
  demand.add_sessions(tick_rate, 1);
  // A join cannot wait for the costs to settle, and inflated costs must not withdraw a seat.
  if (!is_settled() && now - wave_start_time_ < kMaxInflatedTime &&
      demand.session_ticks > kMinInflatingGrowth * wave_start_session_ticks_) {
    takeover_load = 0;
  }
  if (!can_fit(demand, WorkPriority::kPromisedWork, takeover_load)) {
    refuse(now, takeover_load);
    return false;
  }
  current_ = demand;
  joined_session_ticks_ += tick_rate;
  lower_rate_to_fit(now);
  return true;
}

void LoadController::refuse(TimePoint now, double takeover_load) {
  refusal_takeover_load_ = takeover_load;
  rate_limit_ = kMinSnapshotRate;
  refusal_hold_end_time_ = now + kRefusalHoldDuration;
  earliest_raise_time_ = now + kRaiseDelay;
}

bool LoadController::is_calibrated() const {
  return simulation_cost_.unit_count >= kCalibrationTickCount;
}

double LoadController::get_full_rate_load(const Demand& demand) const {
  return project_load(demand, kMaxSnapshotRateLimit);
}

double LoadController::get_spare_capacity() const {
  return std::max(kNormalLoad - get_promised_load(), 0.0);
}

}  // namespace tickwire
