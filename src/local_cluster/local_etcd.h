// An etcd cluster of child processes on the loopback interface.
#pragma once

#include "local_cluster/port_reservation.h"
#include "local_cluster/restartable_process.h"
#include "runtime/http/http_client.h"

namespace tickwire {

struct LocalEtcdOptions {
  std::filesystem::path directory;  // For data and logs.
  std::size_t member_count = 1;
  std::vector<int> cores;
  // If it names a certificate, the members serve https with it, and require of a client a
  // certificate that `tls.ca_file` has signed.
  TlsClientOptions tls;
};

// Uses heartbeats of 50 ms and an election timeout of 500 ms.
class LocalEtcd {
 public:
  // Returns when every member has a leader.
  static Result<std::unique_ptr<LocalEtcd>> start(const LocalEtcdOptions& options);

  [[nodiscard]] const std::vector<std::string>& get_endpoints() const { return endpoints_; }
  std::vector<RestartableProcess>& get_members() { return members_; }
  Result<std::size_t> find_leader();

 private:
  explicit LocalEtcd(const TlsClientOptions& tls)
      : http_client_(tls, ConnectionPolicy::kLowLatency) {}
  Status start_members(const LocalEtcdOptions& options);

  PortReservation ports_;
  std::vector<std::string> endpoints_;
  std::vector<RestartableProcess> members_;
  HttpClient http_client_;
};

}  // namespace tickwire
