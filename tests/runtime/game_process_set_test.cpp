// The worker's side of real game processes.
#include "runtime/game/game_process_set.h"

#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <locale>

#include "runtime/game/game_channel.h"
#include "runtime/system/cpu_affinity.h"
#include "runtime/system/process_usage.h"
#include "support/runtime_fixture.h"
#include "support/test_game.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;

class GameProcessSetTest : public testing::Test {
 protected:
  // `load` runs in each game's process, before its `create_match`.
  void start_server(const std::function<void()>& load) {
    game.create_match = [load, create_setup = game.create_match](const MatchInfo& info) {
      load();
      return create_setup(info);
    };
    server = *ForkServer::start(game);
    ASSERT_TRUE(server->wait_until_ready().is_ok());
    games.emplace(*server);
  }

  std::unique_ptr<GameProcess> start_load(const GameProcessOptions& options = {}) {
    std::unique_ptr<GameProcess> process = games->start_process(1, options);
    process->send_request(serialize(GameRequest(LoadGameRequest{make_test_spec()})),
                          /*is_awaited=*/false);
    return process;
  }

  static Status wait_for_response(GameProcess& process) {
    return process.poll_response(kTestTimeout).value().get_status();
  }

  GameDefinition game = make_test_game();
  std::unique_ptr<ForkServer> server;
  std::optional<GameProcessSet> games;
};

TEST_F(GameProcessSetTest, SharedBufferHoldsTheMessagesAndOutlivesTheProcess) {
  start_server([] {});
  std::unique_ptr<GameProcess> process = start_load();
  ASSERT_TRUE(wait_for_response(*process).is_ok());
  const std::shared_ptr<std::byte> buffer = process->share_message_buffer();
  const Bytes request = serialize(GameRequest(HeartbeatRequest{}));
  std::ranges::copy(request, buffer.get());
  process->send_request({buffer.get(), request.size()}, /*is_awaited=*/false);
  const ByteSpan response = *process->poll_response(kTestTimeout).value();
  process.reset();
  EXPECT_EQ(Bytes(response.begin(), response.end()), serialize(GameResponseHeader{}));
}

TEST_F(GameProcessSetTest, ReportsTheWaitOfLoadsThatShareACore) {
  start_server([core = sched_getcpu()] {
    set_allowed_cores(std::vector{core});
    consume_cpu_time(1h);
  });
  const auto first = start_load();
  const auto second = start_load();
  EXPECT_TRUE(wait_until([&] {
    return !first->poll_response({}) && !second->poll_response({}) &&
           first->read_cpu_wait() >= 20ms;
  }));
  EXPECT_GT(first->read_cpu_time(), 0s);
}

// Compares CPU times, which other processes on the core do not change.
TEST_F(GameProcessSetTest, LoadGetsASmallShareOfASaturatedCore) {
  static constexpr Duration kLoadCost = 150ms;
  const std::vector core{sched_getcpu()};
  start_server([&] {
    set_allowed_cores(core);
    consume_cpu_time(kLoadCost);
  });
  timespec competing_time{};
  std::thread([&] {
    set_allowed_cores(core);
    const auto process = start_load();
    while (!process->poll_response({}) && from_timespec(competing_time) < 30 * kLoadCost) {
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &competing_time);
    }
  }).join();
  EXPECT_LT(from_timespec(competing_time), 30 * kLoadCost) << "the load has starved";
  EXPECT_GT(from_timespec(competing_time), 3 * kLoadCost) << "the load has not yielded the core";
}

TEST_F(GameProcessSetTest, LaterLoadsOfABurstGetALowerPriority) {
  start_server([] {
    const int initial_nice_value = getpriority(PRIO_PROCESS, 0);
    while (sched_getscheduler(0) != SCHED_BATCH) {
    }
    _exit(getpriority(PRIO_PROCESS, 0) - initial_nice_value);
  });
  std::vector<std::unique_ptr<GameProcess>> processes(5);
  std::ranges::generate(processes, [&] { return start_load(); });
  const int max_increment = 19 - getpriority(PRIO_PROCESS, 0);
  auto process = processes.begin();
  for (const int increment : {10, 13, 16, 19, 19}) {
    EXPECT_THAT(wait_for_response(**process++).get_message(),
                testing::EndsWith("status " + std::to_string(std::min(increment, max_increment))));
  }
}

TEST_F(GameProcessSetTest, AwaitedRequestsLeaveNoThreadBoundToACore) {
  const std::vector<int> cores = get_allowed_cores();
  start_server([] {});
  const auto process = start_load();
  ASSERT_TRUE(wait_for_response(*process).is_ok());
  const pid_t game_pid = list_child_processes(list_child_processes(getpid()).at(0)).at(0);
  for (int count = 0; count < 20; ++count) {
    std::this_thread::sleep_for(1ms);  // Only a game that is asleep is bound.
    process->send_request(serialize(GameRequest(SaveGameRequest{})), /*is_awaited=*/true);
    ASSERT_TRUE(wait_for_response(*process).is_ok());
    cpu_set_t game_cores{};
    ASSERT_EQ(sched_getaffinity(game_pid, sizeof game_cores, &game_cores), 0);
    EXPECT_EQ(CPU_COUNT(&game_cores), std::ssize(cores));
    EXPECT_EQ(get_allowed_cores(), cores);
  }
}

TEST_F(GameProcessSetTest, AllocationAboveTheMemoryLimitEndsTheProcess) {
  start_server([] {
    static Bytes memory;
    memory.reserve(std::size_t{200} << 20);
  });
  EXPECT_TRUE(wait_for_response(*start_load({.memory_limit_bytes = 400 << 20})).is_ok());
  // A sanitizer's allocator ends the process itself, so the message differs.
  EXPECT_FALSE(wait_for_response(*start_load({.memory_limit_bytes = 100 << 20})).is_ok());
}

TEST_F(GameProcessSetTest, NoticeWithAnInvalidSizeEndsTheProcess) {
  start_server([] {
    const GameNotice notice{GameNotice::Kind::kMessage, -1};
    for (int descriptor = 3; descriptor < 64; ++descriptor) {
      int type = 0;
      socklen_t size = sizeof type;
      if (getsockopt(descriptor, SOL_SOCKET, SO_TYPE, &type, &size) == 0 &&
          type == SOCK_SEQPACKET) {
        send(descriptor, &notice, sizeof notice, MSG_NOSIGNAL);
      }
    }
    pause();
  });
  EXPECT_THAT(wait_for_response(*start_load()).get_message(), HasSubstr("misused its channel"));
  const pid_t server_pid = list_child_processes(getpid()).at(0);
  EXPECT_TRUE(wait_until([&] { return list_child_processes(server_pid).empty(); }));
}

TEST_F(GameProcessSetTest, FailedForkIsTheErrorOfItsProcess) {
  game.load_shared_assets = [] {
    const rlimit limit{};
    // The limit does not apply to root.
    constexpr uid_t kNobody = 65534;
    const bool is_limited =
        (getuid() != 0 || setuid(kNobody) == 0) && setrlimit(RLIMIT_NPROC, &limit) == 0;
    return is_limited ? Status() : make_system_error("limiting the fork server");
  };
  start_server([] {});
  EXPECT_THAT(wait_for_response(*start_load()),
              is_error(StatusCode::kResourceExhausted, "limit of tasks"));
  EXPECT_TRUE(server->is_running());
}

TEST_F(GameProcessSetTest, GameThatPrintsAnswersWhileNobodyReadsTheOutput) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  FileDescriptor reader(ends[0]);
  std::fflush(stdout);
  const FileDescriptor original(dup(STDOUT_FILENO));
  dup2(FileDescriptor(ends[1]).get(), STDOUT_FILENO);
  game.load_shared_assets = [&] {
    close(ends[0]);  // The fork server's copy.
    return Status();
  };
  start_server([] {
    std::puts("first line");
    std::puts(std::string(std::size_t{8} << 20, 'x').c_str());
  });
  const bool has_answered = start_load()->poll_response(kTestTimeout).has_value();
  std::string text(11, ' ');
  const ssize_t size = read(reader.get(), text.data(), text.size());
  reader = {};  // The queued output now fails, and so ends before the descriptor is restored.
  games.reset();
  server.reset();
  dup2(original.get(), STDOUT_FILENO);
  EXPECT_TRUE(has_answered);
  EXPECT_EQ(size, std::ssize(text));
  EXPECT_EQ(text, "first line\n");
}

// This game and the next two report by their exit status.
TEST_F(GameProcessSetTest, OrphanOfAGameGoesToTheForkServer) {
  start_server([] {
    std::array<int, 2> ends{};
    check(pipe(ends.data()) == 0, "cannot create a pipe");
    if (fork() == 0) {
      const pid_t parent_pid = getpid();
      if (fork() == 0) {
        while (getppid() == parent_pid) {
        }
        const pid_t adopter_pid = getppid();
        std::ignore = write(ends[1], &adopter_pid, sizeof adopter_pid);
      }
      _exit(0);
    }
    pid_t adopter_pid = 0;
    std::ignore = read(ends[0], &adopter_pid, sizeof adopter_pid);
    _exit(adopter_pid == getppid() ? 7 : 8);
  });
  EXPECT_THAT(wait_for_response(*start_load()).get_message(), HasSubstr("status 7"));
}

TEST_F(GameProcessSetTest, GameIsTheFirstVictimOfTheOomKillerUnderAnyLocale) {
  struct Grouping : std::numpunct<char> {
    [[nodiscard]] std::string do_grouping() const override { return "\3"; }
  };
  const std::locale original = std::locale::global(std::locale(std::locale(), new Grouping));
  start_server([] { _exit(*read_file("/proc/self/oom_score_adj") == "1000\n" ? 7 : 8); });
  std::locale::global(original);
  EXPECT_THAT(wait_for_response(*start_load()).get_message(), HasSubstr("status 7"));
}

// A game is in a background process group, where a read of the terminal raises SIGTTIN.
TEST_F(GameProcessSetTest, TerminalCannotStopAGame) {
  start_server([] { _exit(std::signal(SIGTTIN, SIG_DFL) == SIG_IGN ? 7 : 8); });
  EXPECT_THAT(wait_for_response(*start_load()).get_message(), HasSubstr("status 7"));
}

// The main threads sleep, while the threads of the two loads share a core.
TEST_F(GameProcessSetTest, WaitOfALateRequestIsThatOfTheMainThread) {
  start_server([core = sched_getcpu()] {
    set_allowed_cores(std::vector{core});
    consume_cpu_time(1h);
  });
  const auto first = start_load();
  const auto second = start_load();
  ASSERT_TRUE(
      wait_until([&] { return !first->poll_response({}) && first->read_cpu_wait() >= 100ms; }));
  first->lower_priority();
  const Duration expected_wait = second->read_cpu_wait() + 1s;
  ASSERT_TRUE(wait_until([&] {
    first->lower_priority();  // A sample must be short, since a sanitizer's thread may be runnable.
    return !second->poll_response({}) && second->read_cpu_wait() >= expected_wait;
  }));
  EXPECT_LT(first->read_cpu_wait(), 300ms);
}

}  // namespace
}  // namespace tickwire::test
