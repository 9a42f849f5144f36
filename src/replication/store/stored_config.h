#pragma once

#include "replication/match_config.h"

namespace tickwire {

struct StoredConfig {
  MatchConfig config;
  Revision revision = 0;  // 0: the key does not exist.
  TICKWIRE_FIELDS(config, revision)
};

// Reads the response to a get of the match's key. The error is kNotFound, kUnavailable or
// kDataLoss.
Result<StoredConfig> parse_stored_config(const std::string& match_id,
                                         const StoreResponse& response);

}  // namespace tickwire
