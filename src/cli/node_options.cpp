#include "cli/node_options.h"

namespace tickwire {
namespace {

const char* get_type_name(SettingType type) {
  switch (type) {
    case SettingType::kPath:
      return "PATH";
    case SettingType::kTextOrList:
      return "LIST";
    case SettingType::kInteger:
      return "INT";
    default:
      return "TEXT";
  }
}

}  // namespace

void NodeOptions::add_settings(CLI::App& command, std::string_view key_prefix) {
  command
      .add_option("--config", config_file_,
                  "A TOML file of these settings, in which --store-url is the key store.url; "
                  "flags override it")
      ->type_name("FILE");
  for (const NodeSetting& setting : get_node_settings()) {
    if (!setting.key.starts_with(key_prefix)) {
      continue;
    }
    if (setting.type == SettingType::kBoolean) {
      const auto store = [this, &setting](std::int64_t count) {
        flag_values_[setting.key] = count > 0 ? "true" : "false";
      };
      command.add_flag_function(setting.get_flag(), store, setting.description);
    } else {
      const auto store = [this, &setting](const std::string& text) {
        flag_values_[setting.key] = text;
      };
      command.add_option_function<std::string>(setting.get_flag(), store, setting.description)
          ->type_name(get_type_name(setting.type))
          ->default_str(setting.default_text)
          ->take_last();
    }
  }
}

void NodeOptions::add_to_command(CLI::App& command) {
  add_settings(command, "");
  for (const char* name : {"endpoints", "key-prefix", "request-timeout-ms", "record-retention-s",
                           "ca-file", "certificate-file", "key-file"}) {
    command.add_option(std::string("--etcd-") + name)->group("")->check([](const std::string&) {
      return "this " + std::string(kEtcdSettingError);
    });
  }
}

Result<NodeConfig> NodeOptions::load_config() const {
  return load_node_config(config_file_, flag_values_);
}

Result<StoreOptions> NodeOptions::load_store_options() const {
  return tickwire::load_store_options(config_file_, flag_values_);
}

}  // namespace tickwire
