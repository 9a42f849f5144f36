#include "cli/api_options.h"

#include "common/error.h"
#include "runtime/text_encoding.h"

namespace tickwire {
namespace {

// The defaults reach `node --standalone` when it runs in the same directory.
struct ApiArguments {
  std::string url = "http://127.0.0.1:7400";
  std::string key_directory = "tickwire-data/keys";
  std::string ca_file;
  bool prints_json = false;
};

Status run_api_action(const ApiArguments& arguments, const ApiAction& action) {
  if (!arguments.url.starts_with("http://") && !arguments.url.starts_with("https://")) {
    return make_error(StatusCode::kInvalidArgument,
                      "--api-url must start with http:// or https://, but is {}",
                      quote_text(arguments.url));
  }
  Result<ApiCredentials> credentials = load_api_credentials(arguments.key_directory);
  if (!credentials.is_ok()) {
    return make_error(StatusCode::kInvalidArgument,
                      "{}; check --key-directory or TICKWIRE_KEY_DIRECTORY",
                      credentials.get_status().get_message());
  }
  ApiConnection api(arguments.url,
                    {.credentials = std::move(*credentials), .ca_file = arguments.ca_file});
  return action(api, arguments.prints_json);
}

}  // namespace

CLI::App& add_api_command(CommandLine& command_line, CLI::App& parent, const std::string& name,
                          const std::string& description, ApiAction action) {
  const auto arguments = std::make_shared<ApiArguments>();
  CLI::App& command =
      command_line.add_command(parent, name, description, [arguments, action = std::move(action)] {
        return report_status(run_api_action(*arguments, action));
      });
  const std::string group = "Connection";
  command.add_option("--api-url", arguments->url, "The HTTP API of a node")
      ->envname("TICKWIRE_API_URL")
      ->group(group);
  command.add_option("--key-directory", arguments->key_directory, "Holds the API credentials")
      ->envname("TICKWIRE_KEY_DIRECTORY")
      ->group(group);
  command.add_option("--ca-file", arguments->ca_file, "PEM certificates that verify an https API")
      ->envname("TICKWIRE_CA_FILE")
      ->group(group);
  command.add_flag("--json", arguments->prints_json, "Print the result as JSON");
  return command;
}

}  // namespace tickwire
