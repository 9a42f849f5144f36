#include "node/services/store_dispatcher.h"

namespace tickwire {
namespace {

constexpr Duration kRepeatDelay = 300ms;
// For all requests together, so that repeats do not lengthen the queue of a slow store.
constexpr Duration kMinRepeatInterval = 200ms;

}  // namespace

void StoreDispatcher::submit_variant(StoreRequest request, bool is_urgent, VariantCallback callback,
                                     Duration timeout) {
  const std::uint64_t request_id = ++last_request_id_;
  callbacks_.emplace(request_id, std::move(callback));
  scheduler_.run_after(timeout, [this, request_id] {
    handle_response(request_id, Status(StatusCode::kUnavailable, "the store did not answer"));
  });
  if (is_urgent) {
    schedule_repeat(request_id, request);
  }
  io_.submit_store_request(request_id, std::move(request));
}

void StoreDispatcher::schedule_repeat(std::uint64_t request_id, StoreRequest request) {
  scheduler_.run_after(kRepeatDelay, [this, request_id, request = std::move(request)] {
    if (!callbacks_.contains(request_id)) {
      return;
    }
    if (scheduler_.get_now() >= next_repeat_time_) {
      next_repeat_time_ = scheduler_.get_now() + kMinRepeatInterval;
      io_.submit_store_request(request_id, request);
    }
    schedule_repeat(request_id, request);
  });
}

void StoreDispatcher::handle_response(std::uint64_t request_id, Result<StoreResponse> response) {
  if (const auto entry = callbacks_.extract(request_id)) {
    entry.mapped()(std::move(response));
  }
}

}  // namespace tickwire
