// A match with bots on a development cluster, for a viewer or a manual test to join.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "tickwire/server.h"

namespace tickwire {

struct BotMatchOptions {
  // A running cluster, such as that of `cluster up`. If `api_url` is empty, the match gets a
  // cluster of its own on loopback.
  std::string api_url;
  std::string key_directory;
  // For a cluster of its own: the game's server program. Empty means the calling one.
  std::filesystem::path node_executable;
  std::size_t bot_count = 0;  // One further seat stays free.
  ParameterValues parameters;
};

// The bots play on a thread of their own. Calls block, and belong on the thread that called
// `start`.
class BotMatch {
 public:
  // `application` is the one that `main` passes to run_command_line.
  static Result<std::unique_ptr<BotMatch>> start(const Application& application,
                                                 const BotMatchOptions& options);
  // Ends the match, and stops its own cluster.
  ~BotMatch();

  // Returns a token for Client::connect.
  Result<std::string> issue_token(const std::string& player_id, bool is_spectator);
  // Kills the primary's process and starts it again, to show a failover. Returns
  // kFailedPrecondition unless the match has its own cluster.
  Status kill_primary();

 private:
  class Implementation;
  explicit BotMatch(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickwire
