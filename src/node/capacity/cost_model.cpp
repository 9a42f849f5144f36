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
// An update interval with more unauthenticated datagrams than this share of all counts as a flood.
constexpr double kMaxUnauthenticatedShare = 0.25;

// Returns the quantile of the newest `max_count` samples, rounded down to a sample.
double get_quantile(const std::deque<double>& samples, std::size_t max_count, double quantile) {
  const std::size_t count = std::min(samples.size(), max_count);
  std::vector<double> sorted(samples.begin(), samples.begin() + static_cast<std::ptrdiff_t>(count));
  std::ranges::sort(sorted);
  return sorted[static_cast<std::size_t>(quantile * static_cast<double>(count - 1))];
}

double get_recent_cost(const std::deque<double>& samples) {
  return get_quantile(samples, kRecentSampleCount, 0.5);
}

double get_steady_cost(const std::deque<double>& samples) {
  return std::min(get_recent_cost(samples), get_quantile(samples, kSteadySampleCount, 0.25));
}

void add_sample(std::deque<double>& samples, double sample) {
  samples.push_front(sample);
  samples.resize(std::min(samples.size(), kSteadySampleCount));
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
  separate_flood_load(elapsed_seconds);
  if (const Meter& meter = get_meter(Activity::kSnapshots); meter.unit_count > 0) {
    add_sample(unweighted_snapshot_samples_, meter.seconds / meter.unit_count);
  }
  for (Meter& meter : meters_) {
    if (meter.unit_count > 0) {
      take_sample(meter, elapsed_seconds);
      meter.expiry_time = now + kSampleLifetime;
    }
    meter.seconds = meter.unit_count = 0;
  }
  update_snapshot_cost();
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

// Datagrams are read in batches, so unauthenticated ones have no measured time of their own. In a
// flood, they are charged whatever exceeds the known costs.
void CostModel::separate_flood_load(double elapsed_seconds) {
  double flood_seconds = 0;
  if (static_cast<double>(unauthenticated_datagram_count_) >
      kMaxUnauthenticatedShare * static_cast<double>(datagram_count_)) {
    for (Meter* const meter : {&get_meter(Activity::kClientInput), &meters_.back()}) {
      const double excess_seconds =
          std::max(meter->seconds - meter->unit_count * (recent_costs_.*meter->cost), 0.0);
      meter->seconds -= excess_seconds;
      flood_seconds += meter->unit_count > 0 ? excess_seconds : 0;
    }
  }
  add_sample(flood_load_samples_, flood_seconds / elapsed_seconds);
  datagram_count_ = unauthenticated_datagram_count_ = 0;
}

double CostModel::get_flood_load() const {
  return flood_load_samples_.empty() ? 0 : get_recent_cost(flood_load_samples_);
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
    meter.samples.assign(kCalibrationSampleCount, UnitCosts().*meter.cost);
  }
  add_sample(meter.samples,
             std::lerp(UnitCosts().*meter.cost, meter.seconds / meter.unit_count, weight));
  if (meter.samples.size() < kCalibrationSampleCount) {
    return;
  }
  recent_costs_.*meter.cost = get_recent_cost(meter.samples);
  steady_costs_.*meter.cost = get_steady_cost(meter.samples);
}

// The first samples, and those of a few sessions, are weighted towards the default cost, which can
// be far too low. Without that weighting they are too high. The peers' cost applies between these
// two bounds, which are equal on a busy worker.
void CostModel::update_snapshot_cost() {
  const std::deque<double>& samples = get_meter(Activity::kSnapshots).samples;
  if (samples.empty()) {
    // Not the recent cost, or the empty seats of an idle worker would make it decline handovers.
    steady_costs_.snapshot = std::max(UnitCosts().snapshot, peer_snapshot_cost_);
    return;
  }
  const double min_cost =
      std::min(peer_snapshot_cost_, get_steady_cost(unweighted_snapshot_samples_));
  recent_costs_.snapshot = std::max(get_recent_cost(samples), min_cost);
  steady_costs_.snapshot = std::max(get_steady_cost(samples), min_cost);
}

UnitCosts CostModel::get_unexpired_costs(TimePoint now, double peer_snapshot_cost) const {
  UnitCosts defaults;
  defaults.snapshot = std::max(defaults.snapshot, peer_snapshot_cost);
  UnitCosts costs = steady_costs_;
  for (const Meter& meter : meters_) {
    if (now >= meter.expiry_time) {
      costs.*meter.cost = defaults.*meter.cost;
    }
  }
  return costs;
}

void CostModel::discard_expired_samples(TimePoint now, double peer_snapshot_cost) {
  const bool is_snapshot_cost_expired = now >= get_meter(Activity::kSnapshots).expiry_time;
  for (Meter& meter : meters_) {
    if (now >= meter.expiry_time) {
      recent_costs_.*meter.cost = steady_costs_.*meter.cost = UnitCosts().*meter.cost;
      meter = {meter.cost};
    }
  }
  if (is_snapshot_cost_expired) {
    peer_snapshot_cost_ = peer_snapshot_cost;
    unweighted_snapshot_samples_.clear();
    update_snapshot_cost();
    // The next call may replace `peer_snapshot_cost` too.
    get_meter(Activity::kSnapshots).expiry_time = now;
  }
}

std::optional<double> CostModel::find_measured_snapshot_cost(TimePoint now) const {
  const Meter& meter = meters_[static_cast<std::size_t>(Activity::kSnapshots)];
  return meter.samples.empty() || now >= meter.expiry_time
             ? std::nullopt
             : std::optional(get_steady_cost(meter.samples));
}

void CostModel::assume_snapshot_cost(double cost) {
  peer_snapshot_cost_ = std::max(peer_snapshot_cost_, cost);
  if (Meter& meter = get_meter(Activity::kSnapshots); meter.samples.empty()) {
    meter.expiry_time = update_time_ + kSampleLifetime;
  }
}

bool CostModel::is_calibrated() const {
  return meters_.front().samples.size() >= kCalibrationSampleCount;
}

}  // namespace tickwire
