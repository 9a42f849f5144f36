#include "client/shard_meter.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

class ShardMeterTest : public testing::Test {
 protected:
  // Each payload has `shard_count` shards, of which the first `arrived_count` arrive, 10 ms apart.
  LinkReport receive_payloads(int payload_count, std::uint16_t shard_count,
                              std::uint16_t arrived_count, bool is_one_burst = true) {
    constexpr std::size_t kShardSize = get_max_shard_size(kBaseDatagramBytes);
    const ShardLayout layout = ShardLayout::plan(shard_count * kShardSize, kShardSize);
    for (int count = 0; count < payload_count; ++count) {
      ++payload_id_;
      for (std::uint16_t index = 0; index < arrived_count; ++index) {
        now_ += 10ms;
        meter_.record_shard(
            payload_id_, layout,
            {.index = index, .continues_burst = is_one_burst && index + 1 < shard_count}, now_);
      }
    }
    LinkReport report;
    meter_.fill_report(report);
    return report;
  }

 private:
  ShardMeter meter_;
  PacketNumber payload_id_ = 0;
  TimePoint now_{100s};
};

TEST_F(ShardMeterTest, OnlyThreeTruncatedBurstsInARowAreReported) {
  receive_payloads(2, 3, 2);
  EXPECT_FALSE(receive_payloads(1, 3, 3).is_truncating);
  EXPECT_FALSE(receive_payloads(3, 3, 2).is_truncating);
  EXPECT_TRUE(receive_payloads(1, 3, 3).is_truncating);
  EXPECT_FALSE(receive_payloads(3, 3, 3).is_truncating);
}

TEST_F(ShardMeterTest, GapsBetweenBurstsGiveNoBurstRate) {
  EXPECT_EQ(receive_payloads(10, 3, 3, /*is_one_burst=*/false).burst_rate, 0);
  EXPECT_NEAR(receive_payloads(10, 3, 3).burst_rate * kBurstRateUnit, 122'800, 500);
}

TEST_F(ShardMeterTest, OverflowIsClearedWhileSnapshotsFitOneDatagram) {
  ASSERT_GT(receive_payloads(10, 10, 4).shard_loss_rate, 0.4 * 256);
  EXPECT_LE(receive_payloads(60, 1, 1).shard_loss_rate, 0.15 * 256);
}

}  // namespace
}  // namespace tickwire
