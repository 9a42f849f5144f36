// A node's archive files, which share a directory with its journal segments.
#pragma once

#include <functional>

#include "journal/archive_file.h"
#include "journal/archive_origins.h"

namespace tickwire {

struct ArchiveRecovery {
  std::vector<std::string> match_ids;  // Of all archive files.
  std::vector<std::string> corruptions;
};

// Blocks in the file system. Not thread-safe, but may run beside the JournalWriter.
class ArchiveStore {
 public:
  // `files` must outlive the store. `recovery_range` is from the JournalWriter of this run.
  ArchiveStore(FileSystem& files, SegmentRange recovery_range)
      : files_(files), recovery_range_(recovery_range) {}

  // Writes a copy of every replica that earlier runs did not close. Repeat it after an error.
  Result<ArchiveRecovery> recover_copies();
  // Makes it durable that further copies belong to the store of `attachment`, and returns the
  // stores of the earlier ones. Repeat it after an error.
  Result<ArchiveOrigins> attach_to_store(const StoreAttachment& attachment);

  // Makes `bytes`, from encode_archive, the match's durable copy, unless that is as new and intact.
  // Returns kDataLoss if `bytes` is corrupt or of another match. Changes nothing if the existing
  // copy cannot be read.
  Status write_copy(const std::string& match_id, ByteSpan bytes);
  // For a match whose id another match has taken: writes a file that no node reads or deletes, and
  // returns its path.
  Result<std::string> write_orphaned_copy(const std::string& match_id, ReplicaId replica_id,
                                          ByteSpan bytes);
  // Turns the copy into such a file.
  Result<std::string> orphan_copy(const ArchiveSummary& summary);
  [[nodiscard]] Result<ArchiveReader> open_copy(const std::string& match_id) const;
  // Reads the whole copy. A corrupt one is renamed to *.corrupt, and kDataLoss is returned.
  Result<ArchiveSummary> verify_copy(const std::string& match_id);
  Status read_bytes(const std::string& match_id, std::uint64_t offset, std::size_t size,
                    Bytes& output) const;
  // Does nothing, and returns false, if the copy has been replaced since `summary` was read.
  Result<bool> remove_copy(const ArchiveSummary& summary);

 private:
  Status write_temporary_file(ByteSpan bytes);
  Status replace_file(const std::string& name, ByteSpan bytes);

  FileSystem& files_;
  SegmentRange recovery_range_;
};

// Work for the thread that owns the store.
using ArchiveTask = std::function<void(ArchiveStore&)>;

}  // namespace tickwire
