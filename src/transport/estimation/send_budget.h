// Limits the bytes that one client is sent. The limit falls only when a queue builds on the link,
// so random loss costs no snapshots. journal/link-budget.md has the measurements.
#pragma once

#include "transport/estimation/link_estimator.h"

namespace tickwire {

// What a client's events take of its link.
enum class EventLoad : std::uint8_t {
  kTail,     // At most one datagram per tick.
  kBlocks,   // Several datagrams are unacknowledged, and their repeats use the spare budget.
  kBacklog,  // Further ones wait for the budget.
};

// Models the link as a queue that drains at `get_rate()`. Each sample corrects both the rate and
// the length of that queue, so a real queue is drained once, although reports of it keep arriving
// for a round trip.
class SendBudget {
 public:
  static constexpr double kInitialRate = 250'000;  // In bytes per second.
  // Snapshots leave only at ticks, so the model keeps about one tick of unused capacity.
  static constexpr Duration kBurstTime = 16ms;
  // Event repeats between snapshots use at most this fraction of the rate. On a slow link they
  // would otherwise displace the snapshots, and grow with the queue that they cause.
  static constexpr double kMessageShare = 0.2;

  // Starts from a rate that another replica has measured, if that is below kInitialRate.
  void assume_rate(double rate);
  // `sample` is the newest of `estimator`.
  void handle_sample(const LinkSample& sample, LinkEstimator& estimator);

  void set_event_load(EventLoad load) { event_load_ = load; }
  [[nodiscard]] bool has_event_backlog() const { return event_load_ == EventLoad::kBacklog; }

  // Returns true if the modelled queue is empty at `now`.
  [[nodiscard]] bool has_credit(TimePoint now) const { return idle_time_ <= now; }
  // Lets the rate grow with the next sample.
  void mark_limited() { was_limited_ = true; }
  // The same as `has_credit`, but a lack of credit lets the rate grow.
  bool check_credit(TimePoint now);
  // Returns what `check_credit(now + max_queue)` will after a charge of `size` bytes.
  bool check_credit_after(std::size_t size, TimePoint now, Duration max_queue);
  void charge(std::size_t size, TimePoint now) { idle_time_ = predict_idle_time(size, now); }

  // Sets the rates, `is_capacity_stale`, `has_queue` and `has_event_backlog`.
  void fill_state(LinkState& state, TimePoint now) const;
  // In bytes per second.
  [[nodiscard]] double get_rate() const { return rate_; }
  // Over the last few samples.
  [[nodiscard]] double get_mean_rate() const { return mean_rate_; }

 private:
  // On a link without a queue, the rate grows to this unused, so that a burst of events fits.
  static constexpr double kMaxReserveRate = 500'000;

  // A run of congested samples whose delays are about equal.
  struct ConstantDelayPeriod {
    LinkSample first_sample;
    double previous_rate = 0;
  };

  [[nodiscard]] TimePoint predict_idle_time(std::size_t size, TimePoint now) const {
    return std::max(idle_time_, now - kBurstTime) + get_transfer_time(size, rate_);
  }
  [[nodiscard]] bool is_near_capacity(const LinkSample& sample) const;
  void update_capacity(const LinkSample& sample);
  void raise_rate(const LinkSample& sample);
  void lower_rate(const LinkSample& sample);
  // Returns true if it has lowered the rate, because event blocks overflow the link's queue.
  bool handle_block_loss(const LinkSample& sample);
  // A queue shrinks when less is sent, and the delay of a longer path does not.
  [[nodiscard]] bool is_path_longer(const LinkSample& sample) const;
  [[nodiscard]] bool is_queue_delay_constant(const LinkSample& sample) const;

  double rate_ = kInitialRate;
  double mean_rate_ = rate_;
  double long_term_rate_ = 0;  // Starts at 0, because the initial rate is not a measurement.
  Duration drop_duration_{};   // For how long the rate has been well below that.
  double capacity_ = 0;        // From the gaps between shards, or 0 before the first.
  double growth_ = 0.25;       // Per sample.
  TimePoint idle_time_ = TimePoint::min();
  bool is_capacity_stale_ = false;
  bool was_limited_ = false;  // Since the last sample.
  EventLoad event_load_ = EventLoad::kTail;
  double reserve_rate_ = kMaxReserveRate;
  double overflow_rate_ = 0;  // The last sample's delivery rate if it lost most blocks, or 0.
  std::optional<ConstantDelayPeriod>
      constant_delay_period_;  // Set if the last sample was congested.
};

}  // namespace tickwire
