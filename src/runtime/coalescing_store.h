#pragma once

#include <map>
#include <mutex>

#include "runtime/etcd_client.h"

namespace tickwire {

// Keeps at most one of several equal requests in flight, so that callers who repeat a slow request
// do not multiply the load that makes it slow. The others wait for it, and then share one new
// request: each response is therefore from after its call.
class CoalescingStore final : public StoreService {
 public:
  // `store` must not run a callback inside its `submit`.
  explicit CoalescingStore(std::unique_ptr<StoreService> store) : store_(std::move(store)) {}
  ~CoalescingStore() override;

  void submit(StoreRequest request, Callback callback) override;

 private:
  void send_request(const StoreRequest& request, std::vector<Callback> callbacks);
  // Returns the callers that must go unanswered instead, because the destructor runs.
  std::vector<Callback> send_waiting_requests(const StoreRequest& request);

  std::mutex mutex_;
  std::map<StoreRequest, std::vector<Callback>> waiting_callbacks_;  // By request in flight.
  bool is_stopping_ = false;
  std::unique_ptr<StoreService> store_;  // Last, so that its callbacks find the other members.
};

}  // namespace tickwire
