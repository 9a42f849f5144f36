// A match record as releases 0.2.0 to 0.4.0 stored it, in etcd and in *.twk files.
#pragma once

#include "replication/match_config.h"

namespace tickwire {

// The part of a match that the backend could read when it acknowledged the result.
struct AcknowledgedRange {
  LogPosition position{~Term{0}, ~Tick{0}};
  EventSequence first_event = 1;

  TICKWIRE_FIELDS(position, first_event)
};

struct OldRecord {
  MatchConfig config;  // Its incarnation is 0 if a release before 0.4.0 wrote it.
  std::optional<AcknowledgedRange> acknowledged_range;
  // For each member whose node has written its archive file: a position that contains its log.
  // Another replica's longer copy may have replaced that file.
  std::map<ReplicaId, LogPosition> archived_positions{};
  std::vector<LogPosition> listed_positions{};  // Of all copies that the record lists.
};

// Returns kDataLoss for malformed `text`.
Result<OldRecord> parse_old_record(std::string_view text);
// Returns 0 for a claim without an incarnation.
Result<Incarnation> parse_old_claim(std::string_view text);

}  // namespace tickwire
