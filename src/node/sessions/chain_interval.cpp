#include "node/sessions/chain_interval.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "transport/estimation/parity_policy.h"
#include "transport/server_message.h"

namespace tickwire {
namespace {

constexpr double kSampleWeight = 1.0 / 8;
// The interval minimizes the view lag that is exceeded for this fraction of the time.
constexpr double kTailShare = 0.001;
// Fitted to simulated tails, which end within the last period that a view has missed.
constexpr double kTailPeriodOffset = 0.6;
// The interval between snapshots counts twice: in the tail lag and in the interpolation delay.
constexpr double kIntervalWeight = 2;
// A loss estimate covers about 200 datagrams, so it cannot show a lower rate.
constexpr double kMinFailureRate = 0.01;
constexpr double kMaxFailureRate = 0.9;
// Below the minimum snapshot rate, intervals are tried up to this multiple of its interval.
constexpr Tick kMaxIntervalFactor = 4;
constexpr double kInfeasibleLag = std::numeric_limits<double>::infinity();

// A delta grows more slowly than its baseline's age, because later changes replace earlier ones.
double get_growth_factor(Tick age) {
  return age == 1 ? 1 : std::pow(static_cast<double>(age), 2.0 / 3);
}

struct WireCost {
  double byte_count = 0;
  double failure_rate = 0;
};

double count_data_shards(double payload_size, const LinkState& link) {
  return std::max(std::ceil(payload_size / static_cast<double>(link.max_shard_size)), 1.0);
}

WireCost compute_wire_cost(double payload_size, const LinkState& link) {
  const double data_count = count_data_shards(payload_size, link);
  const auto count = static_cast<std::size_t>(data_count);
  const std::size_t parity_count = choose_parity_count(count, link.shard_loss_rate);
  const double outage_rate = std::max(link.loss_rate - link.shard_loss_rate, 0.0);
  const double split_rate = compute_failure_rate(count, parity_count, link.shard_loss_rate);
  return {
      (payload_size / data_count + kShardOverheadBytes) * static_cast<double>(count + parity_count),
      std::clamp(1 - (1 - outage_rate) * (1 - split_rate), kMinFailureRate, kMaxFailureRate)};
}

// Returns the number of consecutive acknowledged deltas that a client misses with the probability
// kTailShare, if each is lost with the probability `failure_rate`.
double count_missed_periods(double failure_rate) {
  return std::log(kTailShare) / std::log(failure_rate) - kTailPeriodOffset;
}

}  // namespace

void SnapshotSizes::record_acknowledged(std::size_t payload_size) {
  acknowledged_ = std::lerp(acknowledged_, static_cast<double>(payload_size),
                            acknowledged_ == 0 ? 1 : kSampleWeight);
}

void SnapshotSizes::record_chained(std::size_t payload_size, Tick age) {
  if (acknowledged_ > 0) {
    const double share = static_cast<double>(payload_size) / get_growth_factor(age) / acknowledged_;
    chained_share_ = std::lerp(chained_share_, share, kSampleWeight);
  }
}

double SnapshotSizes::predict_chained(Tick age) const {
  return acknowledged_ * chained_share_ * get_growth_factor(age);
}

Tick choose_chain_interval(const SnapshotSizes& sizes, const LinkState& link, double bytes_per_tick,
                           Tick min_interval, Tick max_interval) {
  // Parity at most doubles a snapshot's size, so below this size every snapshot fits unchained.
  if (2 * sizes.get_acknowledged() <= bytes_per_tick * static_cast<double>(min_interval)) {
    return min_interval;
  }
  const WireCost cost = compute_wire_cost(sizes.get_acknowledged(), link);
  const double missed_count = count_missed_periods(cost.failure_rate);
  // All three are in ticks. `period` is the distance between acknowledged deltas.
  const auto estimate_lag = [&](double interval, double period) {
    return kIntervalWeight * interval + period * missed_count;
  };
  const double unchained_period =
      std::max(cost.byte_count / bytes_per_tick, static_cast<double>(min_interval));
  Tick best_interval = 0;
  double best_lag = unchained_period <= static_cast<double>(max_interval)
                        ? estimate_lag(std::ceil(unchained_period), unchained_period)
                        : kInfeasibleLag;
  for (Tick age = min_interval;
       static_cast<double>(age) <= unchained_period &&
       age <= (best_lag == kInfeasibleLag ? kMaxIntervalFactor * max_interval : max_interval);
       ++age) {
    const double size = sizes.predict_chained(age);
    const double byte_count = size + count_data_shards(size, link) * kShardOverheadBytes;
    const auto interval = static_cast<double>(age);
    const double spare_count = bytes_per_tick * interval - byte_count;
    if (spare_count <= 0) {
      continue;
    }
    const double period = interval * std::max((cost.byte_count - byte_count) / spare_count, 1.0);
    if (const double lag = estimate_lag(interval, period); lag < best_lag) {
      best_lag = lag;
      best_interval = age;
    }
  }
  return best_interval;
}

}  // namespace tickwire
