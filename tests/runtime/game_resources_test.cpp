// Threads, child processes and failed allocations of a real game process.
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <list>
#include <thread>

#include "match/crash_key.h"
#include "match/match.h"
#include "runtime/game/game_priority.h"
#include "runtime/game/game_process_set.h"
#include "runtime/game/load_threads.h"
#include "runtime/game/memory_limit.h"
#include "runtime/system/cpu_affinity.h"
#include "runtime/system/process_usage.h"
#include "support/known_failure.h"
#include "support/runtime_fixture.h"
#include "support/test_game.h"
#include "world/world_access.h"

namespace tickwire::test {
namespace {

class CallbackRule final : public RelevanceRule {
 public:
  explicit CallbackRule(std::function<void()> callback) : callback_(std::move(callback)) {}

 private:
  void select_objects(const World& /*world*/, PlayerIndex /*viewer*/,
                      ObjectMask& /*mask*/) const override {
    callback_();
  }

  std::function<void()> callback_;
};

class GameResourcesTest : public testing::Test {
 protected:
  ~GameResourcesTest() override {
    stop_server();
    munmap(shared_value, sizeof *shared_value);
  }

  // `adjust_setup` runs in the game's process, at the end of its `create_match`.
  void load_game(const std::function<void(MatchSetup&)>& adjust_setup,
                 const GameProcessOptions& options = {}) {
    game.create_match = [adjust_setup, create_setup = game.create_match](const MatchInfo& info) {
      Result<MatchSetup> setup = create_setup(info);
      adjust_setup(*setup);
      return setup;
    };
    server = *ForkServer::start(game);
    ASSERT_TRUE(server->wait_until_ready().is_ok());
    process = games.emplace(*server).start_process(1, options);
    ASSERT_TRUE(call_game(LoadGameRequest{make_test_spec()}).is_ok());
  }

  // Returns an error if the process has ended.
  Status call_game(const GameRequest& request) {
    process->send_request(serialize(request), /*is_awaited=*/false);
    return process->poll_response(kTestTimeout).value().get_status();
  }

  // Has the game call its relevance rule once. `prepare_game` runs after the game's start.
  void send_selection_request(const std::function<void()>& prepare_game = [] {}) {
    Bytes world;
    ByteWriter writer(world);
    WorldAccess::save((*Match::create(make_test_game(), make_test_spec()))->get_world(), writer);
    ASSERT_TRUE(call_game(StartGameRequest{}).is_ok());
    prepare_game();
    SelectObjectsRequest request{.world = world};
    add_viewer(request.viewers, 0);
    process->send_request(serialize(GameRequest(request)), /*is_awaited=*/false);
  }

  // For the game's process. Stores the new thread's id in `shared_value`.
  void start_thread_at_low_priority() const {
    while (sched_getscheduler(0) != SCHED_BATCH) {
    }
    std::thread([this] {
      *shared_value = gettid();
      std::this_thread::sleep_for(1h);
    }).detach();
    std::ignore = wait_until([&] { return *shared_value != 0; });
  }

  void expect_normal_priority() const {
    EXPECT_EQ(sched_getscheduler(*shared_value), SCHED_OTHER);
    if (can_restore_thread_priority()) {
      EXPECT_EQ(getpriority(PRIO_PROCESS, *shared_value), get_own_nice_value());
    }
    EXPECT_EQ(kill(*shared_value, SIGKILL), 0);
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
TEST_F(GameResourcesTest, RepeatedLevelRequestsRunABoundedNumberOfLoads) {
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
  EXPECT_LT(thread_count, kRequestCount / 2);
}

TEST_F(GameResourcesTest, NewestLevelRequestLoadsWhenAnAbandonedLoadHasEnded) {
  load_game([&](MatchSetup& setup) {
    setup.load_level = [this](const std::string& name) -> Result<std::unique_ptr<Level>> {
      *shared_value += name == "skipped" ? 100 : name == "newest" ? 10 : 0;
      std::ignore = wait_until([&] { return *shared_value != 0; });
      return std::make_unique<Level>();
    };
  });
  Tick tick = 0;
  for (int count = 0; count < LoadThreads::kMaxLevelLoadCount; ++count) {
    ASSERT_TRUE(call_game(LoadLevelRequest{{.requested = {++tick, "abandoned"}}}).is_ok());
  }
  ASSERT_TRUE(call_game(LoadLevelRequest{{.requested = {++tick, "skipped"}}}).is_ok());
  const LoadLevelRequest request{{.requested = {++tick, "newest"}}};
  ASSERT_TRUE(call_game(request).is_ok());
  ++*shared_value;
  EXPECT_TRUE(wait_until([&] { return call_game(request).is_ok() && *shared_value > 1; }));
  EXPECT_EQ(*shared_value, 11);
}

TEST_F(GameResourcesTest, ThreadThatStartsDuringALoadGetsTheNormalPriority) {
  load_game([&](MatchSetup& /*setup*/) { start_thread_at_low_priority(); });
  expect_normal_priority();
}

TEST_F(GameResourcesTest, ThreadThatStartsDuringALevelLoadGetsTheNormalPriority) {
  load_game([&](MatchSetup& setup) {
    setup.load_level = [this](const std::string& /*name*/) -> Result<std::unique_ptr<Level>> {
      start_thread_at_low_priority();
      return std::make_unique<Level>();
    };
  });
  ASSERT_TRUE(call_game(LoadLevelRequest{{.current = {1, "harbour"}}, /*waits=*/true}).is_ok());
  expect_normal_priority();
}

TEST_F(GameResourcesTest, ThreadThatStartsDuringALateRequestGetsTheNormalPriority) {
  if (!can_restore_thread_priority()) {
    GTEST_SKIP() << "a late request keeps its priority without CAP_SYS_NICE or RLIMIT_NICE";
  }
  load_game([&](MatchSetup& setup) {
    setup.relevance = std::make_shared<CallbackRule>([this] { start_thread_at_low_priority(); });
  });
  send_selection_request();
  process->lower_priority();
  ASSERT_TRUE(process->poll_response(kTestTimeout).value().is_ok());
  expect_normal_priority();
}

TEST_F(GameResourcesTest, WaitOfALateRequestIncludesThatOfAJobThread) {
  const std::vector shared_cores{sched_getcpu()};
  load_game([&](MatchSetup& setup) {
    setup.relevance = std::make_shared<CallbackRule>([&] {
      std::thread([&] {
        set_allowed_cores(shared_cores);
        *shared_value = 1;
        consume_cpu_time(1h);
      }).join();
    });
  });
  send_selection_request();
  ASSERT_TRUE(wait_until([&] { return !process->poll_response({}) && *shared_value == 1; }));
  process->lower_priority();
  const std::jthread competitor([&](const std::stop_token& token) {
    set_allowed_cores(shared_cores);
    while (!token.stop_requested()) {
    }
  });
  EXPECT_TRUE(wait_until([&] { return process->read_cpu_wait() >= 300ms; }));
}

// A background thread that wakes at the timeout must not excuse a deadlock.
TEST_F(GameResourcesTest, WaitOfALateRequestExcludesTheSleepBeforeAThreadWakes) {
  const WakeupEvent wakeup;
  load_game([&](MatchSetup& setup) {
    setup.relevance = std::make_shared<CallbackRule>([&] {
      std::thread([&] {
        *shared_value = getpid();
        std::ignore = wakeup.wait_until(read_monotonic_clock() + 1h);
        *shared_value = 0;
        consume_cpu_time(1h);
      }).join();
    });
  });
  send_selection_request();
  ASSERT_TRUE(wait_until([&] {
    return !process->poll_response({}) && *shared_value != 0 &&
           list_runnable_threads(*shared_value).empty();
  }));
  // Like a node, this calls only `lower_priority` before the timeout.
  const TimePoint start_time = read_monotonic_clock();
  for (int sample_index = 0; sample_index < 100; ++sample_index) {
    std::this_thread::sleep_for(10ms);
    process->lower_priority();
  }
  const TimePoint check_time = read_monotonic_clock();
  wakeup.notify();
  ASSERT_TRUE(wait_until([&] { return *shared_value == 0; }));
  // A sanitizer's thread may be runnable in some of the samples.
  const Duration wait = process->read_cpu_wait() - (check_time - start_time) / 2;
  EXPECT_LE(wait, read_monotonic_clock() - check_time);
}

TEST_F(GameResourcesTest, WaitOfALateRequestIncludesOneThatHasNotEnded) {
  const std::vector shared_cores{sched_getcpu()};
  load_game([&](MatchSetup& setup) {
    setup.relevance = std::make_shared<CallbackRule>([&] {
      set_allowed_cores(shared_cores);
      *shared_value = 1;
      consume_cpu_time(1h);
    });
  });
  send_selection_request();
  ASSERT_TRUE(wait_until([&] { return !process->poll_response({}) && *shared_value == 1; }));
  const Duration start_cpu_time = process->read_cpu_time();
  process->lower_priority();
  const auto start_time = std::chrono::steady_clock::now();
  const std::jthread competitor([&](const std::stop_token& token) {
    set_allowed_cores(shared_cores);
    while (!token.stop_requested()) {
    }
  });
  // The game never sleeps, so it has waited whenever it did not run.
  for (int sample_index = 0; sample_index < 50; ++sample_index) {
    std::this_thread::sleep_for(5ms);
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    const Duration wait = process->read_cpu_wait();
    ASSERT_GE(wait + process->read_cpu_time() - start_cpu_time, elapsed);
  }
}

using GameProcessKnownIssueTest = GameResourcesTest;

TEST_F(GameProcessKnownIssueTest, ThreadFromALoadGetsTheNormalNiceValueWithoutPrivileges) {
  if (get_load_nice_value(get_own_nice_value(), 0) == get_own_nice_value()) {
    GTEST_SKIP() << "this process has the lowest priority already";
  }
  load_game([&](MatchSetup& /*setup*/) {
    constexpr uid_t kNobody = 65534;
    const rlimit no_permission{};
    check(setrlimit(RLIMIT_NICE, &no_permission) == 0 && (geteuid() != 0 || setuid(kNobody) == 0),
          "cannot drop the permission to raise a priority");
    start_thread_at_low_priority();
  });
  const int nice_value = getpriority(PRIO_PROCESS, *shared_value);
  ASSERT_EQ(kill(*shared_value, SIGKILL), 0);
  expect_known_failure([&] { EXPECT_EQ(nice_value, get_own_nice_value()); });
}

TEST_F(GameResourcesTest, ChildInAnotherProcessGroupEndsWithTheNode) {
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
  EXPECT_FALSE(has_survived);
}

TEST_F(GameResourcesTest, DaemonEndsWithItsGameAndNotWithAnother) {
  load_game([&](MatchSetup& /*setup*/) {
    if (*shared_value == 0 && fork() == 0) {
      setsid();
      close_range(0, ~0U, 0);
      if (fork() == 0) {
        if (fork() == 0) {
          *shared_value = getpid();
        }
        std::this_thread::sleep_for(2 * kTestTimeout);
      }
      _exit(0);
    }
  });
  ASSERT_TRUE(wait_until([&] { return *shared_value != 0; }));
  // The server answers for the second game after it has handled the end of the first.
  for (int count = 0; count < 2; ++count) {
    const auto other_process = games->start_process(2, {});
    other_process->send_request(to_byte_span("malformed"), /*is_awaited=*/false);
    ASSERT_FALSE(other_process->poll_response(kTestTimeout).value().is_ok());
  }
  EXPECT_EQ(kill(*shared_value, 0), 0);
  process.reset();
  EXPECT_TRUE(wait_until([&] { return kill(*shared_value, 0) != 0; }));
}

#ifdef NDEBUG  // A sanitizer's allocator ends the process at the limit.
TEST_F(GameResourcesTest, LevelLoadThatUsesUpTheMemoryLeavesAReserveForOtherThreads) {
  load_game(
      [&](MatchSetup& setup) {
        setup.relevance =
            std::make_shared<CallbackRule>([] { static const Bytes kBuffer(8 << 20); });
        setup.load_level = [this](const std::string& /*name*/) -> Result<std::unique_ptr<Level>> {
          std::list<std::array<char, 1000>> blocks;
          try {
            while (true) {
              blocks.emplace_back();
            }
          } catch (const std::bad_alloc&) {
            *shared_value = 1;
            std::this_thread::sleep_for(1h);
            throw;
          }
        };
      },
      {.memory_limit_bytes = 200 << 20});
  send_selection_request([&] {
    ASSERT_TRUE(call_game(LoadLevelRequest{{.requested = {1, "harbour"}}}).is_ok());
    ASSERT_TRUE(wait_until([&] { return *shared_value == 1; }));
  });
  EXPECT_EQ(process->poll_response(kTestTimeout).value().get_status().get_message(), "");
}
#endif

// The end of the process causes a failover, whereas an error of the rule aborts the match.
TEST_F(GameResourcesTest, FailedAllocationInARelevanceRuleEndsTheProcess) {
  load_game([&](MatchSetup& setup) {
    setup.relevance = std::make_shared<CallbackRule>([] { throw std::bad_alloc(); });
  });
  send_selection_request();
  EXPECT_THAT(process->poll_response(kTestTimeout).value().get_status().get_message(),
              testing::HasSubstr("ran out of memory"));
}

class JoinCallbackGame final : public TestGame {
 public:
  JoinCallbackGame(const MatchInfo& info, std::function<void()> callback)
      : TestGame(info), callback_(std::move(callback)) {}

  void handle_join(TickContext& /*context*/, const JoinInfo& /*join*/) override { callback_(); }

 private:
  std::function<void()> callback_;
};

struct ProcessEnd {
  const char* name;
  void (*end_process)();
  bool is_on_other_thread = false;
  bool is_conclusive = true;
  std::uint64_t memory_limit_mib = 0;
};

// Like Mono and Godot after a failed allocation, it does not report why it exits.
void exit_with_320_mib() {
  // A sanitizer's `mmap` would add shadow memory.
  syscall(SYS_mmap, nullptr, std::size_t{320} << 20, PROT_READ | PROT_WRITE,
          MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, off_t{0});
  _exit(1);
}

void PrintTo(const ProcessEnd& end, std::ostream* stream) { *stream << end.name; }

class CrashAttributionTest : public GameResourcesTest,
                             public testing::WithParamInterface<ProcessEnd> {};

TEST_P(CrashAttributionTest, BlamesThePlayerOnlyIfItsOwnCallHasEndedTheProcess) {
  static constexpr PlayerIndex kPlayer = 1;
  game.create_match = [end = GetParam()](const MatchInfo& info) {
    return MatchSetup{.game = std::make_unique<JoinCallbackGame>(info, [end] {
                        const rlimit no_core_file{};
                        setrlimit(RLIMIT_CORE, &no_core_file);
                        end.is_on_other_thread ? std::thread(end.end_process).join()
                                               : end.end_process();
                      })};
  };
  load_game([](MatchSetup& /*setup*/) {},
            {.memory_limit_bytes = GetParam().memory_limit_mib << 20});
  ASSERT_TRUE(call_game(StartGameRequest{}).is_ok());
  Frame frame;
  frame.reset(/*new_tick=*/1, /*new_term=*/1);
  frame.seat_changes.push_back(
      {.kind = SeatChange::Kind::kJoin, .player = kPlayer, .player_id = "alice"});
  Bytes bytes;
  encode_frame(frame, bytes);
  ASSERT_FALSE(call_game(RunTickRequest{bytes, /*is_primary=*/true}).is_ok());
  EXPECT_EQ(process->get_executing_player(),
            GetParam().is_conclusive ? kPlayer : make_suspect_key(kPlayer));
}

INSTANTIATE_TEST_SUITE_P(
    Causes, CrashAttributionTest,
    testing::Values(ProcessEnd{"Abort", [] { std::abort(); }}, ProcessEnd{"Exit", [] { _exit(7); }},
                    ProcessEnd{"AbortOnOtherThread", [] { std::abort(); }, true, false},
                    ProcessEnd{"ExitOnOtherThread", [] { _exit(7); }, true, false},
                    ProcessEnd{"ExitNearMemoryLimit", exit_with_320_mib, false, false, 400},
                    ProcessEnd{"ExitFarBelowMemoryLimit", exit_with_320_mib, false, true, 1000},
                    ProcessEnd{"Kill", [] { kill(getpid(), SIGKILL); }, false, false},
                    ProcessEnd{"FailedAllocation", [] { throw std::bad_alloc(); }, false, false}),
    testing::PrintToStringParamName());

TEST_F(GameResourcesTest, GameHasTheDescriptorLimitOfTheProgram) {
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original), 0);
  const rlimit lowered{.rlim_cur = 500, .rlim_max = original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &lowered), 0);
  load_game(
      [&](MatchSetup& /*setup*/) { *shared_value = static_cast<int>(sysconf(_SC_OPEN_MAX)); });
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original), 0);
  EXPECT_EQ(*shared_value, 500);
}

using OomScoreTest = DirectoryTest;

TEST_F(OomScoreTest, IsNotRaisedIfTheKernelWouldKillTheWholeCgroup) {
  std::filesystem::create_directories(get_path("proc/self"));
  std::filesystem::create_directories(get_path("sys/fs/cgroup/pod"));
  write_file("proc/self/cgroup", "1:name=systemd:/\n0::/pod\n");
  const std::filesystem::path score = write_file("proc/self/oom_score_adj", "0");
  write_file("sys/fs/cgroup/pod/memory.oom.group", "1\n");
  raise_oom_score(get_path());
  EXPECT_EQ(*read_file(score), "0");
  write_file("sys/fs/cgroup/pod/memory.oom.group", "0\n");
  raise_oom_score(get_path());
  EXPECT_EQ(*read_file(score), "1000");
}

}  // namespace
}  // namespace tickwire::test
