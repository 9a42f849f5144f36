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

TEST_F(CSharpTest, CaughtExceptionIsHarmlessAndAnUncaughtOneAbortsTheMatch) {
  compile_program("tests/end_to_end/probe_engine", "Faulty.exe");
  start_game_cluster(write_file(
      "game.toml",
      std::regex_replace(*read_file(kSourceDirectory / "tests/end_to_end/probe_engine/game.toml"),
                         std::regex("\"./probe_engine\""), R"("mono", "Faulty.exe")")));
  start_match({{"level", "größe"}});
  EXPECT_EQ(send_command("null"), "1 NullReferenceException");
  EXPECT_EQ(send_command("divide"), "2 DivideByZeroException");
  EXPECT_EQ(send_command("misuse"), "3 type_index (9) must be below 3");
  EXPECT_EQ(send_command("overrun"), "4 ArgumentOutOfRangeException");
  EXPECT_EQ(send_command("level"), "größe");

  std::ignore = api->call(get_url(api_node), SendCommandRequest{"m", "uncaught"});
  EXPECT_THAT(wait_for_result().end_reason, HasSubstr("System.NullReferenceException"));
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(cluster->is_node_running(index));
  }
}

}  // namespace
}  // namespace tickwire::test
