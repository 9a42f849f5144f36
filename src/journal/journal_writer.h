// Appends the records of all replicas of a node to one log, so that one fsync commits them all.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "common/endpoints.h"
#include "common/entropy.h"
#include "journal/voter_entries.h"

namespace tickwire {

struct JournalOptions {
  std::uint64_t segment_bytes = std::uint64_t{64} << 20;
  // Above this size or with less free space, the oldest segments that no open replica needs are
  // deleted. The journal is unhealthy if that leaves less free space, but not above the quota.
  std::uint64_t quota_bytes = std::uint64_t{16} << 30;
  std::uint64_t min_free_bytes = std::uint64_t{256} << 20;
};

// Blocks in the file system. Not thread-safe. Never changes a file of an earlier run.
class JournalWriter {
 public:
  // `files` must outlive the writer. Draws from `entropy` only during this call. Fails only if
  // `options` is invalid or the directory cannot be read: on a full disk, the writer opens and is
  // unhealthy.
  static Result<std::unique_ptr<JournalWriter>> open(FileSystem& files, JournalOptions options,
                                                     EntropySource& entropy);
  ~JournalWriter();

  // Buffers a record from encode_record. Performs no I/O.
  void append(ByteSpan record);
  // Writes and syncs all buffered records. After an error they stay buffered, and the next call
  // writes them again, to a new segment. While the writer is unhealthy, call it about every 100 ms
  // even if nothing is buffered, so that it notices a recovery. Unless `reads_free_space`, a
  // healthy writer assumes that only its own writes have used space since it last read that.
  Status commit(bool reads_free_space = true);
  // Makes the next commit start a new segment.
  void close_segment() { file_.reset(); }
  // Records that synced records of segment `index` are gone. `cause` names the file.
  void report_data_loss(SegmentIndex index, const Status& cause);
  // True while the log of a running replica may have a gap after `report_data_loss`. Its later
  // records are useless then, and must not count as durable. The gap is gone when the replica has
  // been closed, or has a new start record.
  [[nodiscard]] bool has_damaged_log() const { return oldest_running_index_ <= lost_index_; }

  // The first so many appended records are durable.
  [[nodiscard]] std::uint64_t get_durable_record_count() const { return durable_record_count_; }
  [[nodiscard]] std::size_t get_buffered_bytes() const { return buffer_.size(); }
  // An error after a failed commit, while the disk is short of space, and while a log is damaged.
  [[nodiscard]] const Status& get_health() const { return health_; }
  [[nodiscard]] bool is_healthy() const { return health_.is_ok(); }
  // True while disk space is low and an open replica prevents the deletion of the oldest segment. A
  // new start record of that replica releases the segment. Also true while a log is damaged, and
  // while the open replicas need most of the quota.
  [[nodiscard]] bool needs_trim() const { return needs_trim_; }
  // The segments in which earlier runs may have left replicas open. See kEarlierRunsId.
  [[nodiscard]] SegmentRange get_recovery_range() const { return recovery_range_; }
  // By voter id. Those of earlier runs are durable once a commit of this run has succeeded.
  [[nodiscard]] const std::map<ReplicaId, Bytes>& get_voter_entries() const {
    return voter_entries_.get_entries();
  }
  // The size of all segments.
  [[nodiscard]] std::uint64_t get_disk_bytes() const;
  // In order, with their synced sizes.
  [[nodiscard]] const std::deque<SegmentFile>& get_segments() const { return segments_; }
  // Returns the first segment that an open replica needs, or the maximum index if none is open.
  [[nodiscard]] SegmentIndex find_oldest_open_index() const;

 private:
  JournalWriter(FileSystem& files, JournalOptions options, std::uint64_t salt);

  void adopt_segments(const std::vector<SegmentFile>& segments);
  Status write_buffered_records();
  Status start_segment();
  // Returns the number of bytes that it has written and synced after the header.
  Result<std::uint64_t> write_voter_snapshot(WritableFile& file, SegmentIndex index,
                                             std::uint64_t salt);
  // Writes and syncs the records that fit the segment, and at least one.
  Status write_batch();
  Status write_marker();
  void abandon_segment();
  void track_record(ByteSpan record);
  void update_oldest_running_index();
  // Returns the oldest segment that the recovery of earlier runs does not need, or the end if that
  // is the last segment or has the voters' entries.
  [[nodiscard]] std::deque<SegmentFile>::const_iterator find_deletion_candidate() const;
  Status check_free_space();
  [[nodiscard]] bool is_free_space_low() const;
  [[nodiscard]] bool is_quota_reserve_used() const;
  // Returns an error if the disk is still short of space, or a deletion failed.
  Status delete_expired_segments();

  FileSystem& files_;
  JournalOptions options_;
  Random salt_source_;
  std::deque<SegmentFile> segments_;
  SegmentIndex next_index_ = 1;
  SegmentRange recovery_range_{.last = 0};
  std::map<ReplicaId, SegmentIndex> open_replica_indices_;  // The first segment that each needs.
  std::map<ReplicaId, SegmentIndex>
      history_indices_;  // Where the history of its next start begins.
  // Like find_oldest_open_index, but without the replicas of earlier runs.
  SegmentIndex oldest_running_index_ = ~SegmentIndex{0};
  VoterEntries voter_entries_;
  std::optional<std::uint64_t> free_bytes_;  // Empty if it has to be read again.

  // The last segment that the node has written to. `file_` is null after an error.
  std::unique_ptr<WritableFile> file_;
  SegmentIndex file_index_ = 0;
  std::uint64_t file_salt_ = 0;
  std::uint64_t synced_size_ = 0;
  std::uint64_t size_limit_ = 0;  // `segment_bytes` more than the snapshot of the voters.
  // Set when the recovery completes. The next run takes its recovery range from the last header,
  // so without a new one it would scan the same segments again.
  bool is_header_outdated_ = false;

  Bytes buffer_;  // Each record follows room for its header.
  std::vector<std::size_t> record_sizes_;
  std::uint64_t durable_record_count_ = 0;
  Status health_;
  SegmentIndex lost_index_ = 0;  // The last segment that has lost records.
  Status data_loss_;
  bool needs_trim_ = false;
};

}  // namespace tickwire
