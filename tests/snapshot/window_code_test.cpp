#include "snapshot/format/window_code.h"

#include <gtest/gtest.h>

#include "snapshot/decoder/depth_estimator.h"
#include "tickwire/random.h"

namespace tickwire {
namespace {

// Returns how many blocks a receiver needs after `loss_count` losses in a row.
std::size_t count_needed_blocks(std::size_t depth, std::size_t loss_count, std::uint64_t seed) {
  constexpr std::size_t kReceivedChunkCount = 5;
  Random random(seed);
  Bytes sent;
  Bytes received;
  std::vector<std::size_t> ends{0};
  WindowDecoder decoder;
  for (Tick tick = 1; tick < 100; ++tick) {
    for (int count = random.draw_int(40, 90); count > 0; --count) {
      sent.push_back(static_cast<std::byte>(random.draw_bits()));
    }
    ends.push_back(sent.size());
    const std::size_t split = ends[tick - std::min<Tick>(tick, depth)];
    const std::size_t start = std::min(split, ends[std::min<Tick>(tick, 2)]);
    Bytes block(sent.begin() + static_cast<std::ptrdiff_t>(split), sent.end());
    fold_older_bytes(std::span(sent).subspan(start, split - start), seed + tick, block);
    if (tick > kReceivedChunkCount && tick <= kReceivedChunkCount + loss_count) {
      continue;
    }
    if (decoder.decode_block(block, seed + tick, start, split - start, received)) {
      EXPECT_EQ(received, sent);
      if (tick > kReceivedChunkCount) {
        return tick - kReceivedChunkCount - loss_count;
      }
    }
  }
  return SIZE_MAX;
}

double measure_mean_block_count(std::size_t depth, std::size_t loss_count) {
  constexpr int kSeedCount = 100;
  double sum = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    sum += static_cast<double>(count_needed_blocks(depth, loss_count, 1000 * std::uint64_t(seed)));
  }
  return sum / kSeedCount;
}

TEST(WindowCodeTest, FirstBlockRepairsFewerLossesThanTheDepth) {
  EXPECT_EQ(measure_mean_block_count(8, 7), 1);
  EXPECT_EQ(measure_mean_block_count(3, 2), 1);
}

// An ideal code needs `loss_count / (depth - 1)` blocks, rounded up.
TEST(WindowCodeTest, LaterBlocksRepairMoreLossesWithoutFeedback) {
  EXPECT_LT(measure_mean_block_count(8, 8), 2.3);
  EXPECT_LT(measure_mean_block_count(8, 11), 2.8);
  EXPECT_LT(measure_mean_block_count(3, 8), 5.5);
  EXPECT_LT(measure_mean_block_count(2, 6), 9);
}

std::size_t estimate_depth(const auto& draw_missed_count) {
  DepthEstimator estimator;
  for (int count = 0; count < 6000; ++count) {
    estimator.record_snapshot(draw_missed_count());
  }
  return estimator.get_depth() == 0 ? SIZE_MAX : estimator.get_depth();
}

TEST(DepthEstimatorTest, DepthFollowsTheTailOfTheRunsOfLosses) {
  Random random(1);
  const auto draw_run = [&](double start_probability, double continue_probability) {
    std::size_t length = 0;
    while (random.draw_bool(length == 0 ? start_probability : continue_probability)) {
      ++length;
    }
    return length;
  };
  EXPECT_EQ(estimate_depth([] { return 0; }), 3);
  EXPECT_EQ(estimate_depth([&] { return draw_run(0.02, 0.02); }), 3);
  const std::size_t bounded_depth =
      estimate_depth([&] { return random.draw_bool(0.04) ? random.draw_int(1, 4) : 0; });
  EXPECT_GE(bounded_depth, 5);
  EXPECT_LE(bounded_depth, 9);
  EXPECT_GE(estimate_depth([&] { return draw_run(0.037, 0.67); }), 12);
}

}  // namespace
}  // namespace tickwire
