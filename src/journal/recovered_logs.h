// A recovery that skips an unreadable file is repeated by each later run of the node. This list
// keeps those runs from recovering a log again, whose result may be acknowledged by then.
#pragma once

#include <vector>

#include "journal/journal_reader.h"

namespace tickwire {

inline constexpr const char* kRecoveredLogsName = "recovered.twr";

struct RecoveredLog {
  ReplicaId replica_id = 0;
  LogPosition position;
  EventSequence first_event = 1;

  TICKWIRE_FIELDS(replica_id, position, first_event)
  bool operator==(const RecoveredLog&) const = default;
};

[[nodiscard]] Bytes encode_recovered_logs(const std::vector<RecoveredLog>& logs);
// Returns an empty list if the file is missing, unreadable or corrupt.
[[nodiscard]] std::vector<RecoveredLog> read_recovered_logs(const FileSystem& files);

}  // namespace tickwire
