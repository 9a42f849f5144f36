// Measures what each unit of a worker's work costs, so that any demand can be projected at any
// snapshot rate.
#pragma once

#include <deque>
#include <optional>

#include "common/time.h"
#include "node/capacity/demand.h"

namespace tickwire {

// In seconds. The defaults apply until a cost has been measured.
struct UnitCosts {
  double primary_tick = 100e-6;
  double standby_tick = 50e-6;
  double snapshot = 10e-6;      // Encoding and sending one snapshot.
  double session_tick = 2e-6;   // Receiving one client's input for one tick.
  double replica_tick = 20e-6;  // All other work, such as replication, per tick of either role.

  // Returns the share of the worker's time that `demand` takes at `rate_limit`.
  [[nodiscard]] double project_load(const Demand& demand, int rate_limit) const;
};

enum class Activity : std::uint8_t { kPrimaryTick, kStandbyTick, kSnapshots, kClientInput };

// Each update interval yields one sample of each cost. The costs are quantiles of those samples, so
// one-time work, such as a burst of joins or checkpoints, is not multiplied by the demand. Reads no
// clock.
class CostModel {
 public:
  static constexpr Duration kUpdateInterval = 100ms;

  explicit CostModel(TimePoint now) : update_time_(now) {}

  // `unit_count` is in ticks or snapshots, and unused for kClientInput. `duration` is also part of
  // the busy time.
  void record_activity(Activity activity, Duration duration, std::size_t unit_count);
  void record_busy_time(Duration duration) { busy_time_ += duration; }
  // Reports a call or a timer of the control plane. It is charged like the other work of one
  // replica tick, so that a burst of requests does not count as the cost of the running matches.
  void record_control_event() { ++meters_.back().unit_count; }
  // Reports received datagrams. The `unauthenticated_count` of them that belong to no session or
  // peer raise no unit cost.
  void record_datagrams(std::uint64_t count, std::uint64_t unauthenticated_count) {
    datagram_count_ += count;
    unauthenticated_datagram_count_ += unauthenticated_count;
  }
  // Call every kUpdateInterval while there is work. `demand` is what the worker does now.
  void update(const Demand& demand, TimePoint now);

  // The median of the latest samples. It includes one-time work that lasts for most of them.
  [[nodiscard]] const UnitCosts& get_recent_costs() const { return recent_costs_; }
  // The costs without one-time work. No measured one exceeds its recent cost.
  [[nodiscard]] const UnitCosts& get_steady_costs() const { return steady_costs_; }
  // Returns the steady costs, with the default for each activity that has not run for seconds.
  // The default for snapshots is raised to `peer_snapshot_cost`.
  [[nodiscard]] UnitCosts get_unexpired_costs(TimePoint now, double peer_snapshot_cost = 0) const;
  // Makes those defaults apply, until the activities have been measured again.
  void discard_expired_samples(TimePoint now, double peer_snapshot_cost);
  // False until enough ticks have been timed to know the cost of the game.
  [[nodiscard]] bool is_calibrated() const;
  // Returns the steady cost of a snapshot by this worker's own samples, unless they have expired.
  [[nodiscard]] std::optional<double> find_measured_snapshot_cost(TimePoint now) const;
  // Takes another worker's cost of a snapshot. The highest applies from the next update, as far as
  // this worker's own samples allow. With the default, a restarted worker would attract far more
  // matches than it can serve.
  void assume_snapshot_cost(double cost);
  // The recent share of the worker's time that a flood of unauthenticated datagrams takes.
  [[nodiscard]] double get_flood_load() const;
  // The fraction of about the last second in which the worker was not waiting.
  [[nodiscard]] double get_measured_load() const { return measured_load_; }

 private:
  struct Meter {
    double UnitCosts::* cost = nullptr;
    double seconds = 0;  // This and `unit_count` accumulate between two updates.
    double unit_count = 0;
    std::deque<double> samples{};  // From the newest to the oldest.
    TimePoint expiry_time = kNever;
  };

  Meter& get_meter(Activity activity) { return meters_[static_cast<std::size_t>(activity)]; }
  void separate_flood_load(double elapsed_seconds);
  void take_sample(Meter& meter, double elapsed_seconds);
  void update_snapshot_cost();

  // In the order of Activity, and then the rest of the busy time.
  std::array<Meter, 5> meters_{{{&UnitCosts::primary_tick},
                                {&UnitCosts::standby_tick},
                                {&UnitCosts::snapshot},
                                {&UnitCosts::session_tick},
                                {&UnitCosts::replica_tick}}};
  std::deque<double> unweighted_snapshot_samples_;
  double peer_snapshot_cost_ = 0;
  std::deque<double> flood_load_samples_;
  Duration busy_time_{};  // This and the two counts accumulate between two updates.
  std::uint64_t datagram_count_ = 0;
  std::uint64_t unauthenticated_datagram_count_ = 0;
  TimePoint update_time_;
  UnitCosts recent_costs_;
  UnitCosts steady_costs_;
  double measured_load_ = 0;
};

}  // namespace tickwire
