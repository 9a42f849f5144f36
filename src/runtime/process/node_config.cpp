#include "runtime/process/node_config.h"

#include <fmt/format.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>

#include "common/error.h"
#include "runtime/http/http_client.h"
#include "runtime/sql/postgres_url.h"
#include "runtime/system/system.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

template <class... Arguments>
Status make_config_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(StatusCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

std::string get_host_name() {
  std::array<char, kMaxIdentifierBytes + 1> name{};
  gethostname(name.data(), kMaxIdentifierBytes);
  return name.data();
}

std::optional<std::string> join_strings(const toml::array& array) {
  std::vector<std::string> elements;
  for (const toml::node& element : array) {
    if (!element.is_string()) {
      return std::nullopt;
    }
    elements.push_back(element.as_string()->get());
  }
  return fmt::format("{}", fmt::join(elements, ","));
}

// Returns the value as a flag would give it, or an error that completes the sentence "KEY ...".
Result<std::string> to_flag_text(const toml::node& value, SettingType type,
                                 const std::filesystem::path& directory) {
  if (type == SettingType::kBoolean) {
    if (!value.is_boolean()) {
      return make_config_error("must be true or false");
    }
    return fmt::format("{}", value.as_boolean()->get());
  }
  if (type == SettingType::kInteger) {
    if (!value.is_number()) {
      return make_config_error("must be an integer");
    }
    return value.is_integer() ? fmt::format("{}", value.as_integer()->get())
                              : fmt::format("{}", value.as_floating_point()->get());
  }
  if (type == SettingType::kTextOrList && value.is_array()) {
    const auto text = value.is_array() ? join_strings(*value.as_array()) : std::nullopt;
    return text ? Result<std::string>(*text) : make_config_error("must be an array of strings");
  }
  if (!value.is_string()) {
    return make_config_error("must be a string");
  }
  const std::string& text = value.as_string()->get();
  return type == SettingType::kPath && !text.empty() ? (directory / text).string() : text;
}

// Makes the relative paths in the valid store URL `url` start at `directory`.
std::string resolve_url_paths(const std::string& url, const std::filesystem::path& directory) {
  if (const std::optional<std::string> path = find_sqlite_path(url)) {
    return "sqlite:" + (directory / *path).string();
  }
  const std::size_t query_start = url.find('?');
  if (query_start == std::string::npos || directory.empty()) {
    return url;
  }
  PostgresSettings settings = parse_postgres_url(url)->front();
  std::vector<std::string> parameters = split_text(url.substr(query_start + 1), '&');
  for (const std::string name :
       {"sslrootcert", "sslcert", "sslkey", "sslcrl", "sslcrldir", "passfile"}) {
    const std::string& path = settings[name];
    for (std::string& parameter : parameters) {
      // To libpq, "system" means the certificates of the operating system.
      if (parameter.starts_with(name + "=") && !path.empty() && parameter != "sslrootcert=system") {
        parameter = name + "=" + escape_url_component((directory / path).string());
      }
    }
  }
  return fmt::format("{}?{}", url.substr(0, query_start), fmt::join(parameters, "&"));
}

Status apply_file_value(const std::string& key, const toml::node& value,
                        const std::filesystem::path& file, NodeConfig& config) {
  const auto settings = get_node_settings();
  const auto setting = std::ranges::find(settings, key, &NodeSetting::key);
  const std::string location = fmt::format("{}:{}", file.string(), value.source().begin.line);
  if (key.starts_with("etcd.")) {
    return make_config_error("{}: {} {}", location, quote_text(key), kEtcdSettingError);
  }
  if (setting == settings.end()) {
    std::vector<std::string> keys;
    std::ranges::transform(settings, std::back_inserter(keys), &NodeSetting::key);
    return make_config_error("{}: unknown key {}; the keys are: {}", location, quote_text(key),
                             fmt::join(keys, ", "));
  }
  const Result<std::string> text = to_flag_text(value, setting->type, file.parent_path());
  const Status status = text.is_ok() ? setting->apply(*text, config) : text.get_status();
  if (status.is_ok() && key == "store.url") {
    config.store.url = resolve_url_paths(config.store.url, file.parent_path());
  }
  return status.is_ok() ? status
                        : make_config_error("{}: {} {}", location, key, status.get_message());
}

Status apply_config_file(const std::filesystem::path& file, NodeConfig& config) {
  const Result<std::string> content = read_file(file);
  if (!content.is_ok()) {
    return make_config_error("{}", content.get_status().get_message());
  }
  toml::table root;
  try {
    root = toml::parse(*content);
  } catch (const toml::parse_error& error) {
    return make_config_error("{}:{}: {}", file.string(), error.source().begin.line,
                             error.description());
  }
  for (const auto& [name, value] : root) {
    if (!value.is_table()) {
      TICKWIRE_RETURN_IF_ERROR(apply_file_value(std::string(name), value, file, config));
      continue;
    }
    for (const auto& [inner_name, inner_value] : *value.as_table()) {
      const std::string key = fmt::format("{}.{}", name.str(), inner_name.str());
      TICKWIRE_RETURN_IF_ERROR(apply_file_value(key, inner_value, file, config));
    }
  }
  return {};
}

bool is_wildcard(const Address& address) {
  return address.ip == Address().ip || address.ip == Address::from_ipv4(0, 0).ip;
}

Status validate_listener(std::string_view section, const UdpListenerConfig& listener,
                         std::size_t port_count) {
  const Address& bind_address = listener.bind_address;
  const std::vector<Address>& addresses = listener.advertised_addresses;
  for (const Address& advertised : addresses.empty() ? std::vector{bind_address} : addresses) {
    if (is_wildcard(advertised) || (!addresses.empty() && advertised.port == 0)) {
      return make_config_error("{0}.advertise must be an address that others can send to, not {1}",
                               section, to_string(advertised));
    }
    if (std::max(advertised.port, bind_address.port) + port_count > 65536) {
      return make_config_error("{0}.bind and {0}.advertise need {1} ports up to 65535", section,
                               port_count);
    }
  }
  if (!addresses.empty() && bind_address.port == 0) {
    return make_config_error("{0}.advertise requires a port other than 0 in {0}.bind", section);
  }
  if (addresses.size() > 1 && bind_address.ip != Address().ip) {
    return make_config_error(
        "{0}.advertise has an IPv4 and an IPv6 address, so {0}.bind must be [::]:PORT, not {1}",
        section, to_string(bind_address));
  }
  return {};
}

Status validate_security(const NodeConfig& config) {
  const bool is_loopback_only = config.client.bind_address.is_loopback() &&
                                config.peer.bind_address.is_loopback() &&
                                config.api_address.is_loopback();
  if (config.key_directory.empty() && !(config.is_standalone && is_loopback_only)) {
    return make_config_error(
        "key_directory is required {}; `keys generate` creates one",
        is_loopback_only ? "unless the node is standalone" : "to serve a non-loopback address");
  }
  if (config.client_certificate_file.empty() != config.client_key_file.empty()) {
    return make_config_error("client.certificate_file and client.key_file require each other");
  }
  if (!config.client_certificate_file.empty() &&
      (!config.accepts_websockets || config.client.bind_address.port == 0)) {
    return make_config_error(
        "client.certificate_file requires client.websocket, and a port other than 0 in "
        "client.bind");
  }
  if (config.api_certificate_file.empty() != config.api_key_file.empty()) {
    return make_config_error("api.certificate_file and api.key_file require each other");
  }
  if (!config.api_address.is_loopback() && config.api_certificate_file.empty() &&
      !config.allows_plaintext_api) {
    return make_config_error(
        "api.bind {} is not a loopback address, so it requires api.certificate_file and "
        "api.key_file, or api.allow_plaintext",
        to_string(config.api_address));
  }
  return {};
}

Status complete_store_options(NodeConfig& config) {
  if (!config.store.url.empty()) {
    return {};
  }
  if (!config.is_standalone) {
    return make_config_error(
        "store.url is required; pass --config FILE, or --standalone for development");
  }
  config.store.url =
      "sqlite:" + (std::filesystem::path(config.data_directory) / "store.sqlite").string();
  return {};
}

Result<NodeConfig> apply_settings(const std::filesystem::path& config_file,
                                  const std::map<std::string, std::string>& flag_values) {
  NodeConfig config{.name = get_host_name(), .machine = get_host_name()};
  for (const NodeSetting& setting : get_node_settings()) {
    if (!setting.default_text.empty()) {
      check(setting.apply(setting.default_text, config).is_ok(), "a setting has a bad default");
    }
  }
  if (!config_file.empty()) {
    TICKWIRE_RETURN_IF_ERROR(apply_config_file(config_file, config));
  }
  for (const NodeSetting& setting : get_node_settings()) {
    const auto value = flag_values.find(setting.key);
    const Status status =
        value == flag_values.end() ? Status() : setting.apply(value->second, config);
    if (!status.is_ok()) {
      return make_config_error("{} {}", setting.get_flag(), status.get_message());
    }
  }
  return config;
}

}  // namespace

Result<StoreOptions> load_store_options(const std::filesystem::path& config_file,
                                        const std::map<std::string, std::string>& flag_values) {
  const Result<NodeConfig> config = apply_settings(config_file, flag_values);
  TICKWIRE_RETURN_IF_ERROR(config);
  if (config->store.url.empty()) {
    return make_config_error("store.url is required; pass --store-url URL or --config FILE");
  }
  return config->store;
}

Result<ObjectStoreOptions> load_replay_options(
    const std::filesystem::path& config_file,
    const std::map<std::string, std::string>& flag_values) {
  const Result<NodeConfig> config = apply_settings(config_file, flag_values);
  TICKWIRE_RETURN_IF_ERROR(config);
  return config->replay;
}

Result<NodeConfig> load_node_config(const std::filesystem::path& config_file,
                                    const std::map<std::string, std::string>& flag_values) {
  Result<NodeConfig> applied_config = apply_settings(config_file, flag_values);
  TICKWIRE_RETURN_IF_ERROR(applied_config);
  NodeConfig config = *std::move(applied_config);
  // Only whole segments expire.
  config.journal.segment_bytes =
      std::min(config.journal.segment_bytes, config.journal.quota_bytes / 8);
  TICKWIRE_RETURN_IF_ERROR(validate_listener("client", config.client, config.thread_count));
  TICKWIRE_RETURN_IF_ERROR(validate_listener("peer", config.peer, config.thread_count + 1));
  if (config.is_standalone && config.is_witness_only) {
    return make_config_error("standalone and witness_only exclude each other");
  }
  TICKWIRE_RETURN_IF_ERROR(complete_store_options(config));
  TICKWIRE_RETURN_IF_ERROR(validate_security(config));
  return config;
}

}  // namespace tickwire
