// Matches the store's responses with the callbacks of their requests.
#pragma once

#include <map>

#include "node/services/scheduler.h"
#include "node/services/service_io.h"

namespace tickwire {

inline constexpr Duration kStoreResponseTimeout = 3s;

class StoreDispatcher {
 public:
  StoreDispatcher(ServiceIo& io, Scheduler& scheduler) : io_(io), scheduler_(scheduler) {}

  // Calls `callback` once, after returning: with the response, with the store's error, or with
  // kUnavailable after `timeout`. A request that failed with kUnavailable may still take effect.
  // An urgent request is sent again while it has no response, since its connection may be silent.
  template <bool kIsUrgent = false, class Request>
  void submit(Request request, std::function<void(Result<typename Request::Response>)> callback,
              Duration timeout = kStoreResponseTimeout) {
    submit_variant(
        std::move(request), kIsUrgent,
        [callback = std::move(callback)](Result<StoreResponse> response) {
          if (response.is_ok()) {
            callback(std::get<typename Request::Response>(*std::move(response)));
          } else {
            callback(response.get_status());
          }
        },
        timeout);
  }

  void handle_response(std::uint64_t request_id, Result<StoreResponse> response);

 private:
  using VariantCallback = std::function<void(Result<StoreResponse>)>;

  void submit_variant(StoreRequest request, bool is_urgent, VariantCallback callback,
                      Duration timeout);
  void schedule_repeat(std::uint64_t request_id, StoreRequest request);

  ServiceIo& io_;
  Scheduler& scheduler_;
  std::uint64_t last_request_id_ = 0;
  TimePoint next_repeat_time_ = TimePoint::min();
  std::map<std::uint64_t, VariantCallback> callbacks_;
};

}  // namespace tickwire
