#include "node/replica/event_hold.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

// Returns how long the snapshots of a tick whose events are saved after `save_delay` may wait.
Duration run_event_tick(EventHold& hold, TimePoint& now, Duration save_delay) {
  now += 50ms;
  const Duration wait = hold.get_release_time(true, now) - now;
  now += save_delay;
  EXPECT_EQ(hold.get_release_time(false, now), now);
  return wait;
}

TEST(EventHoldTest, StalledDiskDelaysOnlyTheFirstTick) {
  EventHold hold;
  const TimePoint start{1s};
  EXPECT_EQ(hold.get_release_time(true, start), start + EventHold::kMaxHold);
  EXPECT_EQ(hold.get_release_time(true, start + 1ms), start + EventHold::kMaxHold);
  EXPECT_EQ(hold.get_release_time(true, start + 17ms), start + 17ms);
}

TEST(EventHoldTest, WaitsOnlyWhileFsyncsAreUsuallyQuick) {
  EventHold hold;
  TimePoint now;
  for (int index = 0; index < 30; ++index) {
    run_event_tick(hold, now, 8ms);
  }
  EXPECT_EQ(run_event_tick(hold, now, 8ms), 0ms);
  for (int index = 0; index < 30; ++index) {
    run_event_tick(hold, now, 3ms);
  }
  EXPECT_EQ(run_event_tick(hold, now, 3ms), EventHold::kMaxHold);
}

}  // namespace
}  // namespace tickwire
