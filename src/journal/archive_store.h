// A node's archive files, which share a directory with its journal segments.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "journal/acknowledgement_log.h"
#include "journal/archive_file.h"
#include "journal/archive_origins.h"
#include "journal/closed_log_list.h"
#include "journal/lost_copy_cache.h"
#include "journal/scratch_file.h"

namespace tickwire {

struct ArchiveRecovery {
  std::vector<std::string> match_ids;  // Of all archive files, also the corrupt ones.
  std::vector<std::string> corruptions;
  std::vector<std::string> corrupt_match_ids;  // Of the files with kCorruptSuffix.
  bool is_complete = true;  // Otherwise the segments must be kept for the next run.
};

struct PartialRecovery {
  std::vector<std::string> match_ids;  // Of all archive files and open logs.
  std::set<std::string>
      open_log_match_ids;  // The recovery may still write or replace their copies.
};

// Blocks in the file system. Not thread-safe, but may run beside the JournalWriter.
class ArchiveStore {
 public:
  // `files` must outlive the store. `recovery_range` is from the JournalWriter of this run.
  ArchiveStore(FileSystem& files, SegmentRange recovery_range)
      : files_(files), recovery_range_(recovery_range) {}

  // Writes a copy of every replica that earlier runs did not close. Repeat it after an error.
  // With `skips_unreadable_files`, a read error counts as corruption, and leaves it incomplete.
  Result<ArchiveRecovery> recover_copies(bool skips_unreadable_files = false);
  // True once `recover_copies` has succeeded without skipping a file.
  [[nodiscard]] bool is_recovery_complete() const { return is_recovery_complete_; }
  // Returns what is known after `recover_copies` has failed with `skips_unreadable_files`.
  [[nodiscard]] Result<PartialRecovery> get_partial_recovery() const;
  // Durably records that new copies belong to the store of `attachment`, and returns the stores of
  // the existing copies. Repeat the call after an error.
  Result<ArchiveOrigins> attach_to_store(const StoreAttachment& attachment);

  // `file_id` must differ from that of every other scratch file that exists, and from 0.
  [[nodiscard]] ScratchFile make_scratch_file(std::uint64_t file_id) const {
    return {files_, recovery_range_.last, file_id};
  }
  [[nodiscard]] const FileSystem& get_files() const { return files_; }
  AcknowledgementLog& get_acknowledgement_log() { return acknowledgement_log_; }
  LostCopyCache& get_lost_copy_cache() { return lost_copy_cache_; }
  // Returns all events in the log of a replica of this run. Reads this run's whole journal.
  [[nodiscard]] Result<EventLog> read_journaled_events(const std::string& match_id,
                                                       ReplicaId replica_id) const;

  // Installs the archive in `file` as the match's durable copy, unless the existing copy is intact
  // and at least as new, and removes `file`. Returns kDataLoss if `file` is corrupt or of another
  // match. Changes nothing if the existing copy cannot be read. If the newer of the two lacks
  // events that the older has, they are merged; if that is not possible, the older becomes an
  // orphaned file. An existing copy of another match with the same id becomes a displaced file,
  // which gets its name back once that is free: at the next start, or when the new copy is
  // orphaned.
  Status commit_copy(const std::string& match_id, ScratchFile& file);
  // Returns the paths of the files that `commit_copy` has orphaned since the last call. A later
  // merge includes their events if it closes the gap.
  std::vector<std::string> take_unmerged_paths(const std::string& match_id);
  // For a match whose id has been reused: renames `file` to an orphaned file, which no node reads
  // or deletes, and returns its path.
  Result<std::string> commit_orphaned_copy(const std::string& match_id, ReplicaId replica_id,
                                           ScratchFile& file);
  // Renames the existing copy of `summary` to an orphaned file, and returns its path. Returns
  // kUnavailable if the copy has been replaced since `summary` was read.
  Result<std::string> orphan_copy(const ArchiveSummary& summary);
  [[nodiscard]] Result<ArchiveReader> open_copy(const std::string& match_id) const;
  // Reads the whole copy. A corrupt one is renamed to *.corrupt, and kDataLoss is returned.
  Result<ArchiveSummary> verify_copy(const std::string& match_id);
  // Replaces the match's *.corrupt file with a copy from export_corrupt_copy, or returns its error.
  // The corrupt file becomes an orphaned file unless the new copy is known to have all its events.
  Status rebuild_copy(const std::string& match_id);
  // Renames the match's *.corrupt file to an orphaned file.
  Status orphan_corrupt_file(const std::string& match_id);
  Status read_bytes(const std::string& match_id, std::uint64_t offset, std::size_t size,
                    Bytes& output) const;
  // Durably records that no recovery must make the match's existing copy again.
  Status record_closed_log(const std::string& match_id);
  // Does nothing, and returns false, if the copy has been replaced since `summary` was read.
  Result<bool> remove_copy(const ArchiveSummary& summary);
  // The same for the file `name`, with a `summary` from ArchiveReader::read_summary.
  bool remove_damaged_copy(const std::string& name, const ArchiveSummary& summary);

 private:
  // Returns false if a read error has prevented it.
  Result<bool> recover_log(const ReplicaLog& log, std::vector<std::string>& corruptions);
  Status install_copy(const std::string& match_id, ScratchFile& file);
  Status restore_displaced_copies();
  // Orphans the file `name`, which has the copy with `summary`, unless an equal one is orphaned.
  Status orphan_unmerged_copy(const std::string& name, const ArchiveSummary& summary);
  // Renames `file` durably.
  Status install_file(ScratchFile& file, const std::string& name);
  Status replace_file(const std::string& name, ByteSpan bytes);

  FileSystem& files_;
  SegmentRange recovery_range_;
  bool is_recovery_complete_ = false;
  AcknowledgementLog acknowledgement_log_{files_};
  ClosedLogList closed_logs_{files_};
  LostCopyCache lost_copy_cache_{files_};
  std::set<std::string> open_log_match_ids_;                        // Of earlier runs.
  std::map<std::string, std::vector<std::string>> unmerged_paths_;  // By match id.
};

// Work for the thread that owns the store.
using ArchiveTask = std::function<void(ArchiveStore&)>;

}  // namespace tickwire
