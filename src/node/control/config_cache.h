// Recently read match records, so that routing a request does not usually involve the store.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "node/worker_context.h"

namespace tickwire {

struct StoredConfig {
  MatchConfig config;
  Revision revision = 0;
};

class ConfigCache {
 public:
  explicit ConfigCache(WorkerContext& context) : context_(context) {}

  // Returns the last record that was read, however old, or null.
  [[nodiscard]] const StoredConfig* find_config(const std::string& match_id) const;
  // Reads the record as of some time after this call. Simultaneous reads of one match share a store
  // request. The error is kNotFound, kUnavailable or kDataLoss.
  void read_config(const std::string& match_id, Callback<const Result<StoredConfig>&> callback);

 private:
  using Callbacks = std::vector<Callback<const Result<StoredConfig>&>>;

  void start_read(const std::string& match_id);
  void store_config(const std::string& match_id, const StoredConfig& stored);

  WorkerContext& context_;
  std::map<std::string, StoredConfig> configs_;
  // Has a key for each read in flight, with the callers that wait for the next one.
  std::map<std::string, Callbacks> waiting_callbacks_;
};

}  // namespace tickwire
