// Recently read match records, so that routing a request does not usually involve the store.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "node/worker/match_table.h"
#include "replication/store/stored_config.h"

namespace tickwire {

class ConfigCache {
 public:
  ConfigCache(WorkerContext& context, const MatchTable& matches)
      : context_(context), matches_(matches) {}

  // Returns the record that a local replica knows, or the last that was read, however old, or null.
  [[nodiscard]] const MatchConfig* find_config(const std::string& match_id) const;
  // Reads the record as of some time after this call. Simultaneous reads of one match share a store
  // request. The error is kNotFound, kUnavailable or kDataLoss.
  void read_config(const std::string& match_id, Callback<const Result<StoredConfig>&> callback);
  // For a match without a record. Passes `not_found`, or kUnavailable if the match may exist.
  void confirm_absence(const std::string& match_id, const Status& not_found,
                       Callback<Status> callback);
  // Records the members that the primary of an unknown match has reported.
  void add_summary(const MatchSummary& summary);

 private:
  using Callbacks = std::vector<Callback<const Result<StoredConfig>&>>;

  void start_read(const std::string& match_id);
  void store_config(const std::string& match_id, const StoredConfig& stored);

  WorkerContext& context_;
  const MatchTable& matches_;
  std::map<std::string, StoredConfig> configs_;
  // Has a key for each read in flight, with the callers that wait for the next one.
  std::map<std::string, Callbacks> waiting_callbacks_;
};

}  // namespace tickwire
