#include "client/shard_meter.h"

#include <algorithm>
#include <utility>

#include "transport/estimation/link_estimator.h"

namespace tickwire {
namespace {

constexpr double kLossDecay = 1 - 1.0 / 256;     // Per payload.
constexpr double kOverflowDecay = 1 - 1.0 / 12;  // Per payload.
constexpr double kBurstDecay = 1 - 1.0 / 32;     // Per shard.
// A longer gap between two shards is a stall of the link, and says nothing about its rate.
constexpr Duration kMaxShardGap = 40ms;
// Independent loss seldom takes the ends of this many bursts in a row, and an outage takes no part
// of a burst. The report of it outlasts an outage of the uplink.
constexpr int kMinTruncatedCount = 3;
constexpr Duration kTruncationReportDuration = 80ms;
// An overflowing queue may deliver no two consecutive shards of a burst. Until there is a rate, the
// gaps between shards below this index are used instead, although they include the server's pacing.
constexpr std::size_t kMaxOverflowGapIndex = 4;
constexpr double kMaxOverflowBurstBytes = 4500;
// The loss within a large payload is reported after each such number of shards.
constexpr std::size_t kWindowShardCount = 32;
// These keep the first few shards from deciding the results.
constexpr double kPriorShardCount = 16;
constexpr double kMinBurstBytes = 3000;

}  // namespace

void ShardMeter::record_shard(PacketNumber payload_id, const ShardLayout& layout,
                              const ShardHeader& header, TimePoint now) {
  // A shard that arrives after the next payload has started counts as lost: it came too late.
  if (payload_id < payload_id_) {
    return;
  }
  const std::size_t index = header.index;
  const bool is_expected = payload_id == payload_id_ && index == expected_index_;
  if (expected_index_ && !is_expected) {
    record_truncation(now);
  } else if (is_expected && !header.continues_burst) {
    truncated_count_ = 0;
  }
  expected_index_ = header.continues_burst ? std::optional(index + 1) : std::nullopt;
  if (payload_id > payload_id_) {
    finish_payload();
    payload_id_ = payload_id;
    data_count_ = layout.data_count;
  } else if (is_expected || (index < kMaxOverflowGapIndex && is_overflowing() &&
                             burst_bytes_ < kMaxOverflowBurstBytes)) {
    record_gap(layout.get_shard_size() + kShardOverheadBytes, now - shard_time_);
  }
  shard_time_ = now;
  if (index >= window_start_ + kWindowShardCount) {
    finish_window(index);
  }
  received_count_ += index >= window_start_ && (index < data_count_ || window_start_ > 0) ? 1 : 0;
}

bool ShardMeter::is_overflowing() const {
  return lost_shard_count_ > kOverflowLossRate * (shard_count_ + kPriorShardCount);
}

void ShardMeter::record_truncation(TimePoint now) {
  if (++truncated_count_ == kMinTruncatedCount) {
    truncated_count_ = 0;
    truncation_time_ = now;
  }
}

void ShardMeter::record_block(PacketNumber number, Tick tick, std::size_t size, TimePoint now) {
  if (number == block_number_ + 1 && tick == block_tick_ &&
      size >= get_min_first_shard_size(kBaseDatagramBytes)) {
    record_gap(size + kShardOverheadBytes, now - block_time_);
  }
  block_number_ = number;
  block_tick_ = tick;
  block_time_ = now;
}

void ShardMeter::record_gap(std::size_t size, Duration gap) {
  burst_bytes_ = burst_bytes_ * kBurstDecay + static_cast<double>(size);
  burst_seconds_ = burst_seconds_ * kBurstDecay + to_seconds(std::min(gap, kMaxShardGap));
}

void ShardMeter::finish_payload() {
  finish_window(std::max(data_count_, window_start_));
  window_start_ = 0;
  burst_bytes_ *= kBurstDecay;
  burst_seconds_ *= kBurstDecay;
}

void ShardMeter::finish_window(std::size_t end_index) {
  const std::size_t count = end_index - std::exchange(window_start_, end_index);
  const std::size_t lost_count = count - std::min(std::exchange(received_count_, 0), count);
  if (data_count_ > 1) {
    shard_count_ = shard_count_ * kLossDecay + static_cast<double>(count);
    lost_shard_count_ = lost_shard_count_ * kLossDecay + static_cast<double>(lost_count);
  }
  // An overflow ends when the server slows down, and its losses must not outlast it.
  if (is_overflowing()) {
    lost_shard_count_ *= kOverflowDecay;
    shard_count_ *= data_count_ > 1 ? kOverflowDecay : 1;
  }
}

void ShardMeter::fill_report(LinkReport& report) const {
  report.shard_loss_rate = static_cast<std::uint8_t>(std::min<double>(
      256 * lost_shard_count_ / (shard_count_ + kPriorShardCount), kMaxShardLossReport));
  report.is_truncating = shard_time_ - kTruncationReportDuration < truncation_time_;
  report.burst_rate = 0;
  if (burst_bytes_ >= kMinBurstBytes && burst_seconds_ > 0) {
    report.burst_rate = static_cast<std::uint16_t>(
        std::min(burst_bytes_ / burst_seconds_ / kBurstRateUnit, 65535.0));
  }
}

}  // namespace tickwire
