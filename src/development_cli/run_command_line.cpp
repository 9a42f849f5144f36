#include "common/error.h"
#include "development_cli/commands.h"
#include "development_cli/random_bot.h"
#include "local_cluster/fault_file.h"
#include "runtime/game/game_file.h"
#include "runtime/process/node_config.h"
#include "test_support/fault_commands.h"
#include "tickwire/game_file_server.h"

namespace tickwire {
namespace {

// The options of `node` that only tickwire::server has.
struct FaultOptions {
  bool enables_fault_injection = false;
  std::string fault_file;
  std::string report_file;

  void add_to_command(CLI::App& command) {
    const std::string group = "For tests only";
    CLI::Option* const enable = command
                                    .add_flag("--enable-fault-injection", enables_fault_injection,
                                              "Accept matches whose players can crash the game")
                                    ->group(group);
    command.add_option("--fault-file", fault_file, "Apply the faults in this shared file")
        ->needs(enable)
        ->group(group);
    command.add_option("--report-file", report_file, "Append worker reports to this file")
        ->needs(enable)
        ->group(group);
  }

  Status apply_to_config(NodeConfig& config) const {
    config.enables_fault_injection = enables_fault_injection;
    config.report_file = report_file;
    if (!fault_file.empty()) {
      Result<std::unique_ptr<FaultFile>> faults = FaultFile::open(fault_file);
      TICKWIRE_RETURN_IF_ERROR(faults);
      config.fault_injector = *std::move(faults);
    }
    return {};
  }
};

int run_all_commands(CommandLine& command_line, int argc, char** argv) {
  install_fault_commands();
  FaultOptions fault_options;
  add_production_commands(
      command_line, [&](NodeConfig& config) { return fault_options.apply_to_config(config); });
  fault_options.add_to_command(*command_line.get_root().get_subcommand("node"));
  add_cluster_commands(command_line);
  add_simulation_commands(command_line);
  add_scenario_run_commands(command_line);
  add_bots_commands(command_line);
  add_extra_commands(command_line);
  return command_line.parse_and_run(argc, argv);
}

constexpr const char* kGameVariable = "TICKWIRE_GAME";

void add_game_option(CLI::App& command, std::string& path) {
  command.add_option("--game", path, "Serve the game of this file instead of the built-in one")
      ->type_name("FILE")
      ->envname(kGameVariable)
      ->take_last();
}

// The game defines the other options, so this one is parsed first.
std::string find_game_path(int argc, char** argv) {
  std::string path;
  CLI::App parser;
  parser.allow_extras()->set_help_flag();
  add_game_option(parser, path);
  try {
    parser.parse(argc, argv);
  } catch (const CLI::ParseError&) {
    return {};  // The full command line reports it.
  }
  return path;
}

}  // namespace

int run_command_line(const Application& application, int argc, char** argv) {
  CommandLine command_line(application);
  return run_all_commands(command_line, argc, argv);
}

int run_game_file_command_line(const Application& default_application, int argc, char** argv) {
  Application application = default_application;
  std::string path = find_game_path(argc, argv);
  if (!path.empty()) {
    Result<GameFile> file = read_game_file(path);
    if (!file.is_ok()) {
      return report_status(file.get_status());
    }
    // For the nodes that `cluster up` and `scenario run` start.
    // NOLINTNEXTLINE(concurrency-mt-unsafe): there is no other thread yet.
    setenv(kGameVariable, std::filesystem::absolute(path).c_str(), 1);
    application = {.game = make_game_definition(*std::move(file))};
    application.create_bot = make_random_bot_factory(application.game.schema);
  }
  CommandLine command_line(application);
  // Subcommands inherit this, and so accept the option too.
  command_line.get_root().fallthrough(!path.empty());
  add_game_option(command_line.get_root(), path);
  return run_all_commands(command_line, argc, argv);
}

}  // namespace tickwire
