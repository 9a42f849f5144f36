#include "runtime/game/core_binding.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "runtime/system/cpu_affinity.h"

namespace tickwire::test {
namespace {

using testing::ElementsAre;

// The test's thread is the worker, and a second thread is the game.
class CoreBindingTest : public testing::Test {
 protected:
  struct GameCores {
    std::vector<int> at_wakeup;
    std::vector<int> after_release;
  };

  void SetUp() override {
    if (all_cores.size() < 2) {
      GTEST_SKIP() << "the test needs two cores";
    }
  }
  void TearDown() override { set_allowed_cores(all_cores); }

  void start_game(const std::vector<int>& cores) {
    game_cores_ = std::async(std::launch::async, [this, cores] {
      set_allowed_cores(cores);
      binding.register_thread();
      thread_id_.set_value(gettid());
      request_.get_future().wait();
      GameCores result{get_allowed_cores()};
      binding.release_thread();
      result.after_release = get_allowed_cores();
      return result;
    });
    game_id = thread_id_.get_future().get();
  }

  GameCores send_request() {
    request_.set_value();
    return game_cores_.get();
  }

  const std::vector<int> all_cores = get_allowed_cores();
  GameCoreBinding binding{};
  CoreBinder binder{/*max_run_queue_wait=*/Duration::max()};
  pid_t game_id = 0;

 private:
  std::promise<pid_t> thread_id_;
  std::promise<void> request_;
  std::future<GameCores> game_cores_;
};

TEST_F(CoreBindingTest, BindsBothThreadsToOneCoreUntilEachIsReleased) {
  start_game(all_cores);
  binder.bind_threads(game_id, binding);
  const int core = sched_getcpu();
  const GameCores game = send_request();
  EXPECT_THAT(game.at_wakeup, ElementsAre(core));
  EXPECT_EQ(game.after_release, all_cores);
  EXPECT_THAT(get_allowed_cores(), ElementsAre(core));
  binder.release_thread();
  EXPECT_EQ(get_allowed_cores(), all_cores);
}

TEST_F(CoreBindingTest, RestoresAnAffinityThatIsNarrowerThanTheMachine) {
  const std::vector cores{all_cores.front(), all_cores.back()};
  set_allowed_cores(cores);
  start_game(cores);
  binder.bind_threads(game_id, binding);
  const GameCores game = send_request();
  binder.release_thread();
  EXPECT_EQ(game.at_wakeup.size(), 1);
  EXPECT_EQ(game.after_release, cores);
  EXPECT_EQ(get_allowed_cores(), cores);
}

TEST_F(CoreBindingTest, KeepsTheAffinityThatAGameHasChosen) {
  start_game({all_cores.back()});
  binder.bind_threads(game_id, binding);
  const GameCores game = send_request();
  EXPECT_THAT(game.at_wakeup, ElementsAre(all_cores.back()));
  EXPECT_THAT(game.after_release, ElementsAre(all_cores.back()));
  EXPECT_EQ(get_allowed_cores(), all_cores);
}

TEST_F(CoreBindingTest, DoesNotBindAWorkerThatHasWaitedForItsCore) {
  start_game(all_cores);
  set_allowed_cores({all_cores.front()});
  std::thread competitor([] { consume_cpu_time(30ms); });
  consume_cpu_time(30ms);
  competitor.join();
  set_allowed_cores(all_cores);
  CoreBinder().bind_threads(game_id, binding);
  EXPECT_EQ(send_request().at_wakeup, all_cores);
  EXPECT_EQ(get_allowed_cores(), all_cores);
}

TEST_F(CoreBindingTest, IgnoresAGameThatWaitsOnAnotherThread) {
  start_game(all_cores);
  binding.thread_id = game_id + 1;
  binder.bind_threads(game_id, binding);
  EXPECT_EQ(send_request().at_wakeup, all_cores);
  EXPECT_EQ(get_allowed_cores(), all_cores);
}

}  // namespace
}  // namespace tickwire::test
