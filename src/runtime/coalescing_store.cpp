#include "runtime/coalescing_store.h"

namespace tickwire {

CoalescingStore::~CoalescingStore() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
}

void CoalescingStore::submit(StoreRequest request, Callback callback) {
  const std::scoped_lock lock(mutex_);
  if (const auto [entry, is_first] = waiting_callbacks_.try_emplace(request); is_first) {
    send_request(request, {std::move(callback)});
  } else {
    entry->second.push_back(std::move(callback));
  }
}

void CoalescingStore::send_request(const StoreRequest& request, std::vector<Callback> callbacks) {
  store_->submit(request,
                 [this, request, callbacks = std::move(callbacks)](const StoreResponse& response) {
                   for (const Callback& callback : callbacks) {
                     callback(response);
                   }
                   for (const Callback& callback : send_waiting_requests(request)) {
                     callback({});
                   }
                 });
}

std::vector<StoreService::Callback> CoalescingStore::send_waiting_requests(
    const StoreRequest& request) {
  const std::scoped_lock lock(mutex_);
  std::vector<Callback> callbacks = std::exchange(waiting_callbacks_.at(request), {});
  if (callbacks.empty() || is_stopping_) {
    waiting_callbacks_.erase(request);
    return callbacks;
  }
  send_request(request, std::move(callbacks));
  return {};
}

}  // namespace tickwire
