#include "snapshot/fragments.h"

#include <gtest/gtest.h>

#include <numeric>

#include "common/entropy.h"

namespace tickwire {
namespace {

struct ShardedPayload {
  ShardedPayload(std::size_t size, std::size_t max_shard_size)
      : bytes(size), layout(ShardLayout::plan(size, max_shard_size)) {
    SeededEntropy(size).fill_bytes(bytes);
  }

  ShardOutcome deliver(Reassembler& reassembler, std::uint64_t id, std::size_t index) const {
    Bytes shard(layout.get_shard_size(), std::byte{0xff});
    write_shard(bytes, layout, index, shard);
    return reassembler.add_shard(id, layout, index, shard);
  }

  Bytes bytes;
  ShardLayout layout;
};

TEST(FragmentsTest, ShardsAreAsFewAndAsEvenAsPossible) {
  EXPECT_EQ(ShardLayout::plan(0, 1000).data_count, 1);
  EXPECT_EQ(ShardLayout::plan(1000, 1000).data_count, 1);
  EXPECT_EQ(ShardLayout::plan(1001, 1000).data_count, 2);
  EXPECT_EQ(ShardLayout::plan(1001, 1000).get_shard_size(), 501);
  EXPECT_TRUE(ShardLayout::plan(kMaxDataShardCount * 500, 500).is_valid());
  EXPECT_FALSE(ShardLayout::plan(kMaxDataShardCount * 500 + 1, 500).is_valid());
  EXPECT_TRUE(ShardLayout::plan(kMaxPayloadBytes, 1000).is_valid());
  EXPECT_FALSE(ShardLayout::plan(kMaxPayloadBytes + 1, 1000).is_valid());
}

TEST(FragmentsTest, AnySetOfDataCountShardsRestoresThePayload) {
  Random random(1);
  Reassembler reassembler;
  for (std::uint64_t id = 0; id < 300; ++id) {
    const int shard_size = random.draw_int(1, 1200);
    const int max_shard_count = id % 30 == 0 ? kMaxShardsPerBlock : 6;
    const ShardedPayload payload(id < 3 ? id : random.draw_int(1, shard_size * max_shard_count),
                                 shard_size);
    std::vector<std::size_t> indices(payload.layout.data_count +
                                     random.draw_int(0, id % 2 == 0 ? 3 : kMaxParityShardCount));
    std::iota(indices.begin(), indices.end(), 0);
    for (std::size_t count = 1; count <= payload.layout.data_count; ++count) {
      const auto index = indices.begin() + random.draw_int(0, static_cast<int>(indices.size()) - 1);
      ASSERT_EQ(payload.deliver(reassembler, id, *index), count == payload.layout.data_count
                                                              ? ShardOutcome::kCompleted
                                                              : ShardOutcome::kStored);
      indices.erase(index);
    }
    ASSERT_TRUE(std::ranges::equal(reassembler.get_payload(), payload.bytes)) << "payload " << id;
  }
}

TEST(FragmentsTest, APayloadOfSeveralBlocksSurvivesABurst) {
  const ShardedPayload payload(700'000, 1150);
  Reassembler reassembler;
  int completed_count = 0;
  for (std::size_t index = 0; index < payload.layout.data_count + 40; ++index) {
    if ((index < 100 || index >= 140) &&
        payload.deliver(reassembler, 1, index) == ShardOutcome::kCompleted) {
      ++completed_count;
      EXPECT_TRUE(std::ranges::equal(reassembler.get_payload(), payload.bytes));
    }
  }
  EXPECT_EQ(completed_count, 1);
}

TEST(FragmentsTest, APayloadCompletesOnlyOnce) {
  const ShardedPayload payload(10, 100);
  Reassembler reassembler(2);
  EXPECT_EQ(payload.deliver(reassembler, 1, 0), ShardOutcome::kCompleted);
  EXPECT_EQ(payload.deliver(reassembler, 1, 0), ShardOutcome::kRedundant);
  EXPECT_EQ(payload.deliver(reassembler, 1, 1), ShardOutcome::kRedundant);
  EXPECT_EQ(payload.deliver(reassembler, 2, 0), ShardOutcome::kCompleted);
  EXPECT_EQ(payload.deliver(reassembler, 3, 0), ShardOutcome::kCompleted);
  EXPECT_EQ(payload.deliver(reassembler, 1, 0), ShardOutcome::kRedundant);
  reassembler.reset();
  EXPECT_EQ(payload.deliver(reassembler, 1, 0), ShardOutcome::kCompleted);
}

TEST(FragmentsTest, BothLimitsDropTheOldestPayload) {
  const ShardedPayload payload(200, 100);
  for (Reassembler& reassembler : std::array{Reassembler(2, 10000), Reassembler(8, 400)}) {
    for (const std::uint64_t id : {6, 5, 7}) {
      ASSERT_EQ(payload.deliver(reassembler, id, 0), ShardOutcome::kStored);
    }
    EXPECT_EQ(payload.deliver(reassembler, 5, 1), ShardOutcome::kRedundant);
    EXPECT_EQ(payload.deliver(reassembler, 7, 1), ShardOutcome::kCompleted);
    EXPECT_EQ(payload.deliver(reassembler, 6, 1), ShardOutcome::kCompleted);
  }
}

TEST(FragmentsTest, DiscardedPayloadsStayDiscarded) {
  const ShardedPayload payload(200, 100);
  Reassembler reassembler;
  ASSERT_EQ(payload.deliver(reassembler, 5, 0), ShardOutcome::kStored);
  reassembler.discard_before(6);
  reassembler.discard_before(2);
  EXPECT_EQ(payload.deliver(reassembler, 5, 1), ShardOutcome::kRedundant);
}

TEST(FragmentsTest, InvalidShardsDoNotDisturbAPayload) {
  const ShardedPayload payload(200, 100);
  const Bytes shard(100);
  Reassembler reassembler(1);
  ASSERT_EQ(payload.deliver(reassembler, 1, 0), ShardOutcome::kStored);
  EXPECT_EQ(reassembler.add_shard(1, {300, 3}, 1, shard), ShardOutcome::kInvalid);
  EXPECT_EQ(reassembler.add_shard(2, {200, 2}, 1, Bytes(101)), ShardOutcome::kInvalid);
  EXPECT_EQ(reassembler.add_shard(2, {200, 2}, 2 + kMaxParityShardCount, shard),
            ShardOutcome::kInvalid);
  EXPECT_EQ(reassembler.add_shard(2, {200, 0}, 0, shard), ShardOutcome::kInvalid);
  EXPECT_EQ(reassembler.add_shard(2, {SIZE_MAX, 2}, 0, {}), ShardOutcome::kInvalid);
  ASSERT_EQ(payload.deliver(reassembler, 1, 1), ShardOutcome::kCompleted);
  EXPECT_TRUE(std::ranges::equal(reassembler.get_payload(), payload.bytes));
}

}  // namespace
}  // namespace tickwire
