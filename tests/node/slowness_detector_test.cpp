#include "node/capacity/slowness_detector.h"

#include <gtest/gtest.h>

#include "tickwire/random.h"

namespace tickwire {
namespace {

class SlownessDetectorTest : public testing::Test {
 protected:
  void add_samples(int count, Duration latency, Duration peer_latency) {
    for (int index = 0; index < count; ++index) {
      now += 40ms;
      detector.add_sample(latency, peer_latency, now);
    }
  }

  SlownessDetector detector;
  TimePoint now = TimePoint() + 1h;
};

TEST_F(SlownessDetectorTest, LargeExcessIsDetectedSoonerThanSmallExcess) {
  add_samples(7, 40ms, 4ms);
  EXPECT_TRUE(detector.is_slow(now));

  detector = {};
  add_samples(30, 13ms, 4ms);
  EXPECT_FALSE(detector.is_slow(now));
  add_samples(30, 13ms, 4ms);
  EXPECT_TRUE(detector.is_slow(now));
}

TEST_F(SlownessDetectorTest, ExcessWithinMarginIsIgnored) {
  add_samples(1000, 3ms, 100us);
  add_samples(1000, 44ms, 30ms);
  EXPECT_FALSE(detector.was_slow_recently(now));
}

TEST_F(SlownessDetectorTest, OccasionalLongPausesAreIgnored) {
  for (int pause = 0; pause < 100; ++pause) {
    add_samples(1, 5s, 200us);
    add_samples(5, 200us, 200us);
  }
  EXPECT_FALSE(detector.was_slow_recently(now));
}

TEST_F(SlownessDetectorTest, SuddenDelayOfAllMachinesIsIgnored) {
  add_samples(100, 200us, 200us);
  add_samples(5, 80ms, 200us);  // Until the peers' next rounds.
  add_samples(100, 80ms, 80ms);
  EXPECT_FALSE(detector.was_slow_recently(now));
}

TEST_F(SlownessDetectorTest, EqualLossOfAllMachinesIsIgnored) {
  Random random(1);
  // With 10% loss each way and one peer, and the retransmission times of a call.
  const auto draw_latency = [&] {
    Duration latency = 200us;
    for (Duration interval = 20ms; interval < 160ms && random.draw_bool(0.19); interval *= 2) {
      latency += interval;
    }
    return latency;
  };
  for (int sample = 0; sample < 20'000; ++sample) {
    const Duration latency = draw_latency();
    add_samples(1, latency, draw_latency());
    ASSERT_FALSE(detector.is_slow(now)) << "sample " << sample;
  }
}

TEST_F(SlownessDetectorTest, RecoveryIsQuickAndIsRemembered) {
  add_samples(1000, 40ms, 1ms);
  add_samples(6, 1ms, 1ms);
  EXPECT_FALSE(detector.is_slow(now));
  EXPECT_TRUE(detector.was_slow_recently(now + 14s));
  EXPECT_FALSE(detector.was_slow_recently(now + 16s));
}

TEST_F(SlownessDetectorTest, EvidenceExpiresWithoutSamples) {
  add_samples(100, 40ms, 1ms);
  now += 2s;
  EXPECT_FALSE(detector.is_slow(now));
  add_samples(1, 40ms, 1ms);
  EXPECT_FALSE(detector.is_slow(now));
}

}  // namespace
}  // namespace tickwire
