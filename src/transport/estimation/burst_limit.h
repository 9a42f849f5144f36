// Limits how many shards leave back to back. A snapshot leaves in one burst if it can, because each
// further burst can meet an outage, but a burst that overflows the link's queue never arrives.
// journal/thin-links.md has the measurements.
#pragma once

#include "transport/estimation/link_estimator.h"

namespace tickwire {

class BurstLimit {
 public:
  struct Limits {
    std::size_t min_shard_count = 0;  // For these, which start a snapshot, kMaxQueue applies.
    Duration max_queue{};             // No further shard joins a longer modelled queue.
  };
  static constexpr Duration kMaxQueue = 45ms;

  // `rate` is the budget's, before `sample`.
  void handle_sample(const LinkSample& sample, double rate, Duration round_trip_time);
  [[nodiscard]] Limits get_limits(double shard_loss_rate) const;
  // True if the link's queue holds about one datagram. A large one then passes only an idle link.
  [[nodiscard]] bool is_queue_minimal(double shard_loss_rate) const {
    return level_ == kLastLevel || shard_loss_rate > kSevereOverflowLossRate;
  }

 private:
  static constexpr std::size_t kLastLevel = 2;

  std::size_t level_ = 0;  // Bursts are shorter at each.
  Duration age_ = 1s;      // Since a truncation was acted on, or the level fell.
};

}  // namespace tickwire
