// Appends the records of all replicas of a node to one log, so that one fsync commits them all.
#pragma once

#include <memory>

#include "common/entropy.h"
#include "journal/file_system.h"

namespace tickwire {

struct JournalOptions {
  std::uint64_t segment_bytes = std::uint64_t{64} << 20;
  // Above this size, the oldest segments that no live replica needs are deleted.
  std::uint64_t quota_bytes = std::uint64_t{16} << 30;
  // With less free space, segments are deleted as above; if that is not enough, the journal is
  // unhealthy.
  std::uint64_t min_free_bytes = std::uint64_t{256} << 20;
};

// Blocks in the file system. Not thread-safe. Never changes a file of an earlier run.
class JournalWriter {
 public:
  // `files` must outlive the writer. Draws from `entropy` only during this call. Fails only if the
  // directory cannot be read: on a full disk, the writer opens and is unhealthy.
  static Result<std::unique_ptr<JournalWriter>> open(FileSystem& files, JournalOptions options,
                                                     EntropySource& entropy);
  ~JournalWriter();

  // Buffers a record from encode_record. Performs no I/O.
  void append(ByteSpan record);
  // Writes and syncs all buffered records. After an error they stay buffered, and the next call
  // writes them again, to a new segment. While the writer is unhealthy, call it about every 100 ms
  // even if nothing is buffered, so that it notices a recovery.
  Status commit();

  // The first so many appended records are durable.
  [[nodiscard]] std::uint64_t get_durable_record_count() const;
  [[nodiscard]] std::size_t get_buffered_bytes() const;
  // False after a failed commit, and while the disk is short of space.
  [[nodiscard]] bool is_healthy() const;
  // The size of all segments.
  [[nodiscard]] std::uint64_t get_disk_bytes() const;

 private:
  class Implementation;
  explicit JournalWriter(std::unique_ptr<Implementation> implementation);
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickwire
