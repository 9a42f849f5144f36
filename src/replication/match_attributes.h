// What a match's record says about it for the backend. No decision reads it.
#pragma once

#include "replication/match_config.h"

namespace tickwire {

struct MatchAttributes {
  WallTime creation_time;  // The epoch in the record of an earlier release.
  MatchLabels labels;

  TICKWIRE_FIELDS(creation_time, labels)
};

// The attributes follow the game crashes in MatchConfig::extension.
[[nodiscard]] Bytes make_record_extension(const MatchAttributes& attributes);
[[nodiscard]] MatchAttributes read_match_attributes(const MatchConfig& config);

}  // namespace tickwire
