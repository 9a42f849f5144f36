#include "runtime/system/background_threads.h"

#include <gmock/gmock.h>
#include <sched.h>

#include <future>

namespace tickwire {
namespace {

std::vector<std::uint64_t> wait_for_completion(BackgroundThreads& threads,
                                               const WakeupEvent& wakeup) {
  std::vector<std::uint64_t> task_ids;
  while ((task_ids = threads.poll_tasks()).empty() &&
         wakeup.wait_until(read_monotonic_clock() + 60s)) {
  }
  return task_ids;
}

TEST(BackgroundThreadsTest, BlockedTaskDelaysNeitherAnotherTaskNorTheDestructor) {
  std::promise<void> release;
  {
    const WakeupEvent wakeup;
    BackgroundThreads threads(wakeup);
    threads.start_task(1, [future = release.get_future().share()] { future.wait(); });
    threads.start_task(2, [] {});
    EXPECT_THAT(wait_for_completion(threads, wakeup), testing::ElementsAre(2));
  }
  EXPECT_FALSE(BackgroundThreads::wait_for_all_tasks(1ms));
  release.set_value();
  EXPECT_TRUE(BackgroundThreads::wait_for_all_tasks(60s));
}

TEST(BackgroundThreadsTest, LongTaskGetsTheIdlePriority) {
  const WakeupEvent wakeup;
  BackgroundThreads threads(wakeup);
  const TimePoint deadline = read_monotonic_clock() + 60s;
  threads.start_task(1, [deadline] {
    const sched_param parameters{};
    // The test itself may run under SCHED_IDLE, which only a privileged thread can leave.
    sched_setscheduler(0, SCHED_OTHER, &parameters);
    while (sched_getscheduler(0) != SCHED_IDLE && read_monotonic_clock() < deadline) {
    }
    EXPECT_EQ(sched_getscheduler(0), SCHED_IDLE);
  });
  while (threads.poll_tasks().empty()) {
    std::ignore = wakeup.wait_until(read_monotonic_clock() + 1ms);
  }
  EXPECT_TRUE(BackgroundThreads::wait_for_all_tasks(60s));
}

TEST(BackgroundThreadsTest, LongTaskThatKeepsItsPriorityIsNotLowered) {
  const WakeupEvent wakeup;
  BackgroundThreads threads(wakeup);
  std::atomic<int> poll_count = 0;
  const auto task = [&poll_count] {
    const sched_param parameters{};
    sched_setscheduler(0, SCHED_OTHER, &parameters);
    const int initial_policy = sched_getscheduler(0);
    for (timespec cpu_time{};
         from_timespec(cpu_time) < 2 * BackgroundThreads::kNormalPriorityCpuTime;) {
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
    }
    for (const int start_count = poll_count; poll_count < start_count + 2;) {
    }
    EXPECT_EQ(sched_getscheduler(0), initial_policy);
  };
  threads.start_task(1, task, /*keeps_priority=*/true);
  for (; threads.poll_tasks().empty(); ++poll_count) {
    std::ignore = wakeup.wait_until(read_monotonic_clock() + 1ms);
  }
  EXPECT_TRUE(BackgroundThreads::wait_for_all_tasks(60s));
}

}  // namespace
}  // namespace tickwire
