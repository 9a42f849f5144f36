#include "cli/commands.h"
#include "cli/node_options.h"
#include "cli/response_text.h"
#include "runtime/process/diagnostics.h"
#include "runtime/process/file_access_check.h"

namespace tickwire {
namespace {

struct DoctorArguments {
  NodeOptions options;
  std::optional<std::string> user;
  bool prints_json = false;
};

int run_doctor(const DoctorArguments& arguments) {
  const Result<NodeConfig> config = arguments.options.load_config();
  if (!config.is_ok()) {
    return report_status(config.get_status());
  }
  bool has_passed = true;
  Json checks = Json::array();
  std::vector<std::vector<std::string>> rows;
  std::vector<Finding> findings = diagnose_node(*config);
  if (const std::optional<Finding> finding = check_file_access(*config, arguments.user)) {
    findings.push_back(*finding);
  }
  for (const Finding& finding : findings) {
    const std::string severity(to_string(finding.severity));
    has_passed = has_passed && finding.severity != Severity::kError;
    checks.push_back(
        {{"check", finding.check}, {"severity", severity}, {"message", finding.message}});
    rows.push_back({severity, finding.check, finding.message});
  }
  fmt::print("{}", arguments.prints_json
                       ? format_json({{"passed", has_passed}, {"checks", checks}}, 2) + "\n"
                       : format_table(rows));
  return has_passed ? kExitSuccess : kExitFailure;
}

}  // namespace

void add_doctor_commands(CommandLine& command_line) {
  const auto arguments = std::make_shared<DoctorArguments>();
  CLI::App& command = command_line.add_command(
      command_line.get_root(), "doctor", "Check this machine and the store for a node's settings",
      [arguments] { return run_doctor(*arguments); });
  command.footer(
      "Takes the settings of `node`, and may run beside it. Exits with 1 if a check finds an\n"
      "error; warnings do not count.\n\n"
      "Example: tickwire doctor --config /etc/tickwire/node.toml");
  arguments->options.add_to_command(command);
  command.add_option("--user", arguments->user,
                     "The node's user or uid (default: tickwire). As root, checks that it can read "
                     "the node's files");
  command.add_flag("--json", arguments->prints_json, "Print the findings as JSON");
}

}  // namespace tickwire
