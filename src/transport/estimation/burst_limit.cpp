#include "transport/estimation/burst_limit.h"

#include <array>

namespace tickwire {
namespace {

// The last level suits a queue that holds one datagram.
constexpr auto kLevels =
    std::to_array<BurstLimit::Limits>({{4, BurstLimit::kMaxQueue}, {2, 8ms}, {1, 0ms}});
constexpr Duration kLevelDuration = 20s;
// Added to the round trip: until then, reports are of bursts from before a change.
constexpr Duration kReportDelay = 200ms;
// A rate this far above the capacity overflows any queue, and the budget corrects it.
constexpr double kOverrunFactor = 1.2;

}  // namespace

void BurstLimit::handle_sample(const LinkSample& sample, double rate, Duration round_trip_time) {
  age_ += sample.duration;
  if (sample.has_truncation && age_ > round_trip_time + kReportDelay) {
    age_ = {};
    if (sample.burst_rate == 0 ||
        std::max(rate, sample.send_rate) < kOverrunFactor * sample.burst_rate) {
      static_assert(kLastLevel == kLevels.size() - 1);
      level_ = std::min(level_ + 1, kLastLevel);
    }
  } else if (level_ > 0 && age_ > kLevelDuration) {
    age_ = {};
    --level_;
  }
}

BurstLimit::Limits BurstLimit::get_limits(double shard_loss_rate) const {
  return is_queue_minimal(shard_loss_rate) ? kLevels.back() : kLevels[level_];
}

}  // namespace tickwire
