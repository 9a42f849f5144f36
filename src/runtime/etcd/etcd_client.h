// The configuration store of a production node.
#pragma once

#include <functional>
#include <mutex>

#include "replication/store/config_store.h"
#include "runtime/etcd/cluster_selector.h"
#include "runtime/etcd/etcd_protocol.h"
#include "runtime/etcd/status_refresher.h"
#include "runtime/process/fault_injector.h"

namespace tickwire {

// Serves StoreAttempts from any thread. `callback` runs exactly once, on any thread.
class StoreService {
 public:
  using Callback = std::function<void(StoreResponse)>;

  virtual ~StoreService() = default;
  virtual void submit(StoreAttempt attempt, Callback callback) = 0;
};

struct EtcdOptions {
  std::vector<std::string> endpoints;  // Such as "https://10.0.0.1:2379". At least one.
  std::string key_prefix = "/tickwire/";
  TlsClientOptions tls;
  Duration request_timeout = 200ms;  // StoreOptions::resend_delay.
};

struct EtcdHealth {
  Status alarm;   // An error while etcd refuses writes, so that no match can start or fail over.
  Status access;  // An error while no member that has a leader answers.
};

// Makes one HTTP call per attempt. StoreDispatcher chooses the member, the timeout and the repeats.
// An attempt at a member of another etcd cluster fails.
class EtcdClient final : public StoreService {
 public:
  // Runs on the client's thread after each attempt.
  using Observer = std::function<void(const Status& status, Duration latency)>;

  explicit EtcdClient(EtcdOptions options, Observer observer = {},
                      const FaultInjector* faults = nullptr);

  void submit(StoreAttempt attempt, Callback callback) override;

  // Asks each member for its status every few seconds. That also keeps a connection to each open
  // and its address current, so that a failover waits for neither a TLS handshake nor DNS. Attempts
  // wait until the first probes have selected the cluster.
  void start_probes();
  // Thread-safe. Has no error until the probes find one.
  [[nodiscard]] EtcdHealth get_health() const;

 private:
  using Completion = std::function<void(const Result<StoreResponse>&)>;

  // Runs on the client's thread.
  void send_attempt(const StoreAttempt& attempt, TimePoint deadline, const Completion& finish);
  void schedule_injected_timeout(TimePoint deadline, const Completion& finish);
  void record_cluster_id(std::size_t member_index, std::optional<std::uint64_t> cluster_id);
  [[nodiscard]] bool is_selection_pending() const;
  [[nodiscard]] Status check_cluster(std::size_t member_index) const;
  void schedule_probe(std::size_t member_index, TimePoint time);
  void request_status(std::size_t member_index,
                      std::function<void(const Result<EtcdMemberStatus>&)> callback);
  void refresh_alarms(const StoreAttempt& attempt, TimePoint now);
  void record_status(std::size_t member_index, const Result<EtcdMemberStatus>& status);

  EtcdOptions options_;
  Observer observer_;
  const FaultInjector* faults_;
  mutable std::mutex mutex_;
  std::vector<EtcdHealth> member_healths_;
  std::vector<TimePoint> status_times_;             // When each of `member_healths_` was recorded.
  std::vector<StatusRefresher> status_refreshers_;  // By member. Only for the client's thread.
  ClusterSelector cluster_selector_;
  HttpClient http_client_;  // Last, so that its thread ends first.
};

}  // namespace tickwire
