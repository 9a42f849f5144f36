#include "runtime/network/xdp/xdp_send_ring.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "runtime/network/xdp/xdp_clock.h"

namespace tickwire {
namespace {

// Models the kernel's side in copy mode. The parameter is true for a kernel that publishes the
// consumer index after every call, and false for Linux 6.1.
class XdpSendRingTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr std::uint32_t kSize = 2048;

  int call_sendto() {
    ++call_count;
    const int error = transmit_batch();
    if (GetParam()) {
      consumer = sent_count;
    }
    return error;
  }

  int transmit_batch() {
    for (std::uint32_t count = 0;; ++count) {
      if (sent_count == fetched_count) {
        consumer = sent_count;
        fetched_count = producer;
      }
      if (sent_count == fetched_count) {
        return 0;
      }
      if (count == 32 || sent_count == device_limit) {
        return EAGAIN;
      }
      ++sent_count;
      if (is_dropping) {
        return EBUSY;
      }
    }
  }

  void send_frames(std::uint32_t count) {
    ASSERT_TRUE(ring.has_free_entries(count));
    ring.submit_frames(std::vector<xdp_desc>(count));
    ring.send_frames([this] { return call_sendto(); });
  }

  std::uint32_t producer = 0;
  std::uint32_t consumer = 0;
  std::uint32_t flags = XDP_RING_NEED_WAKEUP;
  std::array<xdp_desc, kSize> entries{};
  xsk_ring_prod shared_ring{.cached_cons = kSize,
                            .mask = kSize - 1,
                            .size = kSize,
                            .producer = &producer,
                            .consumer = &consumer,
                            .ring = entries.data(),
                            .flags = &flags};
  XdpSendRing ring{shared_ring};

  std::uint32_t fetched_count = 0;
  std::uint32_t sent_count = 0;
  std::uint32_t device_limit = UINT32_MAX;  // The device is busy once `sent_count` reaches it.
  bool is_dropping = false;
  int call_count = 0;
};

TEST_P(XdpSendRingTest, SendsAWholeBurst) {
  for (const std::uint32_t count : {1U, 32U, 33U, 64U, 1500U, kSize}) {
    send_frames(count);
    EXPECT_EQ(sent_count, producer) << "after a burst of " << count;
  }
}

TEST_P(XdpSendRingTest, ContinuesAfterDroppedFrames) {
  is_dropping = true;
  send_frames(100);
  EXPECT_EQ(sent_count, 100);
}

TEST_P(XdpSendRingTest, BusyDeviceCostsBoundedCallsAndLosesNoFrame) {
  device_limit = 40;
  send_frames(kSize);
  EXPECT_LE(call_count, 2 + kSize / XdpSendRing::kFramesPerCall);
  // Linux 6.1 has completed 40 frames, and has not released their entries.
  EXPECT_EQ(ring.has_free_entries(40), GetParam());

  device_limit = UINT32_MAX;
  send_frames(0);
  EXPECT_EQ(sent_count, kSize);
  EXPECT_TRUE(ring.has_free_entries(kSize));
}

INSTANTIATE_TEST_SUITE_P(Kernels, XdpSendRingTest, testing::Bool());

TEST(XdpClockTest, ConvertsTheArrivalTimeAndReplacesAnImplausibleOne) {
  const TimePoint now(1000h);
  EXPECT_EQ(convert_arrival_time(now - 5s - 1ms, 5s, now), now - 1ms);
  EXPECT_EQ(convert_arrival_time(now + 5s - 1ms, -5s, now), now - 1ms);
  EXPECT_EQ(convert_arrival_time(now + 5s, 0s, now), now);
  EXPECT_EQ(convert_arrival_time(now - 1h, 0s, now), now);
}

}  // namespace
}  // namespace tickwire
