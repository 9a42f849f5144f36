// The configuration store of a production node.
#pragma once

#include <functional>

#include "replication/config_store.h"
#include "runtime/http/http_client.h"
#include "runtime/process/fault_file.h"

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

// Makes one HTTP call per attempt. StoreDispatcher chooses the member, the timeout and the repeats.
class EtcdClient final : public StoreService {
 public:
  // Runs on the client's thread after each attempt.
  using Observer = std::function<void(const Status& status, Duration latency)>;

  explicit EtcdClient(EtcdOptions options, Observer observer = {},
                      const FaultFile* faults = nullptr);

  void submit(StoreAttempt attempt, Callback callback) override;

 private:
  EtcdOptions options_;
  Observer observer_;
  const FaultFile* faults_;
  HttpClient http_client_;  // Last, so that its thread ends first.
};

}  // namespace tickwire
