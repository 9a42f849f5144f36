// Limits the bytes that one client is sent. The limit falls only when a queue builds on the link,
// so random loss costs no snapshots.
#pragma once

#include "transport/link_estimator.h"

namespace tickwire {

// A token bucket that may go into debt by one burst.
class SendBudget {
 public:
  // `snapshot_bytes` is the size of a recent delta. Returns true if the sample shows that its
  // `queue_delay` is no queue but a longer path.
  bool handle_sample(const LinkSample& sample, double snapshot_bytes);

  // Returns true if the bytes that were sent so far are paid for at `now`.
  bool check_credit(TimePoint now);
  void charge(std::size_t size, TimePoint now);

  // In bytes per second.
  [[nodiscard]] double get_rate() const { return rate_; }

 private:
  // A run of congested samples whose delays are about equal.
  struct Plateau {
    LinkSample first_sample;
    double previous_rate = 0;
  };

  void raise_rate(double delivery_rate, double burst_rate);
  void drain_queue(Duration queue_delay, double capacity, double minimum_demand);
  // A queue shrinks when less is sent, and a longer path does not.
  bool detect_longer_path(const LinkSample& sample);

  double rate_ = 250'000;
  double growth_ = 0.25;  // Per sample.
  double previous_delivery_rate_ = 0;
  TimePoint paid_time_ = TimePoint::min();
  bool was_limited_ = false;  // Since the last sample.
  std::optional<Plateau> plateau_;
};

}  // namespace tickwire
