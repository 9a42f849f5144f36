// The newest entry of each voter of a node. Every segment starts with a snapshot of the entries, so
// a restart reads only the last segment, and the deletion of an older one loses nothing.
#pragma once

#include <map>

#include "journal/record.h"
#include "journal/segment.h"

namespace tickwire {

class VoterEntries {
 public:
  // Omits every entry that a damaged or unreadable record may have superseded.
  static VoterEntries read_entries(const FileSystem& files, std::span<const SegmentFile> segments);

  // Applies a synced record of segment `index`. Ignores the records of replicas.
  void apply_record(const JournalRecord& record, SegmentIndex index);
  // Returns the content of a VoterSnapshotRecord.
  [[nodiscard]] Bytes encode_entries() const;

  [[nodiscard]] const std::map<ReplicaId, Bytes>& get_entries() const { return entries_; }
  // The segment from which a restart would read the entries, or 0 if there has never been one.
  [[nodiscard]] SegmentIndex get_segment_index() const { return segment_index_; }

 private:
  std::map<ReplicaId, Bytes> entries_;
  SegmentIndex segment_index_ = 0;
};

}  // namespace tickwire
