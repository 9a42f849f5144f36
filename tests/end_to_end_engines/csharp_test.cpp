// The C# binding on Mono, with real nodes.
#include <regex>

#include "support/engine_fixture.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;

const std::filesystem::path kSourceDirectory = TICKWIRE_SOURCE_DIRECTORY;

class CSharpTest : public EngineTest {
 protected:
  void SetUp() override { expose_libraries(); }

  // Compiles the binding and the C# files of `directory` into the test's directory.
  void compile_program(const std::string& directory, const std::string& program) {
    ASSERT_THAT(
        run_command(
            {"mcs", "-unsafe", "-warnaserror", "-optimize", "-out:" + get_path(program).string(),
             kSourceDirectory / "bindings/csharp/*.cs", kSourceDirectory / directory / "*.cs"}),
        exits_with(0));
  }

  void start_probe_cluster() {
    compile_program("tests/end_to_end/probe_engine", "Faulty.exe");
    start_game_cluster(write_file(
        "game.toml",
        std::regex_replace(*read_file(kSourceDirectory / "tests/end_to_end/probe_engine/game.toml"),
                           std::regex("\"./probe_engine\""), R"("mono", "Faulty.exe")")));
  }

  void build_shooter() {
    std::filesystem::copy(kSourceDirectory / "examples/csharp_shooter", get_path());
    compile_program("examples/csharp_shooter", "Shooter.exe");
  }
};

TEST_F(CSharpTest, ShooterPlaysThroughAFailoverWithoutACorrection) {
  build_shooter();
  play_shooter(get_path("shooter.toml"), {"mono", get_path("Shooter.exe"), "client"});
}

TEST_F(CSharpTest, ShooterPassesTheScenarioWith64PlayersAndAKilledPrimary) {
  build_shooter();
  run_shooter_scenario();
}

TEST_F(CSharpTest, FailedScenarioShowsWhyTheGameHasExited) {
  build_shooter();
  const CommandResult result =
      run_command({"env", "-u", "LD_LIBRARY_PATH", kStockProgram, "--game",
                   get_path("shooter.toml"), "scenario", "run", get_path("failover.toml")});
  EXPECT_THAT(result, exits_with(1, "DllNotFoundException"));
}

TEST_F(CSharpTest, LevelAiPlayerAndArraysSurviveAFailover) {
  start_probe_cluster();
  start_match();
  const auto wait_for_state = [&](const std::string& expected) {
    std::string state;
    EXPECT_TRUE(wait_until([&] { return (state = send_command("state")) == expected; })) << state;
  };
  send_command("add-ai");
  wait_for_state("level=first outcome=none discarded=0 trail=70,100 log=1024");
  EXPECT_EQ(send_command("request missing"), "True False");
  wait_for_state("level=first outcome=missing:FileNotFound discarded=1 trail=70,100 log=1024");
  EXPECT_EQ(send_command("request harbour"), "True False");
  wait_for_state("level=harbour outcome=harbour:ok discarded=1 trail=70,100 log=1024");

  const std::size_t other_node = (api_node + 2) % 3;
  kill_primary();
  const auto has_restored = [&](std::size_t index) {
    return read_file(cluster->get_nodes()[index].log_file)->find("restored on harbour") !=
           std::string::npos;
  };
  ASSERT_TRUE(wait_until([&] { return has_restored(api_node) || has_restored(other_node); }));
  wait_for_state("level=harbour outcome=none discarded=1 trail=70,100 log=1024");
}

TEST_F(CSharpTest, CaughtExceptionIsHarmlessAndAnUncaughtOneAbortsTheMatch) {
  start_probe_cluster();
  start_match({{"level", "größe"}});
  EXPECT_EQ(send_command("null"), "1 NullReferenceException");
  EXPECT_EQ(send_command("divide"), "2 DivideByZeroException");
  EXPECT_EQ(send_command("misuse"), "3 type_index (10) must be below 10");
  EXPECT_EQ(send_command("overrun"), "4 ArgumentOutOfRangeException");
  EXPECT_EQ(send_command("level"), "größe");

  std::ignore = api->call(get_url(api_node), SendCommandRequest{"m", "uncaught"});
  EXPECT_THAT(wait_for_result().end_reason, HasSubstr("System.NullReferenceException"));
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(cluster->is_node_running(index));
  }
}

TEST_F(CSharpTest, OutOfMemoryExceptionCausesAFailover) {
  start_probe_cluster();
  start_match({{"level", "first"}});
  EXPECT_FALSE(
      api->call(get_url(api_node), SendCommandRequest{"m", "out-of-memory"}).status.is_ok());
  EXPECT_TRUE(wait_for_log_text(api_node, "ran out of memory"));
  EXPECT_EQ(send_command("level"), "first");
}

TEST_F(CSharpTest, HalfOfASurrogatePairIsLoggedAndBytesAreNeverAltered) {
  start_probe_cluster();
  start_match();
  EXPECT_EQ(send_command("log-half"), "logged");
  const std::string bytes("\xff\x00\x96", 3);
  EXPECT_EQ(send_command(bytes), bytes);
  EXPECT_THAT(send_command("text\x96"),
              HasSubstr("was ignored, because this game takes only UTF-8"));
}

}  // namespace
}  // namespace tickwire::test
