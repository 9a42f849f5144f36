#include "runtime/process/game_watchdog.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "match/match.h"
#include "support/test_game.h"

namespace tickwire::test {
namespace {

class GameWatchdogTest : public testing::Test {
 protected:
  // Returns false if `is_done` does not hold within the timeout of a test.
  bool run_game_task(const std::function<bool()>& is_done, bool blocks) {
    const TimePoint deadline = read_monotonic_clock() + 60s;
    watchdog.start_task(read_monotonic_clock());
    std::ignore = match->call_game_code([&] {
      while (!is_done() && read_monotonic_clock() < deadline) {
        std::this_thread::sleep_for(blocks ? 5ms : 0ms);
      }
    });
    watchdog.finish_task();
    return is_done();
  }

  GameDefinition game = make_test_game();
  std::unique_ptr<Match> match = *Match::create(game, make_test_spec());
  std::atomic<int> stall_count = 0;
  std::atomic<int> timeout_count = 0;
  GameWatchdog watchdog{100ms, {[this] { ++stall_count; }, [this] { ++timeout_count; }}};
};

TEST_F(GameWatchdogTest, TaskThatLoopsOrBlocksInTheGameStallsAndThenTimesOut) {
  for (const bool blocks : {false, true}) {
    stall_count = timeout_count = 0;
    const TimePoint start_time = read_monotonic_clock();
    ASSERT_TRUE(run_game_task([&] { return timeout_count > 0; }, blocks));
    EXPECT_GE(read_monotonic_clock() - start_time, 900ms);
    EXPECT_GT(stall_count, 50);
    EXPECT_EQ(timeout_count, 1);
  }
}

TEST_F(GameWatchdogTest, PauseOfTheThreadCountsOnce) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGVTALRM);
  const auto pause_thread = [&] {
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    std::this_thread::sleep_for(1200ms);
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  };
  watchdog.start_task(read_monotonic_clock());
  EXPECT_TRUE(match->call_game_code(pause_thread).is_ok());
  EXPECT_EQ(timeout_count, 0);
}

TEST_F(GameWatchdogTest, LongTaskOutsideTheGameIsNotReported) {
  watchdog.start_task(read_monotonic_clock());
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(stall_count + timeout_count, 0);
}

TEST_F(GameWatchdogTest, StoppedTimerDoesNotInterruptASleepAndRestartsWithTheNextTask) {
  watchdog.start_task(read_monotonic_clock());
  watchdog.finish_task();
  watchdog.stop_timer();
  EXPECT_EQ(poll(nullptr, 0, 100), 0);
  EXPECT_TRUE(run_game_task([&] { return stall_count > 0; }, /*blocks=*/true));
}

}  // namespace
}  // namespace tickwire::test
