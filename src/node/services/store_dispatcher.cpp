#include "node/services/store_dispatcher.h"

namespace tickwire {

void StoreDispatcher::submit_variant(StoreRequest request, VariantCallback callback,
                                     Duration timeout) {
  const std::uint64_t request_id = ++last_request_id_;
  callbacks_.emplace(request_id, std::move(callback));
  scheduler_.run_after(timeout, [this, request_id] {
    handle_response(request_id, Status(StatusCode::kUnavailable, "the store did not answer"));
  });
  io_.submit_store_request(request_id, std::move(request));
}

void StoreDispatcher::handle_response(std::uint64_t request_id, Result<StoreResponse> response) {
  if (const auto entry = callbacks_.extract(request_id)) {
    entry.mapped()(std::move(response));
  }
}

}  // namespace tickwire
