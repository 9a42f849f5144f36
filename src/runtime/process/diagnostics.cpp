#include "runtime/process/diagnostics.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <unistd.h>

#include <algorithm>

#include "common/error.h"
#include "common/histogram.h"
#include "runtime/disk/disk_file_system.h"
#include "runtime/disk/key_directory.h"
#include "runtime/network/udp_socket.h"
#include "runtime/network/xdp/xdp_channel.h"
#include "runtime/process/api_server_options.h"
#include "runtime/process/layout_check.h"
#include "runtime/system/cpu_affinity.h"
#include "store/store_id_file.h"
#include "transport/gcm_cipher.h"

namespace tickwire {
namespace {

constexpr int kSyncSampleCount = 100;
constexpr Duration kMaxSyncSamplingTime = 2s;
// An event waits for an fsync, and one tick at 60 ticks/s takes 16.7 ms.
constexpr double kMaxSyncLatencyMs = 10;

Finding make_finding(std::string check, const Status& error) {
  return {Severity::kError, std::move(check), error.get_message()};
}

Finding check_keys(const std::filesystem::path& directory) {
  const Result<Keyring> keyring = load_keyring(directory);
  const Status status =
      keyring.is_ok() ? load_api_credentials(directory).get_status() : keyring.get_status();
  if (!status.is_ok()) {
    return make_finding("keys", status);
  }
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const auto permissions = entry.status(error).permissions();
    if ((permissions & std::filesystem::perms::others_read) != std::filesystem::perms::none) {
      return {Severity::kWarning, "keys", "every user can read " + entry.path().string()};
    }
  }
  return {Severity::kOk, "keys",
          fmt::format("the current key id is {}", keyring->get_current_id())};
}

// Binds port 0, because a running node has the configured ports.
Finding check_addresses(const NodeConfig& config) {
  for (const auto& [key, address] : {std::pair("client.bind", config.client.bind_address),
                                     std::pair("peer.bind", config.peer.bind_address),
                                     std::pair("api.bind", config.api_address)}) {
    Address probe_address = address;
    probe_address.port = 0;
    if (const Result<UdpSocket> socket = UdpSocket::open(probe_address); !socket.is_ok()) {
      return {Severity::kError, "addresses",
              fmt::format("{} is {}, but must be an address of this machine: {}", key,
                          to_string(address), socket.get_status().get_message())};
    }
  }
  if (!config.is_standalone && config.peer.bind_address.is_loopback() &&
      !config.client.bind_address.is_loopback()) {
    return {Severity::kWarning, "addresses",
            fmt::format("peer.bind is {}, so nodes on other machines cannot reach this one",
                        to_string(config.peer.bind_address))};
  }
  return {Severity::kOk, "addresses",
          "client.bind, peer.bind and api.bind are addresses of this machine"};
}

// Checks the first certificate of the chain `pem`.
Status validate_validity_period(const std::string& pem, const std::string& setting) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr), X509_free);
  if (certificate == nullptr) {
    return {StatusCode::kInvalidArgument, setting + " has no PEM certificate"};
  }
  if (X509_cmp_current_time(X509_get0_notAfter(certificate.get())) < 0) {
    return {StatusCode::kFailedPrecondition, setting + " has expired; renew it"};
  }
  if (X509_cmp_current_time(X509_get0_notBefore(certificate.get())) > 0) {
    return {StatusCode::kFailedPrecondition,
            setting + " is not valid yet; check this machine's clock"};
  }
  return {};
}

// Starts a server on a free loopback port, which validates the certificate as the node's would.
Status validate_api_certificate(const NodeConfig& config) {
  Result<HttpServerOptions> options = load_api_server_options(config);
  TICKWIRE_RETURN_IF_ERROR(options);
  options->bind_address = make_loopback_address(0);
  const Result<std::unique_ptr<HttpServer>> server = HttpServer::bind(std::move(*options));
  TICKWIRE_RETURN_IF_ERROR(server);
  TICKWIRE_RETURN_IF_ERROR((*server)->start([](const HttpRequest&, const HttpResponder&) {}));
  const Result<std::string> pem = read_file(config.api_certificate_file);
  TICKWIRE_RETURN_IF_ERROR(pem);
  return validate_validity_period(*pem, "api.certificate_file");
}

Finding check_client_certificate(const NodeConfig& config) {
  const Result<TlsIdentity> tls = load_client_tls_identity(config);
  const Status status = tls.is_ok()
                            ? validate_validity_period(tls->certificate, "client.certificate_file")
                            : tls.get_status();
  return status.is_ok() ? Finding{Severity::kOk, "client_certificate",
                                  "client.certificate_file matches client.key_file"}
                        : make_finding("client_certificate", status);
}

Finding check_api_certificate(const NodeConfig& config) {
  const Status status = validate_api_certificate(config);
  return status.is_ok() ? Finding{Severity::kOk, "api_certificate",
                                  "api.certificate_file matches api.key_file"}
                        : make_finding("api_certificate", status);
}

Finding check_socket_buffer(const UdpSocket& socket, int option, std::string_view limit_name) {
  int doubled_bytes = 0;  // The kernel reports twice the size that it granted.
  socklen_t size = sizeof doubled_bytes;
  getsockopt(socket.get_descriptor(), SOL_SOCKET, option, &doubled_bytes, &size);
  if (doubled_bytes / 2 >= kServerSocketBufferBytes) {
    return {Severity::kOk, "socket_buffers",
            fmt::format("{} allows {} bytes", limit_name, kServerSocketBufferBytes)};
  }
  return {Severity::kWarning, "socket_buffers",
          fmt::format("{} is {}, so bursts lose datagrams; set it to {}", limit_name,
                      doubled_bytes / 2, kServerSocketBufferBytes)};
}

Finding check_gso(const UdpSocket& socket) {
  SendBatch batch;
  batch.add_datagram(socket.get_local_address(), kMaxDatagramBytes);
  batch.add_datagram(socket.get_local_address(), kMaxDatagramBytes);
  batch.flush(socket);
  if (batch.is_gso_enabled() && batch.get_counters().dropped_datagram_count == 0) {
    return {Severity::kOk, "udp_gso",
            "the kernel supports it; the metric tickwire_gso_enabled covers the network device"};
  }
  return {Severity::kWarning, "udp_gso", "the kernel refuses it, so sending costs more CPU time"};
}

Finding check_af_xdp(const NodeConfig& config) {
  const Status status = check_xdp_support(config.client_xdp_device, config.thread_count);
  return status.is_ok()
             ? Finding{Severity::kOk, "af_xdp",
                       fmt::format(
                           "{} has a queue for each worker, and this process may use AF_XDP",
                           config.client_xdp_device)}
             : make_finding("af_xdp", status);
}

Finding check_cores(std::size_t thread_count) {
  const std::size_t core_count = get_allowed_cores().size();
  return {
      thread_count <= core_count ? Severity::kOk : Severity::kWarning, "cores",
      fmt::format("threads is {}, and this process may use {} cores", thread_count, core_count)};
}

// Appends to an unnamed file, which leaves nothing behind.
Result<Histogram> measure_sync_latency(const std::filesystem::path& directory) {
  const FileDescriptor file(open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    return make_system_error("cannot create a file in " + directory.string());
  }
  Histogram latencies_ms;
  const Bytes block(4096);
  const TimePoint deadline = read_monotonic_clock() + kMaxSyncSamplingTime;
  for (int sample = 0; sample < kSyncSampleCount && read_monotonic_clock() < deadline; ++sample) {
    const TimePoint start_time = read_monotonic_clock();
    TICKWIRE_RETURN_IF_ERROR(write_all(file, block, directory));
    if (fdatasync(file.get()) != 0) {
      return make_system_error("cannot fsync a file in " + directory.string());
    }
    latencies_ms.record(to_milliseconds(read_monotonic_clock() - start_time));
  }
  return latencies_ms;
}

Finding check_sync_latency(const std::filesystem::path& directory) {
  const Result<Histogram> latencies_ms = measure_sync_latency(directory);
  if (!latencies_ms.is_ok()) {
    return make_finding("fsync_latency", latencies_ms.get_status());
  }
  const double tail_ms = latencies_ms->get_percentile(0.99);
  const bool is_fast = tail_ms <= kMaxSyncLatencyMs;
  return {is_fast ? Severity::kOk : Severity::kWarning, "fsync_latency",
          fmt::format("p50 {:.2f} ms and p99 {:.2f} ms in {}{}", latencies_ms->get_percentile(0.5),
                      tail_ms, directory.string(), is_fast ? "" : "; events wait that long")};
}

Finding check_disk_space(const std::filesystem::path& directory, const JournalOptions& journal) {
  const Result<std::uint64_t> free_bytes = DiskFileSystem(directory).get_free_bytes();
  if (!free_bytes.is_ok()) {
    return make_finding("disk_space", free_bytes.get_status());
  }
  return {*free_bytes >= journal.min_free_bytes ? Severity::kOk : Severity::kError, "disk_space",
          fmt::format("{} MiB are free; journal.min_free_mib is {}", *free_bytes >> 20,
                      journal.min_free_bytes >> 20)};
}

// The node creates its data directory, so it may not exist yet.
std::filesystem::path find_existing_ancestor(const std::filesystem::path& path) {
  std::filesystem::path ancestor = std::filesystem::absolute(path);
  for (std::error_code error; !std::filesystem::exists(ancestor, error) && !error;) {
    ancestor = ancestor.parent_path();
  }
  return ancestor;
}

}  // namespace

std::string_view to_string(Severity severity) {
  constexpr std::array<std::string_view, 3> kNames{"ok", "warning", "error"};
  return kNames.at(static_cast<std::size_t>(severity));
}

std::vector<Finding> diagnose_node(const NodeConfig& config) {
  // Without cipher support, `check_keys` would abort.
  if (const Status status = check_cipher_support(); !status.is_ok()) {
    return {make_finding("processor", status)};
  }
  std::vector<Finding> findings;
  if (!config.is_standalone) {
    const Result<StoreId> store_id =
        read_store_id_file(DiskFileSystem(get_journal_directory(config.data_directory)));
    StoreOptions store = config.store;
    store.store_id = store_id.is_ok() ? *store_id : 0;
    findings = diagnose_store(store);
    if (std::ranges::count(findings, Severity::kError, &Finding::severity) == 0) {
      findings.push_back(check_cluster_layout(config.store));
    }
  }
  if (!config.key_directory.empty()) {
    findings.push_back(check_keys(config.key_directory));
  }
  if (!config.api_certificate_file.empty()) {
    findings.push_back(check_api_certificate(config));
  }
  if (!config.client_certificate_file.empty()) {
    findings.push_back(check_client_certificate(config));
  }
  findings.push_back(check_addresses(config));
  if (const Result<UdpSocket> socket = UdpSocket::open(make_loopback_address(0)); socket.is_ok()) {
    findings.push_back(check_socket_buffer(*socket, SO_RCVBUF, "net.core.rmem_max"));
    findings.push_back(check_socket_buffer(*socket, SO_SNDBUF, "net.core.wmem_max"));
    findings.push_back(check_gso(*socket));
  } else {
    findings.push_back(make_finding("socket_buffers", socket.get_status()));
  }
  if (!config.client_xdp_device.empty()) {
    findings.push_back(check_af_xdp(config));
  }
  const std::filesystem::path directory =
      find_existing_ancestor(get_journal_directory(config.data_directory));
  findings.insert(findings.end(), {check_cores(config.thread_count), check_sync_latency(directory),
                                   check_disk_space(directory, config.journal)});
  return findings;
}

}  // namespace tickwire
