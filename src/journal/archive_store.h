// A node's archive files, which share a directory with its journal segments.
#pragma once

#include <functional>

#include "journal/archive_file.h"
#include "journal/outbox_file.h"
#include "journal/scratch_file.h"

namespace tickwire {

struct ArchiveRecovery {
  std::vector<OutboxFile> files;  // Of the open logs.
  std::vector<std::string> errors;
  // With either of these, a log may lack its file, so the segments must be kept.
  bool has_read_error = false;
  bool has_write_error = false;
};

// Blocks in the file system. Not thread-safe, but may run beside the JournalWriter.
class ArchiveStore {
 public:
  // `files` must outlive the store. `recovery_range` is from the JournalWriter of this run.
  ArchiveStore(FileSystem& files, SegmentRange recovery_range)
      : files_(files), recovery_range_(recovery_range) {}

  [[nodiscard]] FileSystem& get_files() { return files_; }
  [[nodiscard]] const FileSystem& get_files() const { return files_; }
  // `file_id` must differ from that of every other scratch file that exists, and from 0.
  [[nodiscard]] ScratchFile make_scratch_file(std::uint64_t file_id) const {
    return {files_, recovery_range_.last, file_id};
  }
  // Both replace the file `name` atomically and durably.
  Status install_file(ScratchFile& file, const std::string& name);
  Status replace_file(const std::string& name, ByteSpan bytes);

  // Writes the outbox file of each log that earlier runs did not close, unless it exists.
  ArchiveRecovery recover_open_logs();
  // Replaces a damaged `file` with the content of its replica's log. `index` must have the
  // logs of its match. Returns kDataLoss if the log is gone, or has less than the file's header
  // states.
  Status rebuild_file(const OutboxFile& file, const JournalIndex& index);
  // Returns all events in the log of a replica of this run. Reads this run's whole journal.
  [[nodiscard]] Result<EventLog> read_journaled_events(const std::string& match_id,
                                                       ReplicaId replica_id) const;

 private:
  // `saved_tick` is used if the log records a lower one.
  Status write_log_file(const ReplicaLog& log, Tick saved_tick, bool& has_write_error);

  FileSystem& files_;
  SegmentRange recovery_range_;
};

// Work for the thread that owns the store.
using ArchiveTask = std::function<void(ArchiveStore&)>;

}  // namespace tickwire
