// The newest entry of each voter of a node. Every segment starts with a snapshot of the entries, so
// a restart reads only the last segment, and the deletion of an older one loses nothing.
#pragma once

#include <map>

#include "journal/record.h"
#include "journal/segment.h"

namespace tickwire {

class VoterEntries {
 public:
  // Omits every entry that a damaged or unreadable record may have superseded. After a read error,
  // the snapshots name the unread segment, and each later start tries again to add its entries.
  static VoterEntries read_entries(const FileSystem& files, std::span<const SegmentFile> segments);

  // Applies a synced record of segment `index`. Ignores the records of replicas.
  void apply_record(const JournalRecord& record, SegmentIndex index);
  // Returns the content of a VoterSnapshotRecord.
  [[nodiscard]] Bytes encode_entries() const;

  [[nodiscard]] const std::map<ReplicaId, Bytes>& get_entries() const { return entries_; }
  // The segment from which a restart would read the entries, or 0 if there has never been one.
  [[nodiscard]] SegmentIndex get_segment_index() const { return segment_index_; }

 private:
  // Reads the last of `segments` that has records, but not the unread segment that it may name.
  static VoterEntries read_last_segment(const FileSystem& files,
                                        std::span<const SegmentFile> segments);

  std::map<ReplicaId, Bytes> entries_;
  SegmentIndex segment_index_ = 0;
  SegmentIndex unread_index_ = 0;  // The last segment of a start that had a read error, or 0.
};

}  // namespace tickwire
