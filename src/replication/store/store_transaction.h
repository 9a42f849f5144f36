// A request for one key, with its guards and its companion, in the terms of an etcd transaction.
#pragma once

#include "replication/store/config_store.h"

namespace tickwire {

// The writes apply if all comparisons hold. The reads follow in either case.
struct StoreTransaction {
  struct Read {
    std::string key;
    bool has_value = true;
  };
  // Fails if the key does not exist.
  struct ValueComparison {
    std::string key;
    std::string value;
  };

  std::vector<KeyRevision> comparisons;
  std::optional<ValueComparison> value_comparison;
  std::vector<KeyWrite> writes;
  std::vector<Read> reads;
};

// False if `request` is a single read of a key or a range.
[[nodiscard]] bool needs_transaction(const StoreRequest& request);

// Requires that `request` is not a kList.
[[nodiscard]] StoreTransaction make_transaction(const StoreRequest& request,
                                                const std::string& key_prefix = {});

// Returns the answer to `request`, given all the entries that it has read.
[[nodiscard]] StoreResponse make_response(const StoreRequest& request,
                                          std::vector<StoreEntry> entries);

}  // namespace tickwire
