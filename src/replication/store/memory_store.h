#pragma once

#include <map>
#include <string>

#include "replication/store/store_transaction.h"

namespace tickwire {

// A configuration store in memory, for standalone mode, tests and the simulator. A caller models
// timeouts and late commits by choosing when to execute a request and whether to pass on the
// response. Not thread-safe.
class MemoryStore {
 public:
  // Applies `request` atomically. The response is always answered. A `limit` of 0 means no limit.
  StoreResponse execute(const StoreRequest& request);

 private:
  void apply_writes(const StoreTransaction& transaction);
  [[nodiscard]] StoreResponse list_entries(const StoreRequest& request) const;

  std::map<std::string, StoreEntry> entries_;
  Revision revision_ = 0;
};

}  // namespace tickwire
