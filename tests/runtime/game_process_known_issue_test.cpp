// Threads, child processes and failed allocations of a real game process.
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "match/match.h"
#include "runtime/game/game_process_set.h"
#include "runtime/system/process_usage.h"
#include "support/known_failure.h"
#include "support/runtime_fixture.h"
#include "support/test_game.h"
#include "world/world_access.h"

namespace tickwire::test {
namespace {

class GameProcessKnownIssueTest : public testing::Test {
 protected:
  ~GameProcessKnownIssueTest() override {
    stop_server();
    munmap(shared_value, sizeof *shared_value);
  }

  // `adjust_setup` runs in the game's process, at the end of its `create_match`.
  void load_game(const std::function<void(MatchSetup&)>& adjust_setup) {
    game.create_match = [adjust_setup, create_setup = game.create_match](const MatchInfo& info) {
      Result<MatchSetup> setup = create_setup(info);
      adjust_setup(*setup);
      return setup;
    };
    server = *ForkServer::start(game);
    ASSERT_TRUE(server->wait_until_ready().is_ok());
    process = games.emplace(*server).start_process(1, {});
    ASSERT_TRUE(call_game(LoadGameRequest{make_test_spec()}).is_ok());
  }

  // Returns an error if the process has ended.
  Status call_game(const GameRequest& request) {
    process->send_request(serialize(request), /*is_awaited=*/false);
    return process->poll_response(kTestTimeout).value().get_status();
  }

  void stop_server() {
    process.reset();
    games.reset();
    server.reset();
  }

  // The game's process shares it with the test. It starts at 0.
  std::atomic<int>* shared_value =
      static_cast<std::atomic<int>*>(mmap(nullptr, sizeof(std::atomic<int>), PROT_READ | PROT_WRITE,
                                          MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  GameDefinition game = make_test_game();
  std::unique_ptr<ForkServer> server;
  std::optional<GameProcessSet> games;
  std::unique_ptr<GameProcess> process;
};

// A game repeats its request if the level has failed on another replica.
TEST_F(GameProcessKnownIssueTest, RepeatedLevelRequestsRunABoundedNumberOfLoads) {
  load_game([&](MatchSetup& setup) {
    *shared_value = getpid();
    setup.load_level = [](const std::string& /*name*/) -> Result<std::unique_ptr<Level>> {
      std::this_thread::sleep_for(1h);
      return std::make_unique<Level>();
    };
  });
  constexpr Tick kRequestCount = 20;
  for (Tick tick = 1; tick <= kRequestCount; ++tick) {
    ASSERT_TRUE(call_game(LoadLevelRequest{{.requested = {tick, "harbour"}}}).is_ok());
  }
  const auto thread_count = std::distance(
      std::filesystem::directory_iterator("/proc/" + std::to_string(*shared_value) + "/task"), {});
  ASSERT_EQ(kill(*shared_value, SIGKILL), 0);
  expect_known_failure([&] { EXPECT_LT(thread_count, kRequestCount / 2); });
}

TEST_F(GameProcessKnownIssueTest, ThreadThatStartsDuringALoadGetsTheNormalPriority) {
  load_game([&](MatchSetup& /*setup*/) {
    while (sched_getscheduler(0) != SCHED_BATCH) {
    }
    std::thread([&] {
      *shared_value = gettid();
      std::this_thread::sleep_for(1h);
    }).detach();
  });
  ASSERT_TRUE(wait_until([&] { return *shared_value != 0; }));
  const int policy = sched_getscheduler(*shared_value);
  ASSERT_GE(policy, 0);
  ASSERT_EQ(kill(*shared_value, SIGKILL), 0);
  expect_known_failure([&] { EXPECT_NE(policy, SCHED_BATCH); });
}

TEST_F(GameProcessKnownIssueTest, ChildInAnotherProcessGroupEndsWithTheNode) {
  load_game([&](MatchSetup& /*setup*/) {
    if (fork() == 0) {
      setsid();
      close_range(0, ~0U, 0);
      *shared_value = getpid();
      std::this_thread::sleep_for(2 * kTestTimeout);
      _exit(0);
    }
  });
  ASSERT_TRUE(wait_until([&] { return *shared_value != 0; }));
  stop_server();
  const bool has_survived = kill(*shared_value, SIGKILL) == 0;
  expect_known_failure([&] { EXPECT_FALSE(has_survived); });
}

// Calls the new handler as `operator new` does, because a sanitizer's allocator would not.
class OutOfMemoryRule final : public RelevanceRule {
 public:
  explicit OutOfMemoryRule(std::atomic<int>& call_count) : call_count_(call_count) {}

 private:
  void select_objects(const World& /*world*/, PlayerIndex /*viewer*/,
                      ObjectMask& /*mask*/) const override {
    ++call_count_;
    std::get_new_handler()();
  }

  std::atomic<int>& call_count_;
};

// The end of the process causes a failover, whereas an error of the rule aborts the match.
TEST_F(GameProcessKnownIssueTest, FailedAllocationInARelevanceRuleEndsTheProcess) {
  Bytes world;
  ByteWriter writer(world);
  WorldAccess::save((*Match::create(game, make_test_spec()))->get_world(), writer);
  load_game([&](MatchSetup& setup) {
    setup.relevance = std::make_shared<OutOfMemoryRule>(*shared_value);
  });
  ASSERT_TRUE(call_game(StartGameRequest{}).is_ok());
  SelectObjectsRequest request{.world = world};
  add_viewer(request.viewers, 0);
  const Status status = call_game(request);
  ASSERT_EQ(*shared_value, 1);
  expect_known_failure([&] { EXPECT_FALSE(status.is_ok()); });
}

}  // namespace
}  // namespace tickwire::test
