// Limits the bytes that one client is sent. The limit falls only when a queue builds on the link,
// so random loss costs no snapshots.
#pragma once

#include "transport/link_estimator.h"

namespace tickwire {

// A token bucket that may go into debt by one burst.
class SendBudget {
 public:
  // `minimum_demand` is the bytes per second of 20 snapshots per second.
  void handle_sample(const LinkSample& sample, Duration jitter, double minimum_demand);

  // Returns true if the bytes that were sent so far are paid for at `now`.
  bool check_credit(TimePoint now);
  void charge(std::size_t size, TimePoint now);

  // In bytes per second.
  [[nodiscard]] double get_rate() const { return rate_; }

 private:
  double rate_ = 500'000;
  double growth_ = 0.25;  // Per sample.
  TimePoint paid_time_ = TimePoint::min();
  bool was_limited_ = false;  // Since the last sample.
};

}  // namespace tickwire
