// The game processes of real nodes.
#include <sched.h>

#include <fstream>

#include "runtime/disk/key_directory.h"
#include "runtime/system/cpu_affinity.h"
#include "runtime/system/process_usage.h"
#include "support/cluster_fixture.h"
#include "transport/admission.h"

namespace tickwire::test {
namespace {

class GameProcessTest : public ClusterTest {
 protected:
  [[nodiscard]] pid_t get_fork_server(std::size_t node_index) const {
    return list_child_processes(cluster->get_node_pid(node_index)).at(0);
  }
  [[nodiscard]] std::vector<pid_t> list_games(std::size_t node_index) const {
    return list_child_processes(get_fork_server(node_index));
  }
  // A zombie, which the first process of a container may never reap, has no executable.
  static bool is_running(pid_t pid) {
    return std::filesystem::exists(fmt::format("/proc/{}/exe", pid));
  }
};

// Searches the readable private memory of a descendant of this process.
bool has_text_in_memory(pid_t pid, const std::string& text) {
  constexpr std::uintptr_t kMaxMappingBytes = 256 << 20;  // Leaves out a sanitizer's shadow memory.
  std::ifstream maps(fmt::format("/proc/{}/maps", pid));
  std::ifstream memory(fmt::format("/proc/{}/mem", pid), std::ios::binary);
  for (std::string line; std::getline(maps, line);) {
    const std::uintptr_t start = std::stoull(line, nullptr, 16);
    const std::uintptr_t end = std::stoull(line.substr(line.find('-') + 1), nullptr, 16);
    if (line.find(" rw-p ") != std::string::npos && end - start <= kMaxMappingBytes) {
      std::string content(end - start, '\0');
      memory.clear();
      memory.seekg(static_cast<std::streamoff>(start)).read(content.data(), std::ssize(content));
      if (content.find(text) != std::string::npos) {
        return true;
      }
    }
  }
  return false;
}

struct FatalCommand {
  const char* command;
  const char* cause;
};

void PrintTo(const FatalCommand& fault, std::ostream* stream) { *stream << fault.command; }

class FatalCommandTest : public GameProcessTest,
                         public testing::WithParamInterface<FatalCommand> {};

TEST_P(FatalCommandTest, EvictsOnlyItsPlayerAndEndsNoNode) {
  start_cluster({.node_count = 3, .node_arguments = {"--game-memory-limit-mib=256"}});
  const std::size_t primary = get_node_index(create_match(0, "m").primary);
  create_match(0, "other");
  const TestPlayer neighbour(issue_token(0, "other", "neighbour"));
  const TestPlayer other_player(issue_token(0, "m", "bystander"));
  TestPlayer faulty_player(issue_token(0, "m", "culprit"));
  ASSERT_TRUE(other_player.wait_for_progress());
  ASSERT_TRUE(faulty_player.wait_for_progress());

  faulty_player.send_command(GetParam().command);
  EXPECT_EQ(faulty_player.wait_for_disconnect(), DisconnectReason::kCrashedGame);
  EXPECT_TRUE(other_player.wait_for_progress());
  EXPECT_TRUE(neighbour.wait_for_progress());
  EXPECT_TRUE(wait_for_log_text(primary, GetParam().cause));
  EXPECT_EQ(call_api<MatchStatus>(primary, GetMatchRequest{"other"}).summary.term, 1U);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(cluster->is_node_running(index));
    EXPECT_TRUE(wait_until([&] { return list_games(index).size() == 2; }));
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, FatalCommandTest,
                         testing::Values(FatalCommand{"kill", "ended by SIGKILL"},
                                         FatalCommand{"abort", "ended by SIGABRT"},
                                         FatalCommand{"exit", "exited with status 7"},
                                         FatalCommand{"loop", "did not return within 1000 ms"},
                                         FatalCommand{"block", "did not return within 1000 ms"},
                                         FatalCommand{"allocate", "game.memory_limit_mib is 256"}),
                         testing::PrintToStringParamName());

TEST_F(GameProcessTest, FaultThatTheGameRecoversFromIsHarmless) {
  start_cluster({.node_count = 3});
  create_match(0, "m");
  const TestPlayer player(issue_token(0, "m", "player"));
  call_api<AppliedTick>(0, SendCommandRequest{"m", "recover-from-fault"});
  EXPECT_TRUE(player.wait_for_progress());
  EXPECT_EQ(call_api<MatchStatus>(0, GetMatchRequest{"m"}).summary.term, 1U);
}

// The tick needs 300 ms of a core, and gets at most a fifth of one.
TEST_F(GameProcessTest, WaitForABusyCoreDoesNotCountTowardsTheTickTimeout) {
  start_cluster({.node_count = 3, .node_arguments = {"--failure-timeout-ms=1000"}});
  const std::size_t primary = get_node_index(create_match(0, "m").primary);
  const pid_t game_pid = list_games(primary).at(0);
  const int core = get_allowed_cores().back();
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  ASSERT_EQ(sched_setaffinity(game_pid, sizeof cores, &cores), 0);
  std::vector<std::jthread> competitors(4);
  for (std::jthread& competitor : competitors) {
    competitor = std::jthread([core, end_time = read_monotonic_clock() + 2s] {
      set_allowed_cores({core});
      while (read_monotonic_clock() < end_time) {
      }
    });
  }
  EXPECT_TRUE(wait_until([&] {
    return api->call(get_url(primary), SendCommandRequest{"m", "compute", "1"}).status.is_ok();
  }));
  EXPECT_TRUE(is_running(game_pid));
}

TEST_F(GameProcessTest, LoopingGameEndsWithItsKilledNode) {
  start_cluster({.node_count = 3, .node_arguments = {"--game-tick-timeout-ms=0"}});
  const std::size_t primary = get_node_index(create_match(0, "m").primary);
  TestPlayer player(issue_token(0, "m", "player"));
  ASSERT_TRUE(player.wait_for_progress());
  const std::vector<pid_t> processes{get_fork_server(primary), list_games(primary).at(0)};
  const Duration cpu_time = read_process_cpu_time(processes[1]);
  player.send_command("loop");
  ASSERT_TRUE(wait_until([&] { return read_process_cpu_time(processes[1]) > cpu_time + 1200ms; }));

  kill(cluster->get_node_pid(primary), SIGKILL);
  EXPECT_TRUE(wait_until([&] { return std::ranges::none_of(processes, is_running); }));
}

// A debugger stops the process as SIGSTOP does.
TEST_F(GameProcessTest, StoppedGameKeepsItsClientsBeyondTheirTimeout) {
  start_cluster({.node_count = 3, .node_arguments = {"--game-tick-timeout-ms=0"}});
  const std::size_t primary = get_node_index(create_match(0, "m").primary);
  const TestPlayer player(issue_token(0, "m", "player"));
  ASSERT_TRUE(player.wait_for_progress());
  const pid_t game_pid = list_games(primary).at(0);

  kill(game_pid, SIGSTOP);
  std::this_thread::sleep_for(kSessionTimeout + 2s);
  kill(game_pid, SIGCONT);
  EXPECT_TRUE(player.wait_for_progress());
  EXPECT_TRUE(is_running(game_pid));
  EXPECT_EQ(call_api<MatchStatus>(0, GetMatchRequest{"m"}).summary.term, 1U);
}

TEST_F(GameProcessTest, LevelLoadsOnAThreadAndIsSetAfterAFailover) {
  start_cluster({.node_count = 3});
  const std::size_t primary = get_node_index(create_match(0, "changes-level").primary);
  const TestPlayer player(issue_token(0, "changes-level", "player"));
  int command_count = 0;
  const auto send_command = [&](const std::string& command) {
    const SendCommandRequest request{"changes-level", command, std::to_string(++command_count)};
    return call_api<AppliedTick>((primary + 1) % 3, request).reply;
  };
  send_command(get_path("level").string());
  EXPECT_TRUE(player.wait_for_progress());
  EXPECT_EQ(send_command("get"), "first");

  write_file("level", "");
  EXPECT_TRUE(wait_until([&] { return send_command("get") == "changed"; }));
  cluster->signal_node(primary, SIGKILL);
  EXPECT_TRUE(player.wait_for_progress());
  EXPECT_EQ(send_command("get"), "changed");
}

TEST_F(GameProcessTest, GameEndsWithItsMatchAndIgnoresTheSignalsOfAServiceManager) {
  start_cluster({.node_count = 3});
  const std::size_t primary = get_node_index(create_match(0, "m").primary);
  const TestPlayer player(issue_token(0, "m", "player"));
  const pid_t game = list_games(primary).at(0);
  kill(get_fork_server(primary), SIGTERM);
  kill(game, SIGTERM);
  EXPECT_TRUE(player.wait_for_progress());
  EXPECT_TRUE(is_running(game));

  call_api<AppliedTick>(0, EndMatchRequest{"m"});
  EXPECT_TRUE(wait_until([&] { return list_games(primary).empty(); }));
}

TEST_F(GameProcessTest, NodeWithoutItsForkServerExitsAndItsMatchFailsOver) {
  start_cluster({.node_count = 4});
  const std::size_t primary = get_node_index(create_match(0, "m").primary);
  const TestPlayer player(issue_token(0, "m", "player"));
  ASSERT_TRUE(player.wait_for_progress());
  const pid_t game = list_games(primary).at(0);

  kill(get_fork_server(primary), SIGKILL);
  EXPECT_TRUE(wait_until([&] { return cluster->get_node_exit_status(primary) == 1; }));
  EXPECT_FALSE(is_running(game));
  EXPECT_TRUE(player.wait_for_progress());
}

TEST_F(GameProcessTest, GameHasNoKeyAndNoFileOfItsNode) {
  start_cluster({.node_count = 3});
  create_match(0, "m");
  const pid_t game = list_games(0).at(0);
  const Bytes key = serialize(load_keyring(cluster->get_key_directory())->get_current_key());
  const std::string secret(to_string_view(key));
  EXPECT_TRUE(has_text_in_memory(cluster->get_node_pid(0), secret));
  EXPECT_FALSE(has_text_in_memory(game, secret));
  const auto list_files = [](pid_t pid) {
    std::set<std::string> files;
    for (const auto& entry : std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", pid))) {
      if (std::error_code error; std::stoi(entry.path().filename()) > STDERR_FILENO) {
        files.insert(std::filesystem::read_symlink(entry, error));
      }
    }
    return files;
  };
  const std::set<std::string> inherited_files = list_files(getpid());
  std::set<std::string> files = list_files(game);
  std::erase_if(files, [&](const std::string& file) { return inherited_files.contains(file); });
  EXPECT_THAT(files, testing::ElementsAre(testing::StartsWith("socket:")));
}

TEST_F(GameProcessTest, SharedAssetsAreLoadedOncePerNode) {
  start_cluster({.node_count = 3});
  for (const char* const match_id : {"first", "second"}) {
    const std::size_t primary = get_node_index(create_match(0, match_id).primary);
    EXPECT_EQ(call_api<AppliedTick>(0, SendCommandRequest{match_id, "get-asset-loads"}).reply,
              fmt::format("{};", get_fork_server(primary)));
  }
}

TEST_F(GameProcessTest, NodeDoesNotStartWithoutItsSharedAssets) {
  EXPECT_THAT(run_command({"/usr/bin/env", "TEST_SERVER_LACKS_ASSETS=1", kTestServer, "node",
                           "--standalone", "--data-directory", get_path("data")}),
              exits_with(1, "load_shared_assets failed: cannot open assets.pak"));
}

}  // namespace
}  // namespace tickwire::test
