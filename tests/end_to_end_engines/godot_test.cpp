// The add-on in Debian's headless Godot 3, with real nodes.
#include "support/engine_fixture.h"

namespace tickwire::test {
namespace {

class GodotTest : public EngineTest {
 protected:
  void SetUp() override {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread reads the environment yet.
    setenv("XDG_DATA_HOME", get_path().c_str(), 1);  // Godot creates a directory there.
    std::filesystem::copy(TICKWIRE_SOURCE_DIRECTORY "/examples/godot_shooter", get_path());
    std::filesystem::create_directory_symlink(TICKWIRE_BINARY_DIRECTORY "/../addons",
                                              get_path("addons"));
  }

  // A local cluster's log also has the node's standard output, where Godot's lines are not JSON.
  void TearDown() override {
    if (HasFailure()) {
      EngineTest::TearDown();
    }
  }
};

TEST_F(GodotTest, ShooterPlaysThroughAFailoverWithoutACorrection) {
  play_shooter(get_path("shooter.toml"), {"godot3-server", "--path", get_path(), "client.tscn"});
}

TEST_F(GodotTest, ShooterPassesTheScenarioWith64PlayersAndAKilledPrimary) {
  run_shooter_scenario();
}

TEST_F(GodotTest, FreedClientLeavesAnotherUsableAndItsWorldsReportAnError) {
  ASSERT_THAT(run_command({kStockProgram, "--game", get_path("shooter.toml"), "schema", "--output",
                           get_path("schema")}),
              exits_with(0));
  start_game_cluster(get_path("shooter.toml"));
  start_match();
  write_file("clients.gd", R"gd(extends SceneTree
const Client = preload("res://addons/tickwire/client.gd")
func _initialize():
	var file = File.new()
	file.open("res://schema", File.READ)
	var schema_file = file.get_buffer(file.get_len())
	var clients = [Client.new(), Client.new()]
	for index in 2:
		clients[index].connect_to_match(schema_file, OS.get_cmdline_args()[index - 2])
	var world = clients[0].view
	clients[0].free()
	world.list_objects(0)
	world = null
	printerr("corrections: ", clients[1].get_stats().correction_count)
	clients[1].free()
	quit()
)gd");
  EXPECT_THAT(run_command({"godot3-server", "--path", get_path(), "--script", "clients.gd",
                           issue_token(api_node, "m", "alice"), issue_token(api_node, "m", "bob")}),
              testing::AllOf(exits_with(0, "the client is not connected"),
                             exits_with(0, "corrections: 0")));
}

TEST_F(GodotTest, ScriptChangesTheLevelAndControlsAnAiPlayer) {
  write_file("server.gd", R"(extends "res://addons/tickwire/server.gd"
var state = {level = "", outcome = "", input = 0}
func _handle_backend_command(command):
	if command == "change":
		request_level("harbour")
	return "%s %s %d" % [state.level, state.outcome, state.input]
func _set_level(_level_id, level_name):
	state.level = level_name
func _handle_level_outcome(level_name, error):
	state.outcome = level_name + ":" + error
func _apply_input(input):
	state.input = input.values[0]
func _step():
	set_ai_player_count(1)
	if is_ai_player(0):
		var values = []
		for _index in schema.input_field_count:
			values.append(1)
		set_ai_input(0, values)
)");
  start_game_cluster(get_path("shooter.toml"));
  start_match();
  send_command("change");
  std::string state;
  EXPECT_TRUE(wait_until([&] { return (state = send_command("get")) == "harbour harbour: 1"; }))
      << state;
}

TEST_F(GodotTest, MisuseAndScriptErrorsArePrintedAndLeaveTheMatchRunning) {
  write_file("server.gd", R"(extends "res://addons/tickwire/server.gd"
var count = 0
func _handle_backend_command(command):
	count += 1
	if command == "misuse":
		world.spawn(9)
		world.spawn("player")
	elif command == "null":
		get_node_or_null("Absent").get_name()
	return "%d %s" % [count, command]
)");
  start_game_cluster(get_path("shooter.toml"));
  start_match();
  EXPECT_EQ(send_command("misuse"), "1 misuse");
  send_command("null");
  EXPECT_EQ(send_command("größe"), "3 größe");
  for (const char* const error :
       {"type_index (9) must be below 1", "argument 1 must be an int", "null instance"}) {
    EXPECT_TRUE(wait_for_log_text(api_node, error)) << error;
  }
}

TEST_F(GodotTest, BytesOfACommandAreNeverAltered) {
  write_file("server.gd", R"(extends "res://addons/tickwire/server.gd"
func _handle_backend_bytes(command):
	return command if command[0] == 255 else ._handle_backend_bytes(command)
func _handle_backend_command(command):
	return command
)");
  start_game_cluster(get_path("shooter.toml"));
  start_match();
  const std::string bytes("\xff\x00\x96", 3);
  EXPECT_EQ(send_command(bytes), bytes);
  EXPECT_EQ(send_command("größe"), "größe");
  for (const std::string& command : {std::string("ab\0cd", 5), std::string("text\x96")}) {
    EXPECT_THAT(send_command(command), testing::HasSubstr("was ignored"));
  }
}

}  // namespace
}  // namespace tickwire::test
