#include "cli/command_line.h"

#include <fmt/core.h>

#include <iostream>
#include <span>
#include <sstream>

#include "match/match_setup.h"
#include "runtime/system/password_redaction.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

// CLI11 quotes whole arguments, and the values of options, which may be from the environment.
std::string redact_usage_error(std::string message, std::span<char*> arguments) {
  for (const std::string_view argument : arguments) {
    if (const std::size_t start = message.find(argument); start != std::string::npos) {
      message.replace(start, argument.size(), redact_value(argument));
    }
  }
  return redact_message(message);
}

}  // namespace

int report_status(const Status& status) {
  if (status.is_ok()) {
    return kExitSuccess;
  }
  fmt::print(stderr, "error: {}\n", redact_message(status.get_message()));
  return status.get_code() == StatusCode::kInvalidArgument ? kExitBadInput : kExitFailure;
}

CommandLine::CommandLine(const Application& application)
    : application_(application),
      root_(fmt::format("Tickwire game state server for the game \"{}\"", application.game.name)) {
  root_.set_version_flag("--version",
                         fmt::format("tickwire {}, game {}, build {}", TICKWIRE_VERSION,
                                     application.game.name, application.game.build));
  root_.require_subcommand(0, 1);
  root_.option_defaults()->always_capture_default();
}

CLI::App& CommandLine::get_group(const std::string& name, const std::string& description) {
  const auto groups =
      root_.get_subcommands([&](CLI::App* group) { return group->get_name() == name; });
  return groups.empty() ? *root_.add_subcommand(name, description) : *groups.front();
}

CLI::App& CommandLine::add_command(CLI::App& parent, const std::string& name,
                                   const std::string& description, Action action) {
  return *parent.add_subcommand(name, description)->callback([this, action = std::move(action)] {
    selected_action_ = action;
  });
}

int CommandLine::parse_and_run(int argc, char** argv) {
  try {
    root_.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    std::ostringstream message;
    const int exit_status = root_.exit(error, std::cout, message);
    fmt::print(stderr, "{}", redact_usage_error(message.str(), std::span(argv, argc)));
    return exit_status == 0 ? kExitSuccess : kExitBadInput;
  }
  if (!selected_action_) {
    fmt::print(stderr, "error: a subcommand is required\n\n{}", root_.help());
    return kExitBadInput;
  }
  if (const Status status = validate_game_definition(application_.game); !status.is_ok()) {
    return report_status(status);
  }
  return run_selected_action();
}

// Output that was cut short, as by a full disk, must not pass for a complete result.
int CommandLine::run_selected_action() const {
  try {
    const int exit_status = selected_action_();
    return std::fflush(stdout) == 0 && std::ferror(stdout) == 0
               ? exit_status
               : report_status(make_system_error("cannot write to standard output"));
  } catch (const std::system_error& error) {  // fmt::print throws when a write fails.
    return report_status({StatusCode::kInternal, error.what()});
  }
}

}  // namespace tickwire
