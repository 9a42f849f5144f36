// Promise 5: measures what a worker's work costs, lowers its snapshot rate when that work does not
// fit, and refuses more work only when it would not fit at the lowest rate.
#pragma once

#include <algorithm>
#include <array>

#include "common/time.h"
#include "transport/admission.h"

namespace tickwire {

// A worker's rate limit is any whole number of snapshots per second from kMinSnapshotRate to this.
inline constexpr int kMaxSnapshotRateLimit = kMaxTickRate;

// The rate falls until the load is at most kMaxSustainedLoad, and rises as far as the load stays
// below kMaxLoadAfterRaise (journal/rate-limit.md).
inline constexpr double kMaxSustainedLoad = 0.97;
inline constexpr double kMaxLoadAfterRaise = 0.955;

// Work per second, independent of what it costs on this machine.
struct Demand {
  double replica_ticks = 0;
  double session_ticks = 0;                                  // Each receives one client datagram.
  std::array<float, kMaxSnapshotRateLimit + 1> snapshots{};  // Indexed by the rate limit.

  // `session_count` is 0 for a standby.
  void add_replica(int tick_rate, std::size_t session_count);
  void add_sessions(int tick_rate, std::size_t session_count);
  Demand& operator+=(const Demand& other);
};

// What must fit beside admitted work, at the minimum rate, but is not counted afterwards.
struct LoadReserve {
  Demand standbys;           // That the worker is about to be asked for.
  double takeover_load = 0;  // What the failure of one other machine would add.
};

// From the first to be refused to the last.
enum class WorkPriority : std::uint8_t {
  kNewWork,        // A new match or a spectator.
  kPromisedWork,   // A player's seat, or the replacement of a running match's standby.
  kEssentialWork,  // The replacement of a match's only standby, without which it cannot play.
};

// Load is the share of the worker's time that it is busy. Reads no clock.
class LoadController {
 public:
  enum class Activity : std::uint8_t { kSimulation, kSnapshots };
  static constexpr Duration kUpdateInterval = 100ms;

  explicit LoadController(TimePoint now) : last_update_time_(now) {}

  // `unit_count` is in ticks or in encoded snapshots. `duration` is also part of the busy time.
  void record_activity(Activity activity, Duration duration, std::size_t unit_count);
  void record_busy_time(Duration duration);

  // Call every kUpdateInterval while there is work. `current` is what the worker does now, and
  // `promised` adds the seats of new matches whose players have not joined yet.
  void update(const Demand& current, const Demand& promised, TimePoint now);

  [[nodiscard]] bool has_capacity(const Demand& addition, WorkPriority priority,
                                  const LoadReserve& reserve = {}) const;
  // Counts `addition` until the next update and returns true, or lowers the rate limit to its
  // minimum and returns false.
  bool admit(const Demand& addition, WorkPriority priority, TimePoint now,
             const LoadReserve& reserve = {});
  // The same for a player whose seat was promised, and so is not counted again.
  bool admit_player(int tick_rate, TimePoint now, double takeover_load = 0);

  // False until enough ticks have been timed to know the cost of the game.
  [[nodiscard]] bool is_calibrated() const;
  // False during and just after a wave of joins, whose one-time work can double the mean costs.
  [[nodiscard]] bool is_settled() const { return last_update_time_ >= settle_time_; }
  [[nodiscard]] int get_snapshot_rate_limit() const { return rate_limit_; }
  // True while the worker cannot afford work that only shortens the event lag.
  [[nodiscard]] bool is_busy() const { return is_busy_; }
  [[nodiscard]] double get_measured_load() const { return measured_load_; }
  [[nodiscard]] double project_load(const Demand& demand, int rate_limit) const;
  [[nodiscard]] double get_full_rate_load(const Demand& demand) const;
  // The load at the full snapshot rate once all promised work has arrived.
  [[nodiscard]] double get_promised_load() const { return get_full_rate_load(promised_); }
  // The load that new matches can add before snapshot rates fall.
  [[nodiscard]] double get_spare_capacity() const;

 private:
  // The mean of recent samples, which tends to `prior_seconds` when they are few and short.
  struct UnitCost {
    // Costly units are always few, so the prior's weight falls to 0 at this much measured time.
    static constexpr double kConclusiveSeconds = 0.2;

    double prior_seconds = 0;
    double prior_weight = 0;
    double seconds = 0;
    double unit_count = 0;
    double measured_seconds = 0;  // As `seconds`, but with the samples that were discarded.

    [[nodiscard]] double get_seconds() const {
      const double kept_share = measured_seconds > 0 ? seconds / measured_seconds : 1;
      const double weight =
          prior_weight * kept_share * std::max(1 - measured_seconds / kConclusiveSeconds, 0.0);
      return (seconds + prior_seconds * weight) / std::max(unit_count + weight, kept_share);
    }
    void add_samples(double sample_seconds, double sample_unit_count) {
      seconds += sample_seconds;
      measured_seconds += sample_seconds;
      unit_count += sample_unit_count;
    }
  };

  // Returns the highest limit at which the current demand has at most `max_load`, or the minimum.
  [[nodiscard]] int find_rate_limit(double max_load) const;
  // Returns the share of the samples so far that is to be kept.
  double track_join_wave(const Demand& current, TimePoint now);
  [[nodiscard]] bool can_fit(const Demand& demand, WorkPriority priority,
                             double takeover_load) const;
  void lower_rate_to_fit(TimePoint now);
  void raise_rate_if_stable(TimePoint now);
  void refuse(TimePoint now, double takeover_load);

  UnitCost simulation_cost_{.prior_seconds = 100e-6, .prior_weight = 1};
  UnitCost snapshot_cost_{.prior_seconds = 10e-6, .prior_weight = 500};
  // Receiving, replication and wake-ups: all busy time outside the two activities.
  UnitCost message_cost_{.prior_seconds = 1.5e-6, .prior_weight = 5000};
  Duration busy_time_{};      // Since the last update.
  Duration activity_time_{};  // Since the last update.
  TimePoint last_update_time_;
  double joined_session_ticks_ = 0;  // Since the last update.
  TimePoint wave_start_time_;
  double wave_start_session_ticks_ = 0;
  TimePoint discard_time_ = kNever;
  TimePoint settle_time_ = TimePoint::min();
  double measured_load_ = 0;
  std::array<double, 2> interval_loads_{};  // Of the last update intervals, without averaging.
  bool is_busy_ = false;
  Demand current_;
  Demand promised_;
  int rate_limit_ = kMaxSnapshotRateLimit;
  TimePoint earliest_raise_time_;
  TimePoint refusal_hold_end_time_ = TimePoint::min();
  double refusal_takeover_load_ = 0;
};

}  // namespace tickwire
