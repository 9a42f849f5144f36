#pragma once

#include <map>

#include "node/worker_io.h"
#include "replication/store_client.h"

namespace tickwire {

// Matches the driver's store responses to the callbacks of their requests.
class StoreDispatcher final : public StoreClient {
 public:
  explicit StoreDispatcher(WorkerIo& io) : io_(io) {}

  void submit(StoreRequest request, Callback callback) override {
    callbacks_.emplace(++last_request_id_, std::move(callback));
    io_.submit_store_request(last_request_id_, std::move(request));
  }

  void handle_response(std::uint64_t request_id, const StoreResponse& response, TimePoint now) {
    if (const auto entry = callbacks_.extract(request_id)) {
      entry.mapped()(response, now);
    }
  }

 private:
  WorkerIo& io_;
  std::uint64_t last_request_id_ = 0;
  std::map<std::uint64_t, Callback> callbacks_;
};

}  // namespace tickwire
