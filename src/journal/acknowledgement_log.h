// The match records by which a node has learned of acknowledgements. They outlive the copies, so
// that the node can repeat an acknowledgement that a restore of the store has undone.
#pragma once

#include <vector>

#include "common/serialization.h"
#include "common/time.h"
#include "journal/file_system.h"

namespace tickwire {

struct LoggedAcknowledgement {
  std::string match_id;
  std::string record;
  std::uint64_t revision = 0;  // Of `record` in the store.
  TICKWIRE_FIELDS(match_id, record, revision)
  bool operator==(const LoggedAcknowledgement&) const = default;
};

// Writes one file per hour and run, and keeps it until it is a day old and 24 later hours have
// entries. Blocks in the file system.
class AcknowledgementLog {
 public:
  explicit AcknowledgementLog(FileSystem& files) : files_(files) {}

  // Makes `entry` durable, and deletes the files that have expired at `now`.
  Status append_entry(const LoggedAcknowledgement& entry, WallTime now);
  // Returns the entries of all runs, the oldest file first. Skips a file that is unreadable, and
  // the part of a file from its first damaged entry on.
  [[nodiscard]] std::vector<LoggedAcknowledgement> read_entries() const;

 private:
  Status start_file(std::int64_t hour);

  FileSystem& files_;
  std::unique_ptr<WritableFile> file_;
  std::int64_t file_hour_ = 0;  // Since the epoch.
};

}  // namespace tickwire
