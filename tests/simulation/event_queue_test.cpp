#include "scenario/simulation/event_queue.h"

#include <gmock/gmock.h>

#include "scenario/simulation/machine_clock.h"

namespace tickwire {
namespace {

constexpr TimePoint kStart = EventQueue::kStartTime;

void run_to(EventQueue& queue, TimePoint time) {
  queue.run_until(time, [] { return false; });
}

TEST(EventQueueTest, CallbacksRunByTimeAndThenByOrderOfPosting) {
  EventQueue queue;
  std::vector<int> order;
  queue.post(kStart + 2ms, [&] { order.push_back(3); });
  queue.post(kStart + 1ms, [&] { order.push_back(1); });
  queue.post(kStart + 1ms, [&] { order.push_back(2); });
  queue.post(kStart + 9ms, [&] { order.push_back(4); });
  run_to(queue, kStart + 5ms);
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3));
  EXPECT_EQ(queue.get_time(), kStart + 5ms);
}

TEST(EventQueueTest, TimerRunsOnceAtItsEarliestTime) {
  EventQueue queue;
  std::vector<TimePoint> times;
  Timer timer(queue, [&] { times.push_back(queue.get_time()); });
  timer.schedule(kStart + 5ms);
  timer.schedule(kStart + 2ms);
  timer.schedule(kStart + 7ms);
  run_to(queue, kStart + 1s);
  EXPECT_THAT(times, testing::ElementsAre(kStart + 2ms));
}

TEST(EventQueueTest, DestroyedTimerDoesNotRunItsSuccessor) {
  EventQueue queue;
  Timer(queue, [] { FAIL(); }).schedule(kStart + 1ms);
  const Timer successor(queue, [] { FAIL(); });
  run_to(queue, kStart + 1s);
}

TEST(MachineClockTest, LocalDeadlineIsReachedAtItsGlobalTime) {
  for (const double drift : {-0.1, -1e-4, 0.0, 3e-4, 0.1}) {
    const MachineClock clock{.offset = 5h, .drift = drift};
    EXPECT_NEAR(to_seconds(clock.to_local(kStart + 10s) - clock.to_local(kStart)), 10 * (1 + drift),
                1e-8);
    for (TimePoint local = kStart + 5h; local < kStart + 6h; local += 1234567891ns) {
      const Duration error = clock.to_local(clock.to_global(local)) - local;
      ASSERT_GE(error, 0ns);
      ASSERT_LE(error, 4ns);
    }
    EXPECT_EQ(clock.to_global(kNever), kNever);
  }
}

}  // namespace
}  // namespace tickwire
