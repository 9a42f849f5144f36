#include "local_cluster/local_etcd.h"

#include <fmt/format.h>

#include "common/error.h"
#include "runtime/etcd/etcd_protocol.h"

namespace tickwire {
namespace {

constexpr Duration kStatusTimeout = 200ms;

std::string get_member_name(std::size_t index) { return fmt::format("etcd-{}", index); }

ChildProcessOptions make_member_options(const LocalEtcdOptions& options, std::size_t index,
                                        const std::string& client_url,
                                        const std::vector<std::string>& peer_urls) {
  std::vector<std::string> initial_members;
  initial_members.reserve(peer_urls.size());
  for (const std::string& url : peer_urls) {
    initial_members.push_back(get_member_name(initial_members.size()) + "=" + url);
  }
  const std::string name = get_member_name(index);
  std::vector<std::string> arguments{
      "etcd",
      "--name=" + name,
      "--data-dir=" + (options.directory / name).string(),
      "--listen-client-urls=" + client_url,
      "--advertise-client-urls=" + client_url,
      "--listen-peer-urls=" + peer_urls[index],
      "--initial-advertise-peer-urls=" + peer_urls[index],
      fmt::format("--initial-cluster={}", fmt::join(initial_members, ",")),
      "--heartbeat-interval=50",
      "--election-timeout=500",
      "--pre-vote=true",
      "--auto-compaction-retention=5m",
      "--snapshot-count=10000",  // etcd 3.4 otherwise keeps 100,000 log entries in memory.
  };
  if (!options.tls.certificate_file.empty()) {
    arguments.insert(
        arguments.end(),
        {"--client-cert-auth=true", "--trusted-ca-file=" + options.tls.ca_file,
         "--cert-file=" + options.tls.certificate_file, "--key-file=" + options.tls.key_file});
  }
  return {std::move(arguments), options.directory / (name + ".log"), options.cores};
}

}  // namespace

Result<std::unique_ptr<LocalEtcd>> LocalEtcd::start(const LocalEtcdOptions& options) {
  std::unique_ptr<LocalEtcd> etcd(new LocalEtcd(options.tls));
  TICKWIRE_RETURN_IF_ERROR(etcd->start_members(options));
  for (std::size_t index = 0; index < options.member_count; ++index) {
    TICKWIRE_RETURN_IF_ERROR(etcd->members_[index].wait_until_ready(get_member_name(index), [&] {
      const auto status = fetch_etcd_status(etcd->http_client_, etcd->endpoints_[index], 1s);
      return status.is_ok() && status->has_leader;
    }));
  }
  return etcd;
}

Status LocalEtcd::start_members(const LocalEtcdOptions& options) {
  const Result<std::uint16_t> first_port = ports_.reserve_ports(2 * options.member_count);
  TICKWIRE_RETURN_IF_ERROR(first_port);
  const char* const scheme = options.tls.certificate_file.empty() ? "http" : "https";
  std::vector<std::string> peer_urls;
  for (std::size_t index = 0; index < options.member_count; ++index) {
    endpoints_.push_back(fmt::format("{}://127.0.0.1:{}", scheme, *first_port + 2 * index));
    peer_urls.push_back(fmt::format("http://127.0.0.1:{}", *first_port + 2 * index + 1));
  }
  for (std::size_t index = 0; index < options.member_count; ++index) {
    members_.emplace_back(make_member_options(options, index, endpoints_[index], peer_urls));
    TICKWIRE_RETURN_IF_ERROR(members_.back().restart());
  }
  return {};
}

Result<std::size_t> LocalEtcd::find_leader() {
  for (std::size_t index = 0; index < endpoints_.size(); ++index) {
    const auto status = fetch_etcd_status(http_client_, endpoints_[index], kStatusTimeout);
    if (status.is_ok() && status->is_leader) {
      return index;
    }
  }
  return Status(StatusCode::kUnavailable, "no etcd member is the leader");
}

}  // namespace tickwire
