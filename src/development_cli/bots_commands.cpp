// `bots` and `check`: a scenario against an existing cluster, on any number of machines.
#include <charconv>

#include "cli/api_options.h"
#include "common/error.h"
#include "development_cli/commands.h"
#include "development_cli/scenario_options.h"
#include "local_cluster/child_process.h"
#include "runtime/disk/journal_set.h"
#include "runtime/system/text_encoding.h"
#include "scenario/check/history_check.h"
#include "scenario/runner/external_runner.h"

namespace tickwire {
namespace {

struct BotsArguments {
  ScenarioInput input;
  ReportOutput output;
  std::filesystem::path history_directory;
  ApiAccess access;
  std::string shard = "0/1";
  std::string bind_address = "0.0.0.0:0";
  ExternalRunOptions run;
  bool is_quiet = false;
};

struct CheckArguments {
  HistoryCheckOptions check{.checker = {.thread_count = get_allowed_cores().size()}};
  std::vector<std::string> journals;
  std::string shard = "0/1";
  std::filesystem::path partial_result_file;
  ReportOutput output;
};

Status parse_shard(const std::string& text, std::size_t& index, std::size_t& count) {
  const auto parse_number = [](const std::string& part, std::size_t& number) {
    const auto [end, error] = std::from_chars(part.data(), part.data() + part.size(), number);
    return error == std::errc() && end == part.data() + part.size();
  };
  const std::vector<std::string> parts = split_text(text, '/');
  if (parts.size() != 2 || !parse_number(parts[0], index) || !parse_number(parts[1], count) ||
      index >= count) {
    return make_error(StatusCode::kInvalidArgument,
                      "--shard is {}; allowed: INDEX/COUNT with INDEX below COUNT, such as 0/4",
                      quote_text(text));
  }
  return {};
}

Result<ExternalRunOptions> complete_run_options(const BotsArguments& arguments) {
  ExternalRunOptions options = arguments.run;
  TICKWIRE_RETURN_IF_ERROR(
      parse_shard(arguments.shard, options.director.shard_index, options.director.shard_count));
  for (const std::string& url : options.api_urls) {
    TICKWIRE_RETURN_IF_ERROR(validate_api_url(url));
  }
  const Result<Address> bind_address = parse_address(arguments.bind_address);
  if (!bind_address.is_ok() || bind_address->port != 0) {
    return make_error(StatusCode::kInvalidArgument,
                      "--bind is {}; allowed: an address with port 0, such as [::]:0",
                      quote_text(arguments.bind_address));
  }
  options.bind_address = *bind_address;
  const Result<ApiClientOptions> api = load_api_client_options(arguments.access);
  TICKWIRE_RETURN_IF_ERROR(api);
  options.api = *api;
  return options;
}

Result<int> run_bots(const BotsArguments& arguments, const Application& application) {
  Result<Scenario> scenario = load_scenario(arguments.input, application);
  TICKWIRE_RETURN_IF_ERROR(scenario);
  Result<ExternalRunOptions> options = complete_run_options(arguments);
  TICKWIRE_RETURN_IF_ERROR(options);
  TICKWIRE_RETURN_IF_ERROR(validate_output(arguments.output));
  TICKWIRE_RETURN_IF_ERROR(prepare_run_directory(arguments.history_directory));
  options->observer = create_terminal_observer(arguments.is_quiet);
  const Result<RunRecord> record =
      run_scenario_on_external_cluster(*scenario, application, *options);
  TICKWIRE_RETURN_IF_ERROR(record);
  TICKWIRE_RETURN_IF_ERROR(write_run_directory(arguments.history_directory, *scenario, *record));
  // The bounds apply to the whole run, which only `check` sees.
  scenario->bounds.clear();
  return publish_report(arguments.output, *scenario, RunMode::kReal, *record, {});
}

// Without a machine's name, each directory that is found counts as a machine of its own.
Status add_journals(const std::string& argument, std::vector<JournalDirectory>& journals) {
  std::error_code error;
  const std::size_t equals =
      std::filesystem::exists(argument, error) ? std::string::npos : argument.find('=');
  const bool names_machine = equals != std::string::npos;
  const std::filesystem::path root = names_machine ? argument.substr(equals + 1) : argument;
  const auto directories = find_journal_directories({&root, 1});
  TICKWIRE_RETURN_IF_ERROR(directories);
  if (directories->empty()) {
    return make_error(StatusCode::kInvalidArgument, "--journal {} holds no journal", root.string());
  }
  for (const std::filesystem::path& path : *directories) {
    journals.push_back({path, names_machine ? argument.substr(0, equals) : path.string()});
  }
  return {};
}

Result<int> run_check(const CheckArguments& arguments, const Application& application) {
  HistoryCheckOptions options = arguments.check;
  TICKWIRE_RETURN_IF_ERROR(parse_shard(arguments.shard, options.shard_index, options.shard_count));
  TICKWIRE_RETURN_IF_ERROR(validate_output(arguments.output));
  for (const std::string& argument : arguments.journals) {
    TICKWIRE_RETURN_IF_ERROR(add_journals(argument, options.journals));
  }
  Result<RunFile> file = check_histories(application.game, options);
  TICKWIRE_RETURN_IF_ERROR(file);
  Result<Scenario> scenario =
      parse_scenario(file->scenario_text, options.inputs.front(), application.game.parameters);
  TICKWIRE_RETURN_IF_ERROR(scenario);
  std::ranges::stable_sort(file->record.director.faults, {}, &FaultMark::time);
  if (arguments.partial_result_file.empty()) {
    check_coverage(*scenario, *file);
  } else {
    TICKWIRE_RETURN_IF_ERROR(write_run_file(arguments.partial_result_file, *file));
    scenario->bounds.clear();
  }
  return publish_report(arguments.output, *scenario,
                        file->is_simulated ? RunMode::kSimulated : RunMode::kReal, file->record,
                        *file->check_result);
}

void add_bots_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<BotsArguments>();
  CLI::App& command = command_line.add_command(
      command_line.get_root(), "bots",
      "Play a scenario's matches and links against an existing cluster, and record a history",
      [arguments, &command_line] {
        return report_result(run_bots(*arguments, command_line.get_application()));
      });
  add_input_options(command, arguments->input);
  add_output_options(command, arguments->output);
  command.add_option("--history", arguments->history_directory, "Records the history there")
      ->type_name("DIR")
      ->required();
  command
      .add_option("--api-url", arguments->run.api_urls,
                  "The HTTP APIs of some nodes, separated by commas; repeatable")
      ->default_str("")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->envname("TICKWIRE_API_URL")
      ->required();
  add_api_access_options(command, arguments->access);
  command
      .add_option("--shard", arguments->shard,
                  "Plays the matches whose number modulo COUNT is INDEX")
      ->type_name("INDEX/COUNT");
  command
      .add_option("--check-views-every", arguments->run.director.view_check_stride,
                  "Records the content of views for one match in this many")
      ->check(CLI::Range(1, 1'000'000));
  command.add_option("--preferred-node", arguments->run.director.preferred_node,
                     "The node that gets the primaries of these matches, if it has room");
  command.add_flag("--allow-aborts", arguments->run.director.allows_aborts,
                   "Accepts aborted matches, for faults that may take two replicas at once");
  command
      .add_option("--threads", arguments->run.thread_count,
                  "Bot threads; 0 chooses by the number of clients and cores")
      ->check(CLI::Range(0, 1024));
  command.add_option("--bind", arguments->bind_address,
                     "The address of the clients' sockets; [::]:0 reaches IPv6 nodes. With a "
                     "specific address, the bots bypass the transport of UdpClient");
  command.add_flag("--quiet", arguments->is_quiet, "Prints no progress");
}

void add_check_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<CheckArguments>();
  CLI::App& command = command_line.add_command(
      command_line.get_root(), "check",
      "Check recorded histories against the nodes' journals, and merge them into one report",
      [arguments, &command_line] {
        return report_result(run_check(*arguments, command_line.get_application()));
      });
  HistoryCheckOptions& check = arguments->check;
  command
      .add_option("inputs", check.inputs, "History directories, and files from --partial-result")
      ->type_name("PATH")
      ->default_str("")
      ->required();
  command
      .add_option("--journal", arguments->journals,
                  "Searched for journals; repeatable. Copies count once per MACHINE")
      ->type_name("[MACHINE=]DIR")
      ->default_str("")
      ->allow_extra_args(false);
  command
      .add_option("--missing-disks", check.checker.missing_disk_count,
                  "The number of machines whose journals were destroyed")
      ->check(CLI::Range(0, 1'000'000));
  command
      .add_option("--shard", arguments->shard,
                  "Checks the matches whose index in their history modulo COUNT is INDEX")
      ->type_name("INDEX/COUNT");
  command
      .add_option("--partial-result", arguments->partial_result_file,
                  "Writes the result for a later merge, and leaves the bounds to that")
      ->type_name("FILE");
  command.add_option("--jobs", check.checker.thread_count, "Matches to check at once")
      ->check(CLI::Range(1, 1024));
  add_output_options(command, arguments->output);
}

}  // namespace

void add_bots_commands(CommandLine& command_line) {
  add_bots_command(command_line);
  add_check_command(command_line);
}

}  // namespace tickwire
