#pragma once

#include "replication/match_config.h"

namespace tickwire {

struct StoredConfig {
  MatchConfig config;
  Revision revision = 0;  // 0: the key does not exist.
  std::string value;      // The stored bytes. Empty if `config` is from a replica or a message.

  // Returns the `expected_value` of a write. Without `value`, it assumes this release's formatting.
  // The response to a write that fails for that reason has the stored bytes.
  [[nodiscard]] std::string get_expected_value() const {
    return value.empty() && revision != 0 ? format_match_config(config) : value;
  }

  TICKWIRE_FIELDS(config, revision)
};

// Reads the response to a get of the match's key. The error is kNotFound, kUnavailable or
// kDataLoss.
Result<StoredConfig> parse_stored_config(const std::string& match_id,
                                         const StoreResponse& response);

}  // namespace tickwire
