// Dates a match that has no row, for a comparison with the prune watermark.
#pragma once

#include "replication/match_attributes.h"

namespace tickwire {

// Outcome recovery can abort a match long after it was given up and pruned, so the `end_time` of
// that abort does not count. Returns the epoch for a `record` that is not final.
inline WallTime get_prune_time(const MatchConfig& record) {
  if (record.abort_cause != AbortCause::kQuorumLost) {
    return record.end_time;
  }
  const WallTime creation_time = read_match_attributes(record).creation_time;
  return creation_time == WallTime() ? record.end_time : creation_time;
}

}  // namespace tickwire
