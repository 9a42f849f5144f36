// Matches the store's responses with the callbacks of their requests.
#pragma once

#include <map>

#include "node/services/scheduler.h"
#include "node/services/service_io.h"

namespace tickwire {

class StoreDispatcher {
 public:
  StoreDispatcher(ServiceIo& io, Scheduler& scheduler) : io_(io), scheduler_(scheduler) {}

  // Calls `callback` once, after returning, with the response or with the error of the store's
  // client. A request that failed with kUnavailable may still take effect. `timeout` is for a read
  // that the caller can do without: it then gets kUnavailable, and a queued request is dropped.
  // An urgent request that is overdue also runs on an idle connection, since its own may be silent.
  template <bool kIsUrgent = false, class Request>
  void submit(Request request, std::function<void(Result<typename Request::Response>)> callback,
              std::optional<Duration> timeout = std::nullopt) {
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
  struct PendingRequest {
    VariantCallback callback;
    TimePoint submit_time;
    bool is_urgent = false;
  };

  void submit_variant(StoreRequest request, bool is_urgent, VariantCallback callback,
                      std::optional<Duration> timeout);
  void schedule_repeat(std::uint64_t request_id, StoreRequest request, int remaining_count);

  ServiceIo& io_;
  Scheduler& scheduler_;
  std::uint64_t last_request_id_ = 0;
  TimePoint next_repeat_time_ = TimePoint::min();
  Duration last_response_time_{};  // Of the last urgent request that succeeded without a repeat.
  std::map<std::uint64_t, PendingRequest> requests_;
};

}  // namespace tickwire
