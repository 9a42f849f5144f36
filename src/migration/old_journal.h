// Finds the copies of matches in a journal directory of releases 0.2.0 to 0.4.0. Only reads.
#pragma once

#include <array>
#include <memory>

#include "journal/match_export.h"
#include "migration/old_record.h"

namespace tickwire {

// Releases 0.3.0 and 0.4.0 write these at each start. The second is read if the first is damaged.
inline constexpr std::array kOriginsNames{"origins.two", "origins.two.backup"};

// An archive file under any of its names, or a replica's log.
struct OldCopy {
  ArchiveSummary summary;  // Without the result.
  const FileSystem* files = nullptr;
  std::string file_name;  // Empty for a log.
  std::shared_ptr<const ReplicaLog> log{};
  std::uint64_t store_id = 0;  // Of the etcd under which it was written, if recorded.

  [[nodiscard]] bool is_orphaned() const { return file_name.ends_with(".orphaned"); }
  [[nodiscard]] std::string describe_location() const;
  // Returns one export for each run of intact events. The last one reaches the copy's position.
  [[nodiscard]] Result<std::vector<MatchExport>> read_events() const;
};

struct OldJournal {
  std::vector<OldCopy> copies;
  std::vector<std::pair<std::string, OldRecord>> acknowledged_records;  // With their match ids.
  // A standalone node's logs whose results were acknowledged.
  std::map<ReplicaId, AcknowledgedRange> acknowledged_logs;
  std::vector<std::string> warnings;
};

// `files` must outlive the result.
Result<OldJournal> read_old_journal(const FileSystem& files);

}  // namespace tickwire
