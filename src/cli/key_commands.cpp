#include <fmt/format.h>

#include "cli/commands.h"
#include "common/error.h"
#include "runtime/disk/key_directory.h"
#include "runtime/http/json_mapping.h"

namespace tickwire {
namespace {

struct KeyArguments {
  std::string directory;
  KeyId key_id = 0;
  std::string role_name;
  bool prints_json = false;

  [[nodiscard]] ApiRole get_role() const {
    return *std::ranges::find(kApiRoles, role_name, [](ApiRole role) { return to_string(role); });
  }
};

// Prints no secret.
Status print_key_directory(const KeyArguments& arguments) {
  const Result<Keyring> keyring = load_keyring(arguments.directory);
  TICKWIRE_RETURN_IF_ERROR(keyring);
  const Result<ApiCredentials> credentials = load_api_credentials(arguments.directory);
  TICKWIRE_RETURN_IF_ERROR(credentials);
  if (arguments.prints_json) {
    fmt::print("{}\n", format_json({{"key_ids", keyring->get_key_ids()},
                                    {"current_key_id", keyring->get_current_id()},
                                    {"admin_credential_count", credentials->admin.size()},
                                    {"issuer_credential_count", credentials->issuer.size()},
                                    {"reader_credential_count", credentials->reader.size()}},
                                   2));
  } else {
    fmt::print("key ids: {}\ncurrent key id: {}\ncredentials: {} admin, {} issuer, {} reader\n",
               fmt::join(keyring->get_key_ids(), ", "), keyring->get_current_id(),
               credentials->admin.size(), credentials->issuer.size(), credentials->reader.size());
  }
  return {};
}

Status edit_keyring(const KeyArguments& arguments, const std::function<Status(Keyring&)>& edit) {
  Result<Keyring> keyring = load_keyring(arguments.directory);
  TICKWIRE_RETURN_IF_ERROR(keyring);
  TICKWIRE_RETURN_IF_ERROR(edit(*keyring));
  return save_keyring(arguments.directory, *keyring);
}

Status generate_keys(const KeyArguments& arguments) {
  return generate_key_directory(arguments.directory);
}

Status add_key(const KeyArguments& arguments) {
  SystemEntropy entropy;
  return edit_keyring(arguments, [&](Keyring& keys) { return keys.add_key(entropy).get_status(); });
}

Status activate_key(const KeyArguments& arguments) {
  return edit_keyring(arguments,
                      [&](Keyring& keys) { return keys.set_current_key(arguments.key_id); });
}

Status remove_key(const KeyArguments& arguments) {
  return edit_keyring(arguments, [&](Keyring& keys) { return keys.remove_key(arguments.key_id); });
}

Status add_credential(const KeyArguments& arguments) {
  const Result<ApiCredentials> credentials = load_api_credentials(arguments.directory);
  TICKWIRE_RETURN_IF_ERROR(credentials);
  std::vector<std::string> list = credentials->get_list(arguments.get_role());
  list.push_back(generate_api_credential());
  return save_api_credentials(arguments.directory, arguments.get_role(), list);
}

Status retire_credentials(const KeyArguments& arguments) {
  const Result<ApiCredentials> credentials = load_api_credentials(arguments.directory);
  TICKWIRE_RETURN_IF_ERROR(credentials);
  const std::vector<std::string>& list = credentials->get_list(arguments.get_role());
  return list.empty()
             ? Status()
             : save_api_credentials(arguments.directory, arguments.get_role(), {list.back()});
}

}  // namespace

void add_key_commands(CommandLine& command_line) {
  CLI::App& group = command_line.get_group("keys", "Generate and rotate a cluster's secrets");
  group.footer(
      "To rotate a key, run add, activate and remove in turn. After each, copy the directory to\n"
      "every node and send each node SIGHUP. Before remove, wait until the matches that were\n"
      "running at activate are over.");
  const auto arguments = std::make_shared<KeyArguments>();
  const auto add_key_command = [&](const char* name, const char* description,
                                   Status (*action)(const KeyArguments&)) {
    CLI::App& command = command_line.add_command(group, name, description, [arguments, action] {
      const Status status = action == nullptr ? Status() : action(*arguments);
      return report_status(status.is_ok() ? print_key_directory(*arguments) : status);
    });
    command.add_option("directory", arguments->directory, "The key directory")->required();
    command.add_flag("--json", arguments->prints_json, "Print the result as JSON");
    return &command;
  };
  add_key_command("generate", "Create a key directory; never overwrites", generate_keys);
  add_key_command("list", "Print the key ids, and no secret", nullptr);
  add_key_command("add", "Add a key that nodes accept but do not use yet", add_key);
  for (CLI::App* command :
       {add_key_command("activate", "Use a key for new tokens and between nodes", activate_key),
        add_key_command("remove", "Remove a key that is not current", remove_key)}) {
    command->add_option("key_id", arguments->key_id, "From `keys list`")
        ->required()
        ->default_str("");
  }
  for (CLI::App* command :
       {add_key_command("add-credential", "Append a new API credential", add_credential),
        add_key_command("retire-credentials", "Remove all but the newest API credential",
                        retire_credentials)}) {
    command->add_option("role", arguments->role_name, "Whose credential")
        ->required()
        ->check(CLI::IsMember({"admin", "issuer", "reader"}));
  }
}

}  // namespace tickwire
