#include "runtime/http/host_resolver.h"
#include "runtime/system/background_threads.h"
#include "support/runtime_fixture.h"
#include "support/thread_start_failure.h"

namespace tickwire::test {
namespace {

TEST(ThreadLimitTest, BackgroundTasksRunWhileNoThreadCanStart) {
  const WakeupEvent wakeup;
  BackgroundThreads threads(wakeup);
  const ThreadStartFailure failure;
  std::atomic<int> run_count = 0;
  threads.start_task(1, [&] { ++run_count; });
  threads.start_task(2, [&] { ++run_count; });
  EXPECT_TRUE(BackgroundThreads::wait_for_all_tasks(kTestTimeout));
  EXPECT_EQ(run_count, 2);
  EXPECT_THAT(threads.poll_tasks(), testing::ElementsAre(1, 2));
}

TEST(ThreadLimitTest, ResolverReportsTheCauseAndKeepsKnownAddresses) {
  HostResolver resolver;
  TimePoint now = read_monotonic_clock();
  const auto poll_addresses = [&] { return resolver.poll_addresses("127.0.0.1", now).value(); };
  std::optional<ThreadStartFailure> failure(std::in_place);
  EXPECT_THAT(poll_addresses().get_status(),
              is_error(StatusCode::kUnavailable, "cannot start a thread"));

  failure.reset();
  now += 1min;
  ASSERT_TRUE(wait_until([&] { return poll_addresses().is_ok(); }));

  failure.emplace();
  now += 1min;
  EXPECT_EQ(*poll_addresses(), "127.0.0.1");
}

}  // namespace
}  // namespace tickwire::test
