// Access to the store that a URL names: PostgreSQL, or a SQLite file.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/sql/store_options.h"
#include "store/store.h"

namespace tickwire {

class FaultInjector;
class FileSystem;

// Runs requests on at most two connections, each with its own thread, and reconnects after errors.
// Requests may finish in any order. Thread-safe.
class StoreClient {
 public:
  using Callback = std::function<void(Result<StoreResponse>)>;
  // Gets each request's duration, and its error if the store was unavailable.
  using Observer = std::function<void(const Status&, Duration)>;

  // If `options.store_id` is 0, the client accepts only the first store that answers. It writes the
  // id to `id_files`, if that is set; see store/store_id_file.h. Both pointers must outlive it.
  explicit StoreClient(StoreOptions options, Observer observer = {},
                       const FaultInjector* faults = nullptr, FileSystem* id_files = nullptr);
  // Interrupts the requests in progress. No callback runs afterwards.
  ~StoreClient();

  // Calls `callback` once, on one of the client's threads. The request fails without running if no
  // connection becomes free within `max_queue_time`. Once it runs, only its connection fails it.
  // With 0, the request and its callback are dropped unless a connection is idle.
  void submit(StoreRequest request, Callback callback,
              Duration max_queue_time = kMaxStoreQueueTime);
  // Blocks until the response arrives.
  Result<StoreResponse> execute(StoreRequest request);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Connects, and blocks until the response arrives.
Result<StoreResponse> execute_store_request(const StoreOptions& options, StoreRequest request);

// Creates the tables and writes the cluster's name. Succeeds if that has been done already.
Status initialize_store(const StoreOptions& options);

}  // namespace tickwire
