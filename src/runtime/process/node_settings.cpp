// The table of node settings. docs/deployment.md lists the same.
#include <algorithm>

#include "common/error.h"
#include "common/text.h"
#include "match/match_spec.h"
#include "runtime/process/node_config.h"
#include "runtime/system/password_redaction.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

constexpr std::uint64_t kMebibyte = 1 << 20;

Status make_value_error(std::string_view expected, const std::string& text) {
  return make_error(StatusCode::kInvalidArgument, "must be {}, but is {}", expected,
                    quote_text(redact_value(text)));
}

// Each parser is a SettingType and a function from text to a Result.
template <class Function>
struct Parser {
  SettingType type;
  Function parse;
};
template <class Function>
Parser(SettingType, Function) -> Parser<Function>;

// Parses a count of `unit`.
template <class Unit>
auto make_integer_parser(std::uint64_t min, std::uint64_t max, Unit unit) {
  return Parser{SettingType::kInteger, [=](const std::string& text) -> Result<Unit> {
                  const auto value = parse_integer<std::uint64_t>(text);
                  if (!value || *value < min || *value > max) {
                    return make_value_error(fmt::format("an integer from {} to {}", min, max),
                                            text);
                  }
                  return Unit(unit * *value);
                }};
}

Result<bool> parse_boolean(const std::string& text) {
  if (text != "true" && text != "false") {
    return make_value_error("true or false", text);
  }
  return text == "true";
}

Result<std::string> parse_text(const std::string& text) {
  if (text.empty() || text.find('\0') != std::string::npos) {
    return make_value_error("a string that is not empty", text);
  }
  return text;
}

Result<std::string> parse_name(const std::string& text) {
  if (!validate_identifier("name", text).is_ok()) {
    return make_value_error(
        fmt::format("1 to {} characters from A-Z, a-z, 0-9 and \"-_.:\"", kMaxIdentifierBytes),
        text);
  }
  return text;
}

Result<Address> parse_socket_address(const std::string& text) {
  Result<Address> address = parse_address(text);
  return address.is_ok() ? address : make_value_error("IPV4:PORT or [IPV6]:PORT", text);
}

Result<std::vector<Address>> parse_one_address(const std::string& text) {
  const Result<Address> address = parse_socket_address(text);
  TICKWIRE_RETURN_IF_ERROR(address);
  return std::vector{*address};
}

Result<std::vector<Address>> parse_address_per_family(const std::string& text) {
  std::vector<Address> addresses;
  for (const std::string& element : split_text(text, ',')) {
    const Result<Address> address = parse_socket_address(element);
    TICKWIRE_RETURN_IF_ERROR(address);
    if (std::ranges::count(addresses, address->is_ipv4(), &Address::is_ipv4) > 0) {
      return make_value_error("at most one IPv4 and one IPv6 address", text);
    }
    addresses.push_back(*address);
  }
  return addresses;
}

// The error does not quote `text`, which may have a password.
Result<std::string> parse_store_url(const std::string& text) {
  const Status status = validate_store_url(text);
  return status.is_ok()
             ? Result<std::string>(text)
             : make_error(StatusCode::kInvalidArgument, "is invalid: {}", status.get_message());
}

// `members` is the path from NodeConfig to the value.
template <class Function, class... Members>
NodeSetting make_setting(std::string key, std::string default_text, std::string description,
                         Parser<Function> parser, Members... members) {
  return {std::move(key), parser.type, std::move(default_text), std::move(description),
          [=](const std::string& text, NodeConfig& config) -> Status {
            const auto value = parser.parse(text);
            TICKWIRE_RETURN_IF_ERROR(value);
            (config.*....*members) = *value;
            return {};
          }};
}

constexpr Parser kName{SettingType::kText, parse_name};
constexpr Parser kPath{SettingType::kPath, parse_text};
constexpr Parser kAddress{SettingType::kText, parse_socket_address};
constexpr Parser kBoolean{SettingType::kBoolean, parse_boolean};

std::vector<NodeSetting> make_general_settings() {
  return {
      make_setting("name", "",
                   "Unique in the cluster, and the same after a restart (default: the host name)",
                   kName, &NodeConfig::name),
      make_setting("machine", "",
                   "Replicas of a match never share a machine (default: the host name)", kName,
                   &NodeConfig::machine),
      make_setting("zone", "default", "Replicas of a match are spread over zones where possible",
                   kName, &NodeConfig::zone),
      make_setting("threads", "1", "Worker threads; each needs a core and two UDP ports",
                   make_integer_parser(1, 256, std::size_t{1}), &NodeConfig::thread_count),
      make_setting("data_directory", "tickwire-data", "Holds the journal", kPath,
                   &NodeConfig::data_directory),
      make_setting("key_directory", "",
                   "From `keys generate`; a standalone node on loopback generates its own", kPath,
                   &NodeConfig::key_directory),
      make_setting("standalone", "false",
                   "For development: no database server, no standbys and no failover", kBoolean,
                   &NodeConfig::is_standalone),
      make_setting("witness_only", "false", "Vote for the matches of other nodes, and host none",
                   kBoolean, &NodeConfig::is_witness_only),
      make_setting("failure_timeout_ms", "100", "The silence after which a replica counts as lost",
                   make_integer_parser(30, 10000, Duration(1ms)), &NodeConfig::failure_timeout),
      make_setting("drain_timeout_s", "30",
                   "A drain ends by then, unless an upload to the store progresses",
                   make_integer_parser(1, 86400, Duration(1s)), &NodeConfig::drain_timeout),
      make_setting("upgrade_timeout_s", "3600",
                   "While nodes of another build or version run, a drain waits this long for the "
                   "end of matches that it cannot move",
                   make_integer_parser(0, 7 * 86400, Duration(1s)), &NodeConfig::upgrade_timeout),
      make_setting("network.link_mbit_s", "1000",
                   "This node's outgoing bandwidth, for the metric of free match slots",
                   make_integer_parser(1, 10'000'000, std::uint64_t{1'000'000}),
                   &NodeConfig::network, &NetworkCapacity::link_rate),
      make_setting("network.match_kbit_s", "45000",
                   "What one full match sends, for the same metric",
                   make_integer_parser(1, 10'000'000, std::uint64_t{1000}), &NodeConfig::network,
                   &NetworkCapacity::match_rate),
      make_setting(
          "game.tick_timeout_ms", "1000",
          "A longer tick counts as a crash of the game; 0 sets no limit, as for a debugger",
          make_integer_parser(0, 3'600'000, Duration(1ms)), &NodeConfig::game_tick_timeout),
      make_setting("game.memory_limit_mib", "2048",
                   "The memory that one game process may allocate; 0 sets no limit",
                   make_integer_parser(0, 1 << 30, kMebibyte),
                   &NodeConfig::game_memory_limit_bytes),
      make_setting("journal.quota_mib", "16384",
                   "Above this size, the oldest replay data is deleted",
                   make_integer_parser(16, 1 << 30, kMebibyte), &NodeConfig::journal,
                   &JournalOptions::quota_bytes),
      make_setting("journal.min_free_mib", "256",
                   "With less free disk space, the node takes no replicas",
                   make_integer_parser(0, 1 << 30, kMebibyte), &NodeConfig::journal,
                   &JournalOptions::min_free_bytes),
  };
}

std::vector<NodeSetting> make_listener_settings() {
  return {
      make_setting("client.bind", "127.0.0.1:7000",
                   "UDP address for players; worker N adds N to the port", kAddress,
                   &NodeConfig::client, &UdpListenerConfig::bind_address),
      make_setting("client.advertise", "",
                   "The addresses that players send to: one, or one of IPv4 and one of IPv6 "
                   "(default: client.bind)",
                   Parser{SettingType::kTextOrList, parse_address_per_family}, &NodeConfig::client,
                   &UdpListenerConfig::advertised_addresses),
      make_setting("client.xdp_device", "",
                   "Serve players through AF_XDP on this network device; worker N takes queue N",
                   kName, &NodeConfig::client_xdp_device),
      make_setting("client.websocket", "true",
                   "Also accept players over WebSocket, on the TCP ports of client.bind, unless "
                   "its port is 0",
                   kBoolean, &NodeConfig::accepts_websockets),
      make_setting("client.certificate_file", "",
                   "PEM certificate chain; also accept wss on the WebSocket ports", kPath,
                   &NodeConfig::client_certificate_file),
      make_setting("client.key_file", "", "PEM private key of client.certificate_file", kPath,
                   &NodeConfig::client_key_file),
      make_setting("peer.bind", "127.0.0.1:7500",
                   "UDP address for other nodes; the node uses `threads` + 1 ports from this one",
                   kAddress, &NodeConfig::peer, &UdpListenerConfig::bind_address),
      make_setting("peer.advertise", "",
                   "The address that other nodes send to (default: peer.bind)",
                   Parser{SettingType::kText, parse_one_address}, &NodeConfig::peer,
                   &UdpListenerConfig::advertised_addresses),
      make_setting("api.bind", "127.0.0.1:7400",
                   "TCP address of the HTTP API, health checks and metrics", kAddress,
                   &NodeConfig::api_address),
      make_setting("api.certificate_file", "", "PEM certificate chain; turns on TLS", kPath,
                   &NodeConfig::api_certificate_file),
      make_setting("api.key_file", "", "PEM private key of api.certificate_file", kPath,
                   &NodeConfig::api_key_file),
      make_setting("api.drain_delay_s", "10",
                   "After /readyz last succeeded, a stopping node answers for this long, so that a "
                   "load balancer can remove it",
                   make_integer_parser(0, 3600, Duration(1s)), &NodeConfig::api_drain_delay),
      make_setting("api.allow_plaintext", "false",
                   "Serve a non-loopback api.bind without TLS, as behind a TLS proxy", kBoolean,
                   &NodeConfig::allows_plaintext_api),
  };
}

std::vector<NodeSetting> make_store_settings() {
  constexpr auto kStore = &NodeConfig::store;
  return {
      make_setting("store.url", "",
                   "postgresql://... or sqlite:PATH (default for a standalone node: store.sqlite "
                   "in data_directory)",
                   Parser{SettingType::kText, parse_store_url}, kStore, &StoreOptions::url),
      make_setting("store.password_file", "", "Holds the password of PostgreSQL's user", kPath,
                   kStore, &StoreOptions::password_file),
      make_setting("store.cluster_name", "tickwire",
                   "The node refuses a store that was initialized with another name", kName, kStore,
                   &StoreOptions::cluster_name),
      make_setting(
          "store.require_synchronous_standby", "true",
          "Set to false only if the database is replicated otherwise, as by a managed service",
          kBoolean, kStore, &StoreOptions::requires_synchronous_standby),
      make_setting("outbox.retention_s", "86400",
                   "How long an uploaded result stays on this node, for a restore of the store",
                   make_integer_parser(60, 365 * 86400, Duration(1s)),
                   &NodeConfig::outbox_retention),
  };
}

std::vector<NodeSetting> make_replay_settings() {
  constexpr auto kReplay = &NodeConfig::replay;
  constexpr Parser kText{SettingType::kText, parse_text};
  return {
      make_setting("replay.bucket_url", "",
                   "The S3-compatible bucket for the logs of matches: https://BUCKET.HOST or "
                   "https://HOST/BUCKET (default: no upload)",
                   kText, kReplay, &ObjectStoreOptions::bucket_url),
      make_setting("replay.credentials_file", "",
                   "Holds aws_access_key_id and aws_secret_access_key; read for each request",
                   kPath, kReplay, &ObjectStoreOptions::credentials_file),
      make_setting("replay.region", "us-east-1", "The region in the requests' signatures", kName,
                   kReplay, &ObjectStoreOptions::region),
      make_setting("replay.key_prefix", "replays", "The first components of each object's key",
                   kText, kReplay, &ObjectStoreOptions::key_prefix),
      make_setting("replay.ca_file", "",
                   "PEM certificates that verify the storage (default: the system's)", kPath,
                   kReplay, &ObjectStoreOptions::ca_file),
      make_setting("replay.allow_plaintext", "false",
                   "Allow http:// for a replay.bucket_url that is not a loopback address", kBoolean,
                   kReplay, &ObjectStoreOptions::allows_plaintext),
  };
}

}  // namespace

std::string NodeSetting::get_flag() const {
  std::string flag = "--" + key;
  std::ranges::replace_if(flag, [](char c) { return c == '.' || c == '_'; }, '-');
  return flag;
}

std::span<const NodeSetting> get_node_settings() {
  static const std::vector<NodeSetting> settings = [] {
    std::vector<NodeSetting> all = make_general_settings();
    std::ranges::move(make_listener_settings(), std::back_inserter(all));
    std::ranges::move(make_store_settings(), std::back_inserter(all));
    std::ranges::move(make_replay_settings(), std::back_inserter(all));
    return all;
  }();
  return settings;
}

}  // namespace tickwire
