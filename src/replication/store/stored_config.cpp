#include "replication/store/stored_config.h"

#include "common/error.h"

namespace tickwire {

Result<StoredConfig> parse_stored_config(const std::string& match_id,
                                         const StoreResponse& response) {
  TICKWIRE_RETURN_IF_ERROR(response.get_status());
  if (response.entries.empty()) {
    return make_error(StatusCode::kNotFound, R"(match "{}" does not exist)", match_id);
  }
  Result<MatchConfig> config = parse_match_config(response.entries.front().value);
  TICKWIRE_RETURN_IF_ERROR(config);
  return StoredConfig{*std::move(config), response.entries.front().revision,
                      response.entries.front().value};
}

}  // namespace tickwire
