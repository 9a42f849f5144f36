#include "node/capacity/peer_delay.h"

#include <gtest/gtest.h>

#include "tickwire/random.h"

namespace tickwire {
namespace {

class PeerDelayTest : public testing::Test {
 protected:
  void add_probes(int count, Duration latency, Duration peer_latency) {
    for (int index = 0; index < count; ++index) {
      now += 40ms;
      delay.record_answer("m", now);
      delay.record_answer("mm", now);
      delay.add_probe_sample(latency, peer_latency, now);
    }
  }

  // `round_trips` has one entry for each machine that answers.
  void send_frames(Duration duration, std::initializer_list<Duration> round_trips,
                   Duration read_delay = {}) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += 10ms;
      std::string machine;
      for (const Duration round_trip : round_trips) {
        delay.add_frame_sample(machine += 'm', round_trip, read_delay, now);
      }
      if (now.time_since_epoch() % 100ms == 0ms) {
        delay.update(now);
      }
    }
  }

  PeerDelay delay;
  TimePoint now = TimePoint() + 1h;
};

TEST_F(PeerDelayTest, OnlyARepeatedStallMarksTheMachineAsSlowForLong) {
  delay.record_takeover(now);
  delay.record_takeover(now + 20ms);
  EXPECT_TRUE(delay.was_slow_recently(now + 1s));
  EXPECT_FALSE(delay.was_slow_recently(now + 2s));
  delay.record_stall(now + 3s);
  EXPECT_TRUE(delay.was_slow_recently(now + 14s));
  delay.record_stall(now + 16s);
  EXPECT_FALSE(delay.was_slow_recently(now + 16s));
  delay.record_takeover(now + 20s);
  delay.record_takeover(now + 25s);
  EXPECT_TRUE(delay.was_slow_recently(now + 39s));
  EXPECT_FALSE(delay.was_slow_recently(now + 41s));
}

TEST_F(PeerDelayTest, RepeatedLongStallsMarkTheMachineSlow) {
  delay.record_long_stall(now);
  EXPECT_FALSE(delay.was_slow_recently(now));
  delay.record_long_stall(now + 3s);
  EXPECT_TRUE(delay.was_slow_recently(now + 4s));
  EXPECT_FALSE(delay.is_persistently_slow(now + 3s));
  delay.record_long_stall(now + 6s);
  EXPECT_TRUE(delay.is_persistently_slow(now + 19s));
  delay.record_long_stall(now + 22s);
  EXPECT_FALSE(delay.was_slow_recently(now + 22s));
}

TEST_F(PeerDelayTest, LongPathsAreNoQueue) {
  send_frames(10s, {80ms, 30ms});
  EXPECT_EQ(delay.get_queue_count(), 0U);
}

TEST_F(PeerDelayTest, StallsAndLossesAreNoQueue) {
  send_frames(1s, {2ms, 2ms});
  for (int match = 0; match < 10; ++match) {
    delay.add_frame_sample(match % 2 == 0 ? "m" : "mm", 90ms, {}, now += 100us);
  }
  for (int loss = 0; loss < 100; ++loss) {
    send_frames(10ms, {2ms, 2ms});
    send_frames(20ms, {40ms, 40ms});
  }
  EXPECT_EQ(delay.get_queue_count(), 0U);
}

TEST_F(PeerDelayTest, SlowPeerIsNoQueueWithOrWithoutOtherPeers) {
  send_frames(1s, {2ms, 2ms});
  send_frames(1s, {40ms, 2ms});
  send_frames(1s, {2ms});
  send_frames(1s, {40ms});
  EXPECT_EQ(delay.get_queue_count(), 0U);
  EXPECT_FALSE(delay.was_slow_recently(now));
}

TEST_F(PeerDelayTest, SilentPeerIsNotReportedWhileTheOthersAreLate) {
  send_frames(1s, {2ms, 2ms});
  send_frames(100ms, {2ms});
  EXPECT_FALSE(delay.has_queue(now));
  send_frames(100ms, {40ms});
  EXPECT_TRUE(delay.has_queue(now));
  EXPECT_FALSE(delay.has_queue(now + 100ms));
}

TEST_F(PeerDelayTest, LongTasksOfTheWorkerAreNoQueue) {
  send_frames(1s, {2ms, 2ms});
  send_frames(1s, {22ms, 22ms}, /*read_delay=*/20ms);
  EXPECT_EQ(delay.get_queue_count(), 0U);
}

TEST_F(PeerDelayTest, DelayThatAllPeersShareIsAQueueUntilItHasDecayed) {
  send_frames(1s, {2ms, 10ms});
  send_frames(40ms, {62ms, 40ms});
  EXPECT_EQ(delay.get_queue_delay(now), 30ms);
  EXPECT_EQ(delay.get_queue_count(), 1U);
  send_frames(200ms, {2ms, 10ms});
  EXPECT_NEAR(to_milliseconds(delay.get_queue_delay(now)), 20, 1);
  send_frames(1s, {2ms, 10ms});
  EXPECT_EQ(delay.get_queue_delay(now), 0ms);
  EXPECT_FALSE(delay.was_slow_recently(now));
}

TEST_F(PeerDelayTest, RepeatedQueuesAreRememberedLonger) {
  for (const Duration expected_hold : {1s, 4s, 16s, 60s, 60s}) {
    send_frames(5s, {2ms, 2ms});
    send_frames(80ms, {14ms, 14ms});
    EXPECT_TRUE(delay.is_congested(now + expected_hold - 10ms));
    EXPECT_FALSE(delay.is_congested(now + expected_hold));
  }
  send_frames(61s, {2ms, 2ms});
  send_frames(80ms, {14ms, 14ms});
  EXPECT_FALSE(delay.is_congested(now + 1s));
}

TEST_F(PeerDelayTest, DelayThatNoRateRemovesBecomesTheBase) {
  send_frames(1s, {2ms, 2ms});
  send_frames(4s, {40ms, 40ms});
  EXPECT_FALSE(delay.is_congested(now));
}

TEST_F(PeerDelayTest, ProbesLostInAQueueAreSlownessUnlessThePeersHaveOneToo) {
  for (const auto& [peer_latency, is_slow] : {std::pair(1ms, true), {150ms, false}}) {
    delay = {};
    add_probes(1, 1ms, peer_latency);
    send_frames(100ms, {2ms, 2ms});
    for (int round = 0; round < 8; ++round) {
      send_frames(100ms, {40ms, 40ms});
      delay.add_probe_timeout(150ms, now);
    }
    EXPECT_EQ(delay.is_slow(), is_slow);
  }
}

TEST_F(PeerDelayTest, LostProbesAreSlownessOnlyWhileFramesAreAcknowledged) {
  for (const bool has_acknowledgements : {true, false}) {
    delay = {};
    add_probes(1, 1ms, 1ms);
    for (int round = 0; round < 8; ++round) {
      has_acknowledgements ? send_frames(100ms, {2ms}) : send_frames(100ms, {});
      delay.record_answer("mm", now);  // After the timeout.
      delay.add_probe_timeout(150ms, now);
    }
    EXPECT_EQ(delay.is_slow(), has_acknowledgements);
  }
}

TEST_F(PeerDelayTest, SlownessNeedsAnAnswerOfASecondMachineSinceItsStart) {
  add_probes(10, 1ms, 1ms);
  for (int round = 0; round < 10; ++round) {
    delay.record_answer("m", now += 100ms);
    delay.add_probe_sample(40ms, 1ms, now);
  }
  EXPECT_FALSE(delay.is_suspected());
  EXPECT_FALSE(delay.was_slow_recently(now));
  delay.record_answer("mm", now);
  EXPECT_TRUE(delay.is_slow());
}

TEST_F(PeerDelayTest, LargeExcessIsDetectedSoonerThanSmallExcess) {
  add_probes(7, 40ms, 4ms);
  EXPECT_TRUE(delay.is_slow());

  delay = {};
  add_probes(30, 13ms, 4ms);
  EXPECT_FALSE(delay.is_slow());
  add_probes(30, 13ms, 4ms);
  EXPECT_TRUE(delay.is_slow());
}

TEST_F(PeerDelayTest, ExcessWithinMarginIsIgnored) {
  add_probes(1000, 3ms, 100us);
  add_probes(1000, 44ms, 30ms);
  EXPECT_FALSE(delay.was_slow_recently(now));
}

TEST_F(PeerDelayTest, OccasionalLongPausesAreIgnored) {
  for (int pause = 0; pause < 100; ++pause) {
    add_probes(1, 5s, 200us);
    add_probes(5, 200us, 200us);
  }
  EXPECT_FALSE(delay.was_slow_recently(now));
}

TEST_F(PeerDelayTest, SuddenDelayOfAllMachinesIsIgnored) {
  add_probes(100, 200us, 200us);
  add_probes(5, 80ms, 200us);  // Until the peers' next rounds.
  add_probes(100, 80ms, 80ms);
  EXPECT_FALSE(delay.was_slow_recently(now));
}

TEST_F(PeerDelayTest, EqualLossOfAllMachinesIsIgnored) {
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
    add_probes(1, latency, draw_latency());
    ASSERT_FALSE(delay.is_slow()) << "sample " << sample;
  }
}

TEST_F(PeerDelayTest, RecoveryIsQuickAndIsRemembered) {
  add_probes(1000, 40ms, 1ms);
  add_probes(6, 1ms, 1ms);
  EXPECT_FALSE(delay.is_slow());
  EXPECT_TRUE(delay.was_slow_recently(now + 14s));
  EXPECT_FALSE(delay.was_slow_recently(now + 16s));
}

TEST_F(PeerDelayTest, SlownessScoreExpiresWithoutSamples) {
  add_probes(100, 40ms, 1ms);
  delay.update(now += 2s);
  EXPECT_FALSE(delay.is_slow());
  add_probes(1, 40ms, 1ms);
  EXPECT_FALSE(delay.is_slow());
}

TEST_F(PeerDelayTest, SlownessMustShowAgainAfterAHandover) {
  add_probes(100, 40ms, 1ms);
  delay.record_handover();
  add_probes(3, 40ms, 1ms);
  EXPECT_FALSE(delay.is_slow());
  add_probes(1, 40ms, 1ms);
  EXPECT_TRUE(delay.is_slow());
}

}  // namespace
}  // namespace tickwire
