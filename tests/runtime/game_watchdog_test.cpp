#include "runtime/game_watchdog.h"

#include <gtest/gtest.h>

#include <thread>

#include "match/match.h"
#include "support/test_game.h"

namespace tickwire::test {
namespace {

class GameWatchdogTest : public testing::Test {
 protected:
  static void use_cpu_time(Duration duration) {
    for (const Duration end_time = read_thread_cpu_time() + duration;
         read_thread_cpu_time() < end_time;) {
    }
  }

  void run_game_task(const std::function<void()>& function) {
    watchdog.start_task();
    EXPECT_TRUE(match->call_game_code(function).is_ok());
  }

  GameDefinition game = make_test_game();
  std::unique_ptr<Match> match = *Match::create(game, make_test_spec());
  std::atomic<int> stall_count = 0;
  std::atomic<int> timeout_count = 0;
  GameWatchdog watchdog{100ms, {[this] { ++stall_count; }, [this] { ++timeout_count; }}};
};

TEST_F(GameWatchdogTest, LongTaskOfTheGameStallsAndThenTimesOutOnce) {
  run_game_task([] { use_cpu_time(200ms); });
  EXPECT_GT(stall_count, 1);
  EXPECT_EQ(timeout_count, 0);
  run_game_task([] { use_cpu_time(1200ms); });
  EXPECT_EQ(timeout_count, 1);
}

// Blocking the signal stands for a pause of a virtual machine that counts as CPU time.
TEST_F(GameWatchdogTest, OneJumpOfTheCpuTimeIsNoTimeout) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGVTALRM);
  run_game_task([&] {
    use_cpu_time(50ms);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    use_cpu_time(1100ms);
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
    use_cpu_time(30ms);
  });
  EXPECT_EQ(timeout_count, 0);
}

TEST_F(GameWatchdogTest, ShortTasksPausesAndOtherCodeAreNotReported) {
  for (int count = 0; count < 100; ++count) {
    run_game_task([] { use_cpu_time(1ms); });
  }
  run_game_task([] { std::this_thread::sleep_for(100ms); });
  watchdog.start_task();
  use_cpu_time(100ms);
  EXPECT_EQ(stall_count + timeout_count, 0);
}

}  // namespace
}  // namespace tickwire::test
