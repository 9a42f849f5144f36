// The flags of the commands that call a node's HTTP API.
#pragma once

#include "cli/command_line.h"
#include "runtime/http/api_client.h"

namespace tickwire {

// The defaults reach `node --standalone` when it runs in the same directory.
struct ApiAccess {
  std::string key_directory = "tickwire-data/keys";
  std::string ca_file;
};

// --key-directory and --ca-file.
void add_api_access_options(CLI::App& command, ApiAccess& access);
Result<ApiClientOptions> load_api_client_options(const ApiAccess& access);
Status validate_api_url(const std::string& url);

// --incarnation. `incarnation` must outlive `command`.
void add_incarnation_option(CLI::App& command, std::optional<Incarnation>& incarnation);

// One node's API, with the credentials for it.
class ApiConnection {
 public:
  ApiConnection(std::string url, ApiClientOptions options)
      : url_(std::move(url)), client_(std::move(options)) {}

  ControlResponse call(const ControlRequest& request) { return client_.call(url_, request); }
  HttpReply call_node(const std::string& method, const std::string& path) {
    return client_.call_node(url_, method, path);
  }

 private:
  std::string url_;
  ApiClient client_;
};

// Runs with a connection and the value of --json.
using ApiAction = std::function<Status(ApiConnection& api, bool prints_json)>;

// Adds a subcommand with the flags --api-url, --key-directory, --ca-file and --json.
CLI::App& add_api_command(CommandLine& command_line, CLI::App& parent, const std::string& name,
                          const std::string& description, ApiAction action);

}  // namespace tickwire
