#include "journal/voter_entries.h"

#include <algorithm>

namespace tickwire {
namespace {

// No voter has this id. Its entry in a snapshot is `unread_index_`.
constexpr ReplicaId kUnreadIndexId = 0;

}  // namespace

// A run that could not read a voter's entry has not changed it, so that entry is still the newest.
VoterEntries VoterEntries::read_entries(const FileSystem& files,
                                        std::span<const SegmentFile> segments) {
  VoterEntries entries = read_last_segment(files, segments);
  while (entries.unread_index_ != 0 && entries.unread_index_ < segments.back().index) {
    const auto unread =
        std::ranges::find(segments, std::exchange(entries.unread_index_, 0), &SegmentFile::index);
    if (unread != segments.end()) {
      segments = {segments.begin(), unread + 1};
      VoterEntries earlier = read_last_segment(files, segments);
      entries.entries_.merge(earlier.entries_);
      entries.unread_index_ = earlier.unread_index_;
    }
  }
  return entries;
}

VoterEntries VoterEntries::read_last_segment(const FileSystem& files,
                                             std::span<const SegmentFile> segments) {
  VoterEntries entries;
  SegmentHeader next_header;
  Bytes bytes;
  for (auto segment = segments.rbegin(); segment != segments.rend(); ++segment) {
    const Result<SegmentHeader> header = read_segment_header(files, segment->index);
    const bool has_read_error =
        !read_segment_bytes(files, segment->index, bytes).is_ok() ||
        (!header.is_ok() && header.get_status().get_code() != StatusCode::kDataLoss);
    if (has_read_error || (!header.is_ok() && find_written_size(bytes) > kSegmentHeaderBytes) ||
        segment->index < next_header.previous_index) {
      entries.segment_index_ = segment->index;
      entries.unread_index_ = has_read_error ? segments.back().index : 0;
      break;
    }
    if (!header.is_ok()) {
      continue;
    }
    const SegmentContent content = parse_segment(
        bytes, header->salt,
        next_header.previous_index == segment->index ? next_header.previous_synced_size : 0);
    const std::uint64_t corrupt_offset =
        content.corrupt_offsets.empty() ? 0 : content.corrupt_offsets.back();
    bool has_records = corrupt_offset != 0;
    for (const SegmentRecord& stored : content.records) {
      has_records |= !stored.payload.empty();
      if (const std::optional<JournalRecord> record = decode_record(stored.payload);
          record && stored.payload_offset > corrupt_offset) {
        entries.apply_record(*record, segment->index);
      }
    }
    // Otherwise the node has stopped before the snapshot was synced.
    if (has_records) {
      break;
    }
    next_header = *header;
  }
  return entries;
}

void VoterEntries::apply_record(const JournalRecord& record, SegmentIndex index) {
  if (const auto* const snapshot = std::get_if<VoterSnapshotRecord>(&record.body)) {
    entries_.clear();
    for (ByteReader reader(snapshot->entries); reader.is_ok() && !reader.get_remaining().empty();) {
      ReplicaId voter_id = 0;
      ByteSpan entry;
      read_values(reader, voter_id, entry);
      entries_[voter_id].assign(entry.begin(), entry.end());
    }
    if (const auto unread = entries_.extract(kUnreadIndexId);
        !unread || !deserialize(unread.mapped(), unread_index_)) {
      unread_index_ = 0;
    }
    segment_index_ = index;
  } else if (const auto* const voter = std::get_if<VoterEntryRecord>(&record.body)) {
    if (voter->entry.empty()) {
      entries_.erase(record.replica_id);
    } else {
      entries_[record.replica_id].assign(voter->entry.begin(), voter->entry.end());
    }
    segment_index_ = index;
  }
}

Bytes VoterEntries::encode_entries() const {
  Bytes entries;
  ByteWriter writer(entries);
  if (unread_index_ != 0) {
    write_values(writer, kUnreadIndexId, ByteSpan(serialize(unread_index_)));
  }
  for (const auto& [voter_id, entry] : entries_) {
    write_values(writer, voter_id, ByteSpan(entry));
  }
  return entries;
}

}  // namespace tickwire
