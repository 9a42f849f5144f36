#include "transport/estimation/send_budget.h"

#include <gtest/gtest.h>

#include <tuple>

namespace tickwire {
namespace {

// Returns the rate after one sample per delivered share, each of which used the whole budget.
double measure_rate(SendBudget& budget, Duration duration, std::initializer_list<double> shares) {
  LinkEstimator estimator;
  budget.set_event_load(EventLoad::kBlocks);
  for (const double share : shares) {
    const double rate = budget.get_rate();
    budget.handle_sample({.duration = duration, .send_rate = rate, .delivery_rate = rate * share},
                         estimator);
  }
  return budget.get_rate();
}

TEST(SendBudgetTest, OnlyASustainedLossOfEventBlocksLowersTheRate) {
  SendBudget budget;
  EXPECT_EQ(measure_rate(budget, 100ms, {0.3, 0.7, 0.3, 0.7}), SendBudget::kInitialRate);
  EXPECT_EQ(measure_rate(budget, 2s, {0.01, 0.01}), SendBudget::kInitialRate);
  EXPECT_EQ(measure_rate(budget, 100ms, {0.3, 0.4}), 0.4 * SendBudget::kInitialRate);
}

TEST(SendBudgetTest, OneLateDatagramInAnOutageKeepsTheSendRateButASecondSampleLowersIt) {
  SendBudget budget;
  LinkEstimator estimator;
  const LinkSample sample{
      .duration = 100ms, .queue_delay = 35ms, .send_rate = 40'000, .delivery_rate = 8000};
  budget.handle_sample(sample, estimator);
  EXPECT_GE(budget.get_rate(), 0.9 * sample.send_rate);
  budget.handle_sample(
      {.duration = 100ms, .queue_delay = 200ms, .send_rate = 40'000, .delivery_rate = 8000},
      estimator);
  EXPECT_LT(budget.get_rate(), 0.6 * sample.send_rate);
}

TEST(SendBudgetTest, DelayOfOneFrameIsAQueueOnlyOnALinkThatLimitsTheSender) {
  for (const bool is_limited : {false, true}) {
    SendBudget budget;
    LinkEstimator estimator;
    if (is_limited) {
      budget.mark_limited();
    }
    budget.handle_sample({.duration = 100ms,
                          .queue_delay = 19ms,
                          .jitter = 1ms,
                          .send_rate = 70'000,
                          .delivery_rate = 70'000},
                         estimator);
    EXPECT_EQ(budget.get_rate() < SendBudget::kInitialRate, is_limited);
  }
}

TEST(SendBudgetTest, LongTermRateOutlastsOnlyADropOfUpToOneSecond) {
  SendBudget budget;
  LinkEstimator estimator;
  const auto measure_long_term_rate = [&](double burst_rate, int sample_count) {
    for (int count = 0; count < sample_count; ++count) {
      budget.handle_sample({.duration = 100ms, .burst_rate = burst_rate, .has_truncation = true},
                           estimator);
    }
    LinkState state;
    budget.fill_state(state, {});
    return state.long_term_rate;
  };
  constexpr double kLowRate = 15'000;
  ASSERT_GT(measure_long_term_rate(SendBudget::kInitialRate, 100), 10 * kLowRate);
  EXPECT_GT(measure_long_term_rate(kLowRate, 10), 5 * kLowRate);
  EXPECT_LE(measure_long_term_rate(kLowRate, 1), kLowRate);
}

TEST(SendBudgetTest, LongTermRateFollowsADropToHalfGradually) {
  SendBudget budget;
  LinkEstimator estimator;
  constexpr double kHalfRate = SendBudget::kInitialRate / 2;
  for (int index = 0; index < 111; ++index) {
    const double burst_rate = index < 100 ? SendBudget::kInitialRate : kHalfRate;
    budget.handle_sample({.duration = 100ms, .burst_rate = burst_rate, .has_truncation = true},
                         estimator);
  }
  LinkState state;
  budget.fill_state(state, {});
  EXPECT_GT(state.long_term_rate, 1.5 * kHalfRate);
}

TEST(SendBudgetTest, PollingDelayIsLimitedToTheSendIntervalAndOneLongFrame) {
  const auto is_rate_lowered = [](double datagram_rate, Duration queue_delay) {
    SendBudget budget;
    LinkEstimator estimator;
    budget.handle_sample({.duration = 100ms,
                          .queue_delay = queue_delay,
                          .jitter = 1ms,
                          .send_rate = 250 * datagram_rate,
                          .delivery_rate = 250 * datagram_rate,
                          .mean_datagram_size = 250},
                         estimator);
    return budget.get_rate() < SendBudget::kInitialRate;
  };
  EXPECT_FALSE(is_rate_lowered(30, 33ms));
  EXPECT_FALSE(is_rate_lowered(20, 33ms));
  EXPECT_TRUE(is_rate_lowered(60, 33ms));
  EXPECT_TRUE(is_rate_lowered(20, 45ms));
}

TEST(SendBudgetTest, LossOnALinkThatPassesBurstsFasterIsNoOverflow) {
  SendBudget budget;
  LinkEstimator estimator;
  budget.set_event_load(EventLoad::kBlocks);
  const double rate = budget.get_rate();
  for (int count = 0; count < 2; ++count) {
    budget.handle_sample(
        {.duration = 100ms, .send_rate = rate, .delivery_rate = rate / 2, .burst_rate = 4 * rate},
        estimator);
  }
  EXPECT_GT(budget.get_rate(), rate);
}

TEST(SendBudgetTest, ModerateShardLossWithoutABurstRateLowersOnlyARateThatIsUsedUp) {
  for (const bool is_limited : {false, true}) {
    SendBudget budget;
    LinkEstimator estimator;
    std::ignore = estimator.handle_report({.shard_loss_rate = 256 / 5}, {});
    if (is_limited) {
      budget.mark_limited();
    }
    const double rate = budget.get_rate();
    budget.handle_sample({.duration = 100ms, .send_rate = rate, .delivery_rate = rate / 2},
                         estimator);
    EXPECT_EQ(budget.get_rate() < rate, is_limited);
  }
}

TEST(SendBudgetTest, UnusedRateStaysNearAMeasuredCapacityUntilMoreIsSent) {
  SendBudget budget;
  const double capacity = measure_rate(budget, 100ms, {0.3, 0.3});
  budget.set_event_load(EventLoad::kTail);
  const auto send_for_two_seconds = [&](double rate) {
    LinkEstimator estimator;
    for (int count = 0; count < 20; ++count) {
      budget.handle_sample({.duration = 100ms, .send_rate = rate, .delivery_rate = rate},
                           estimator);
    }
  };
  send_for_two_seconds(capacity / 10);
  EXPECT_LT(budget.get_rate(), 1.5 * capacity);
  send_for_two_seconds(2 * capacity);
  EXPECT_GT(budget.get_rate(), 3 * capacity);
}

}  // namespace
}  // namespace tickwire
