#include "cli/api_options.h"

#include "common/error.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

constexpr const char* kOptionGroup = "Connection";

struct ApiArguments {
  std::string url = "http://127.0.0.1:7400";
  ApiAccess access;
  bool prints_json = false;
};

Status run_api_action(const ApiArguments& arguments, const ApiAction& action) {
  TICKWIRE_RETURN_IF_ERROR(validate_api_url(arguments.url));
  Result<ApiClientOptions> options = load_api_client_options(arguments.access);
  TICKWIRE_RETURN_IF_ERROR(options);
  ApiConnection api(arguments.url, std::move(*options));
  return action(api, arguments.prints_json);
}

}  // namespace

void add_api_access_options(CLI::App& command, ApiAccess& access) {
  command.add_option("--key-directory", access.key_directory, "Holds the API credentials")
      ->envname("TICKWIRE_KEY_DIRECTORY")
      ->group(kOptionGroup);
  command.add_option("--ca-file", access.ca_file, "PEM certificates that verify an https API")
      ->envname("TICKWIRE_CA_FILE")
      ->group(kOptionGroup);
}

Result<ApiClientOptions> load_api_client_options(const ApiAccess& access) {
  Result<ApiCredentials> credentials = load_api_credentials(access.key_directory);
  if (!credentials.is_ok()) {
    const bool is_default = access.key_directory == ApiAccess().key_directory;
    return make_error(StatusCode::kInvalidArgument,
                      "{}; check --key-directory or TICKWIRE_KEY_DIRECTORY{}",
                      credentials.get_status().get_message(),
                      is_default ? ", or start `node --standalone` in this directory" : "");
  }
  return ApiClientOptions{.credentials = std::move(*credentials), .ca_file = access.ca_file};
}

Status validate_api_url(const std::string& url) {
  if (!url.starts_with("http://") && !url.starts_with("https://")) {
    // `url` may have a password.
    return {StatusCode::kInvalidArgument, "--api-url must start with http:// or https://"};
  }
  return {};
}

void add_incarnation_option(CLI::App& command, std::optional<Incarnation>& incarnation) {
  command
      .add_option_function<std::string>(
          "--incarnation",
          [&incarnation](const std::string& text) { incarnation = std::stoull(text, nullptr, 16); },
          "Selects one of several matches with this id (default: the id's owner)")
      ->check([](const std::string& text) {
        return text.size() == 16 &&
                       text.find_first_not_of("0123456789abcdefABCDEF") == std::string::npos
                   ? std::string()
                   : "must be 16 hexadecimal digits, but is " + quote_text(text);
      });
}

CLI::App& add_api_command(CommandLine& command_line, CLI::App& parent, const std::string& name,
                          const std::string& description, ApiAction action) {
  const auto arguments = std::make_shared<ApiArguments>();
  CLI::App& command =
      command_line.add_command(parent, name, description, [arguments, action = std::move(action)] {
        return report_status(run_api_action(*arguments, action));
      });
  command.add_option("--api-url", arguments->url, "The HTTP API of a node")
      ->envname("TICKWIRE_API_URL")
      ->group(kOptionGroup);
  add_api_access_options(command, arguments->access);
  command.add_flag("--json", arguments->prints_json, "Print the result as JSON");
  return command;
}

}  // namespace tickwire
