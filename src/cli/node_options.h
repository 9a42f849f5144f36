// The flags of the commands that read a node's configuration.
#pragma once

#include "cli/command_line.h"
#include "runtime/process/node_config.h"

namespace tickwire {

class NodeOptions {
 public:
  // Adds --config, and one flag for each NodeSetting.
  void add_to_command(CLI::App& command);
  [[nodiscard]] Result<NodeConfig> load_config() const;

  // The same for a command that needs only the settings store.*.
  void add_store_options(CLI::App& command) { add_settings(command, "store."); }
  [[nodiscard]] Result<StoreOptions> load_store_options() const;

  // The same for the settings replay.*.
  void add_replay_options(CLI::App& command) { add_settings(command, "replay."); }
  [[nodiscard]] Result<ObjectStoreOptions> load_replay_options() const {
    return tickwire::load_replay_options(config_file_, flag_values_);
  }

 private:
  void add_settings(CLI::App& command, std::string_view key_prefix);

  std::string config_file_;
  std::map<std::string, std::string> flag_values_;
};

}  // namespace tickwire
