// The settings of a node, from a TOML file and from flags.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "journal/journal_writer.h"
#include "runtime/replays/object_store_options.h"
#include "runtime/sql/store_client.h"
#include "runtime/system/fault_injector.h"
#include "tickwire/address.h"

namespace tickwire {

// Worker N uses the port of each address plus N. The control plane uses the peer port after the
// last worker's.
struct UdpListenerConfig {
  Address bind_address;
  // Empty for `bind_address`. Clients may have a second one, of the other IP family.
  std::vector<Address> advertised_addresses;
};

// In bits per second.
struct NetworkCapacity {
  std::uint64_t link_rate = 0;   // The node's share of its machine's outgoing link.
  std::uint64_t match_rate = 0;  // What a full match sends, with its replication.
};

struct NodeConfig {
  std::string name;
  std::string machine;
  std::string zone;
  std::size_t thread_count = 0;
  std::string data_directory;
  std::string key_directory;
  bool is_standalone = false;
  bool is_witness_only = false;
  Duration failure_timeout{};
  Duration drain_timeout{};
  Duration upgrade_timeout{};
  Duration outbox_retention{};
  Duration game_tick_timeout{};
  std::uint64_t game_memory_limit_bytes = 0;
  UdpListenerConfig client;
  // Empty for UDP sockets. AF_XDP saves about 15% of a match tick's CPU time, so set it where cores
  // limit the number of matches. It is off by default because it needs privileges and bypasses the
  // firewall. See journal/af-xdp.md.
  std::string client_xdp_device;
  bool accepts_websockets = false;
  std::string client_certificate_file;
  std::string client_key_file;
  UdpListenerConfig peer;
  Address api_address;
  std::string api_certificate_file;
  std::string api_key_file;
  Duration api_drain_delay{};
  bool allows_plaintext_api = false;
  NetworkCapacity network;
  StoreOptions store;
  JournalOptions journal;
  ObjectStoreOptions replay;
  // For tests. Only flags set these.
  bool enables_fault_injection = false;
  std::shared_ptr<const FaultInjector> fault_injector;
  std::string report_file;
};

enum class SettingType : std::uint8_t { kText, kPath, kTextOrList, kInteger, kBoolean };

struct NodeSetting {
  std::string key;  // Dotted, as in the file.
  SettingType type = SettingType::kText;
  std::string default_text;  // Empty if there is no default, or if `description` gives it.
  std::string description;
  // Parses the value as a flag gives it. The error completes the sentence "KEY ...".
  std::function<Status(const std::string& text, NodeConfig& config)> apply;

  // Returns "--client-bind" for "client.bind".
  [[nodiscard]] std::string get_flag() const;
};

std::span<const NodeSetting> get_node_settings();

// Completes the sentence "KEY ..." for a key or a flag that starts with "etcd".
inline constexpr std::string_view kEtcdSettingError =
    "is no longer a setting: set store.url, and import the old cluster's data with `tickwire "
    "migrate` (CHANGELOG.md, \"Upgrading from 0.4.0\")";

// Applies the defaults, then `config_file` if it is not empty, then `flag_values` by key, and
// checks the whole. Relative paths in the file start at its directory. An error names the file,
// line and key, or the flag.
Result<NodeConfig> load_node_config(const std::filesystem::path& config_file,
                                    const std::map<std::string, std::string>& flag_values);

// The same, but requires only the settings store.*.
Result<StoreOptions> load_store_options(const std::filesystem::path& config_file,
                                        const std::map<std::string, std::string>& flag_values);

// The same for the settings replay.*, which it does not require.
Result<ObjectStoreOptions> load_replay_options(
    const std::filesystem::path& config_file,
    const std::map<std::string, std::string>& flag_values);

inline std::filesystem::path get_journal_directory(const std::filesystem::path& data_directory) {
  return data_directory / "journal";
}

}  // namespace tickwire
