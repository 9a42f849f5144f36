// A second record, outside the segments, that a log has been made into an archive file. Without it,
// a damaged close record makes a standalone node recover a result that was acknowledged.
#pragma once

#include "journal/recovered_logs.h"

namespace tickwire {

// Blocks in the file system.
class ClosedLogList {
 public:
  static constexpr std::size_t kMaxFileEntryCount = 4096;

  explicit ClosedLogList(FileSystem& files) : files_(files) {}

  // Makes `entry` durable. It is kept at least as long as any segment that exists now.
  Status append_entry(const RecoveredLog& entry);
  // Removes the `logs` that an entry covers whole. Skips a file that is unreadable, and the part of
  // a file from its first damaged entry on.
  void erase_closed_logs(std::vector<ReplicaLog>& logs) const;

 private:
  Status start_file();

  FileSystem& files_;
  std::unique_ptr<WritableFile> file_;
  std::size_t file_entry_count_ = 0;
};

}  // namespace tickwire
