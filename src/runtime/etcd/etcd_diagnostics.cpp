#include <algorithm>
#include <map>

#include "runtime/etcd/etcd_protocol.h"
#include "runtime/http/json_mapping.h"
#include "runtime/process/diagnostics.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

constexpr Duration kRequestTimeout = 1s;
constexpr int kMaxElectionTimeoutMs = 500;

// etcd has no API for its settings, but publishes its command line. Returns nullopt if the flag is
// not there: it then has its default, or comes from the environment or a file.
std::optional<std::string> find_flag(const Json& command_line, const std::string& flag) {
  std::optional<std::string> value;
  bool is_value_next = false;
  for (const Json& element : command_line) {
    const std::string argument = element.is_string() ? element.get<std::string>() : "";
    if (std::exchange(is_value_next, argument == flag)) {
      value = argument;
    } else if (argument.starts_with(flag + "=")) {
      value = argument.substr(flag.size() + 1);
    }
  }
  return value;
}

Finding check_version(const EtcdMemberStatus& status) {
  const std::vector<std::string> parts = split_text(status.version + ".", '.');
  const std::pair version(std::atoi(parts[0].c_str()), std::atoi(parts[1].c_str()));
  const bool is_supported = version >= std::pair(3, 4);
  return {is_supported ? Severity::kOk : Severity::kError, "etcd_version",
          quote_text(status.version) + (is_supported ? "" : " is older than 3.4")};
}

Finding check_health(const EtcdMemberStatus& status) {
  if (!status.alarms.empty()) {
    return {Severity::kError, "etcd_health",
            "refuses writes, because it has the alarm " + quote_text(status.alarms.front())};
  }
  return {status.has_leader ? Severity::kOk : Severity::kError, "etcd_health",
          status.has_leader ? "has a leader and no alarm" : "has no leader"};
}

Finding check_election_timeout(const Json& command_line) {
  const std::optional<std::string> text = find_flag(command_line, "--election-timeout");
  const int timeout_ms = text ? std::atoi(text->c_str()) : 0;
  const std::string state = text ? fmt::format("the election timeout is {} ms", timeout_ms)
                                 : "--election-timeout is not among its flags (default: 1000 ms)";
  if (text && timeout_ms <= kMaxElectionTimeoutMs) {
    return {Severity::kOk, "etcd_timeouts", state};
  }
  return {Severity::kWarning, "etcd_timeouts",
          state +
              "; if the leader can fail together with a node, a failover within 2 s needs "
              "--heartbeat-interval=50 --election-timeout=500"};
}

Finding check_compaction(HttpClient& client, const std::string& endpoint,
                         const Json& command_line) {
  const std::string retention =
      find_flag(command_line, "--auto-compaction-retention").value_or("0");
  if (retention != "0") {
    return {Severity::kOk, "etcd_compaction", "the retention is " + quote_text(retention)};
  }
  const HttpReply reply = client.call({.method = "POST",
                                       .url = endpoint + "/v3/kv/range",
                                       .body = R"({"key":"AA==","revision":"1"})",
                                       .timeout = kRequestTimeout});
  if (reply.body.find("compacted") != std::string::npos) {
    return {Severity::kOk, "etcd_compaction", "old revisions have been compacted"};
  }
  return {
      Severity::kWarning, "etcd_compaction",
      "no compaction is visible, so the database will fill; set --auto-compaction-retention=1h"};
}

// Separate clusters would each accept a takeover. Servers that were started alone with the default
// peer URL have equal ids, as two addresses of one member do.
std::optional<Finding> compare_members(const EtcdMemberStatus& status,
                                       const std::map<std::string, EtcdMemberStatus>& others) {
  for (const auto& [endpoint, other] : others) {
    if (other.cluster_id != status.cluster_id) {
      return Finding{
          Severity::kError, "etcd_cluster",
          fmt::format("is in another cluster than {}, so a match could get two primaries",
                      endpoint)};
    }
    if (other.member_id == status.member_id) {
      return Finding{Severity::kWarning, "etcd_cluster",
                     fmt::format("has the same member id as {}; if these are two servers, they are "
                                 "separate clusters, and a match could get two primaries",
                                 endpoint)};
    }
  }
  return std::nullopt;
}

std::vector<Finding> diagnose_member(HttpClient& client, const std::string& endpoint,
                                     const Result<EtcdMemberStatus>& status) {
  if (!status.is_ok()) {
    return {{Severity::kError, "etcd_health", status.get_status().get_message()}};
  }
  const HttpReply reply =
      client.call({.url = endpoint + "/debug/vars", .timeout = kRequestTimeout});
  const Json variables = Json::parse(reply.body, nullptr, false);
  const Json command_line = variables.contains("cmdline") ? variables["cmdline"] : Json::array();
  return {check_health(*status), check_version(*status), check_election_timeout(command_line),
          check_compaction(client, endpoint, command_line)};
}

}  // namespace

std::vector<Finding> diagnose_etcd(const EtcdOptions& options) {
  HttpClient client(options.tls, ConnectionPolicy::kLowLatency);
  std::vector<Finding> findings;
  std::map<std::string, EtcdMemberStatus> members;
  for (const std::string& endpoint : options.endpoints) {
    const Result<EtcdMemberStatus> status = fetch_etcd_status(client, endpoint, kRequestTimeout);
    std::vector<Finding> member_findings = diagnose_member(client, endpoint, status);
    if (status.is_ok()) {
      if (std::optional<Finding> conflict = compare_members(*status, members)) {
        member_findings.push_back(*std::move(conflict));
      }
      members.emplace(endpoint, *status);
    }
    for (Finding& finding : member_findings) {
      finding.message = endpoint + ": " + finding.message;
      findings.push_back(std::move(finding));
    }
  }
  if (options.endpoints.size() < 3) {
    findings.push_back({Severity::kWarning, "etcd_members",
                        fmt::format("etcd.endpoints lists {} of the 3 members that it takes to "
                                    "fail over while one is down",
                                    options.endpoints.size())});
  }
  return findings;
}

}  // namespace tickwire
