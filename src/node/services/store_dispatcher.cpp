#include "node/services/store_dispatcher.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr Duration kMinRepeatDelay = 300ms;
constexpr Duration kMinRepeatInterval = 200ms;  // For all requests together.
constexpr int kMaxRepeatCount = 9;
constexpr std::uint64_t kRepeatFlag = std::uint64_t{1} << 63;  // In the id of a repeat.

}  // namespace

void StoreDispatcher::submit_variant(StoreRequest request, bool is_urgent, VariantCallback callback,
                                     std::optional<Duration> timeout) {
  const std::uint64_t request_id = ++last_request_id_;
  requests_.emplace(request_id,
                    PendingRequest{std::move(callback), scheduler_.get_now(), is_urgent});
  if (timeout) {
    scheduler_.run_after(*timeout, [this, request_id] {
      handle_response(request_id, Status(StatusCode::kUnavailable, "the store did not answer"));
    });
  }
  if (is_urgent) {
    schedule_repeat(request_id, request, kMaxRepeatCount);
  }
  io_.submit_store_request(request_id, std::move(request),
                           std::min(timeout.value_or(kMaxStoreQueueTime), kMaxStoreQueueTime));
}

void StoreDispatcher::schedule_repeat(std::uint64_t request_id, StoreRequest request,
                                      int remaining_count) {
  const Duration delay = std::max(kMinRepeatDelay, 2 * last_response_time_);
  scheduler_.run_after(delay, [=, this, request = std::move(request)] {
    if (!requests_.contains(request_id)) {
      return;
    }
    if (scheduler_.get_now() >= next_repeat_time_) {
      next_repeat_time_ = scheduler_.get_now() + kMinRepeatInterval;
      io_.submit_store_request(request_id | kRepeatFlag, request, /*max_queue_time=*/0s);
    }
    if (remaining_count > 1) {
      schedule_repeat(request_id, request, remaining_count - 1);
    }
  });
}

void StoreDispatcher::handle_response(std::uint64_t request_id, Result<StoreResponse> response) {
  const bool is_repeat = (request_id & kRepeatFlag) != 0;
  // Only the first attempt can fail the request.
  if (is_repeat && !response.is_ok()) {
    return;
  }
  if (const auto entry = requests_.extract(request_id & ~kRepeatFlag)) {
    const PendingRequest& request = entry.mapped();
    if (request.is_urgent && !is_repeat && response.is_ok()) {
      last_response_time_ = scheduler_.get_now() - request.submit_time;
    }
    request.callback(std::move(response));
  }
}

}  // namespace tickwire
