#include "node/capacity/cost_model.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace tickwire {
namespace {

// The recent cost is the median of kRecentSampleCount samples, and the steady cost is the lower
// quartile of kSteadySampleCount samples.
constexpr std::size_t kRecentSampleCount = 7;
constexpr std::size_t kSteadySampleCount = 20;
// The first samples of any cost are mostly one-time work on cold memory.
constexpr std::size_t kCalibrationSampleCount = 3;
// An activity with a lower load than this consists mostly of fixed costs, such as wake-ups and
// cache misses, which do not scale with its units. Its samples are weighted towards the default
// cost.
constexpr double kMinRepresentativeLoad = 0.1;
constexpr Duration kSampleLifetime = 3s;

// Returns the quantile of the newest `max_count` samples, rounded down to a sample.
double get_quantile(const std::deque<double>& samples, std::size_t max_count, double quantile) {
  const std::size_t count = std::min(samples.size(), max_count);
  std::vector<double> sorted(samples.begin(), samples.begin() + static_cast<std::ptrdiff_t>(count));
  std::ranges::sort(sorted);
  return sorted[static_cast<std::size_t>(quantile * static_cast<double>(count - 1))];
}

}  // namespace

double UnitCosts::project_load(const Demand& demand, int rate_limit) const {
  return demand.primary_ticks * (primary_tick + replica_tick) +
         demand.standby_ticks * (standby_tick + replica_tick) +
         demand.count_session_ticks() * session_tick +
         demand.count_snapshots(rate_limit) * snapshot;
}

void CostModel::record_activity(Activity activity, Duration duration, std::size_t unit_count) {
  Meter& meter = get_meter(activity);
  meter.seconds += to_seconds(duration);
  meter.unit_count += static_cast<double>(unit_count);
}

void CostModel::update(const Demand& demand, TimePoint now) {
  const double elapsed_seconds = to_seconds(now - update_time_);
  if (elapsed_seconds <= 0) {
    return;
  }
  get_meter(Activity::kClientInput).unit_count = demand.count_session_ticks() * elapsed_seconds;
  // The time of an activity with a `unit_count` of 0, such as invalid datagrams on a worker without
  // sessions, counts as other work.
  double other_seconds = to_seconds(busy_time_);
  for (const Meter& meter : meters_) {
    other_seconds -= meter.unit_count > 0 ? meter.seconds : 0;
  }
  meters_.back().seconds = std::max(other_seconds, 0.0);
  meters_.back().unit_count += (demand.primary_ticks + demand.standby_ticks) * elapsed_seconds;
  for (Meter& meter : meters_) {
    if (meter.unit_count > 0) {
      take_sample(meter, elapsed_seconds);
      meter.expiry_time = now + kSampleLifetime;
    }
    meter.seconds = meter.unit_count = 0;
  }
  if (!is_calibrated()) {
    // A primary's tick costs at least as much as a standby's.
    recent_costs_.primary_tick = steady_costs_.primary_tick =
        std::max(UnitCosts().primary_tick, steady_costs_.standby_tick);
  }
  measured_load_ = std::lerp(std::min(to_seconds(busy_time_) / elapsed_seconds, 1.0),
                             measured_load_, std::exp(-elapsed_seconds));
  busy_time_ = {};
  update_time_ = now;
}

void CostModel::take_sample(Meter& meter, double elapsed_seconds) {
  // Ticks share no fixed costs, so their samples have full weight at any load.
  const bool is_tick =
      meter.cost == &UnitCosts::primary_tick || meter.cost == &UnitCosts::standby_tick;
  const double weight =
      is_tick ? 1 : std::min(meter.seconds / elapsed_seconds / kMinRepresentativeLoad, 1.0);
  // Tick costs settle quickly, and new matches wait for their calibration. The other costs are
  // inflated by the first joins for longer, so they start with samples of the default cost.
  if (meter.samples.empty() && !is_tick) {
    meter.samples.assign(kCalibrationSampleCount, steady_costs_.*meter.cost);
  }
  meter.samples.push_front(
      std::lerp(UnitCosts().*meter.cost, meter.seconds / meter.unit_count, weight));
  meter.samples.resize(std::min(meter.samples.size(), kSteadySampleCount));
  if (meter.samples.size() < kCalibrationSampleCount) {
    return;
  }
  recent_costs_.*meter.cost = get_quantile(meter.samples, kRecentSampleCount, 0.5);
  steady_costs_.*meter.cost =
      std::min(recent_costs_.*meter.cost, get_quantile(meter.samples, kSteadySampleCount, 0.25));
}

UnitCosts CostModel::get_unexpired_costs(TimePoint now) const {
  UnitCosts costs = steady_costs_;
  for (const Meter& meter : meters_) {
    if (now >= meter.expiry_time) {
      costs.*meter.cost = UnitCosts().*meter.cost;
    }
  }
  return costs;
}

void CostModel::discard_expired_samples(TimePoint now) {
  for (Meter& meter : meters_) {
    if (now >= meter.expiry_time) {
      recent_costs_.*meter.cost = steady_costs_.*meter.cost = UnitCosts().*meter.cost;
      meter = {meter.cost};
    }
  }
}

std::optional<double> CostModel::find_measured_snapshot_cost() const {
  const bool has_samples = !meters_[static_cast<std::size_t>(Activity::kSnapshots)].samples.empty();
  return has_samples ? std::optional(steady_costs_.snapshot) : std::nullopt;
}

void CostModel::assume_snapshot_cost(double cost) {
  if (!find_measured_snapshot_cost()) {
    recent_costs_.snapshot = steady_costs_.snapshot = std::max(steady_costs_.snapshot, cost);
    get_meter(Activity::kSnapshots).expiry_time = update_time_ + kSampleLifetime;
  }
}

bool CostModel::is_calibrated() const {
  return meters_.front().samples.size() >= kCalibrationSampleCount;
}

}  // namespace tickwire
