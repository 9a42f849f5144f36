// The configuration store of a production node.
#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "replication/config_store.h"
#include "runtime/http_client.h"
#include "runtime/node_faults.h"

namespace tickwire {

// Serves StoreRequests from any thread. `callback` runs exactly once, on any thread.
class StoreService {
 public:
  using Callback = std::function<void(StoreResponse)>;

  virtual ~StoreService() = default;
  virtual void submit(StoreRequest request, Callback callback) = 0;
};

struct EtcdOptions {
  std::vector<std::string> endpoints;  // Such as "https://10.0.0.1:2379". At least one.
  std::string key_prefix = "/tickwire/";
  TlsClientOptions tls;
  // A request that meets a leader failure hangs for seconds, and a repeated one succeeds as soon as
  // the election is over. So the timeout is short. It grows to 1 s while etcd is slower than that.
  Duration request_timeout = 200ms;
};

// Stays with the member that answered last, and avoids a silent one until it answers a probe. A
// request that is slow and safe to duplicate also goes to a second member (journal/etcd-client.md).
class EtcdClient final : public StoreService {
 public:
  // Runs on the client's thread after each request.
  using Observer = std::function<void(const Status& status, Duration latency)>;

  explicit EtcdClient(EtcdOptions options, Observer observer = {},
                      const FaultFile* faults = nullptr);

  void submit(StoreRequest request, Callback callback) override;

 private:
  struct Member {
    bool is_suspect = false;
    bool is_probe_pending = false;
  };
  struct Attempt {
    StoreRequest request;
    Callback callback;  // Null once the outcome is decided.
    TimePoint start_time;
    TimePoint deadline;
    std::size_t member_index = 0;  // Of the latest call.
    std::size_t pending_call_count = 0;
    std::size_t refused_connection_count = 0;
  };

  void start_attempt(const std::shared_ptr<Attempt>& attempt);
  void send_hedged_call(const std::shared_ptr<Attempt>& attempt);
  void send_call(const std::shared_ptr<Attempt>& attempt, std::size_t member_index);
  void handle_reply(const std::shared_ptr<Attempt>& attempt, std::size_t member_index,
                    const HttpReply& reply);
  void complete_attempt(Attempt& attempt, std::vector<StoreEntry> entries);
  void fail_attempt(Attempt& attempt, const Status& status, TimePoint response_time);
  std::size_t select_member(std::size_t first_index);
  void probe_member(std::size_t member_index);
  [[nodiscard]] Duration get_timeout() const;

  EtcdOptions options_;
  Observer observer_;
  const FaultFile* faults_;
  // Used only on the thread of `http_client_`.
  std::vector<Member> members_;
  std::size_t preferred_index_ = 0;
  std::size_t pending_call_count_ = 0;
  Duration last_success_latency_{};
  std::optional<TimePoint> first_failure_time_;  // Since the last success.
  Duration failing_duration_{};
  HttpClient http_client_;  // Last, so that its thread ends first.
};

}  // namespace tickwire
