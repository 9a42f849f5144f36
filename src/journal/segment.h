// The byte format of a journal segment: a header, and then checksummed records. docs/journals.md
// describes it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "journal/file_system.h"

namespace tickwire {

// Version 2 adds the records of voters.
inline constexpr std::uint32_t kJournalFormatVersion = 2;
inline constexpr std::size_t kSegmentHeaderBytes = 48;
inline constexpr std::size_t kRecordHeaderBytes = 20;

// Increases with each segment of a directory, from 1.
using SegmentIndex = std::uint64_t;

// Inclusive.
struct SegmentRange {
  SegmentIndex first = 0;
  SegmentIndex last = ~SegmentIndex{0};
};

[[nodiscard]] std::string make_segment_name(SegmentIndex index);

struct SegmentFile {
  SegmentIndex index = 0;
  std::uint64_t size = 0;
};

// Returns the segments in order, and ignores other files.
Result<std::vector<SegmentFile>> list_segments(const FileSystem& files);

struct SegmentHeader {
  // Random. It enters each record's checksum, so that no payload can imitate a record.
  std::uint64_t salt = 0;
  // The last segment that the node wrote to, or 0, and how much of it is known to be synced.
  SegmentIndex previous_index = 0;
  std::uint64_t previous_synced_size = 0;
  // No replica that was open at the time has a record in an earlier segment.
  SegmentIndex oldest_open_index = 0;
  std::uint32_t format_version = kJournalFormatVersion;
};

[[nodiscard]] Bytes encode_segment_header(const SegmentHeader& header);
// Returns kDataLoss if the header is incomplete, corrupt or of another format version.
Result<SegmentHeader> read_segment_header(const FileSystem& files, SegmentIndex index);

// Fills the first kRecordHeaderBytes of `record`; the payload follows them. The record will be at
// `offset` in a segment whose first `synced_size` bytes are durable when it is written.
void seal_record(std::span<std::byte> record, std::uint64_t salt, std::uint64_t offset,
                 std::uint64_t synced_size);

struct SegmentRecord {
  std::uint64_t payload_offset = 0;
  ByteSpan payload;
};

struct SegmentContent {
  std::vector<SegmentRecord> records;  // Those with valid checksums, before the torn tail.
  // Where invalid or missing bytes start that an interrupted write cannot explain.
  std::vector<std::uint64_t> corrupt_offsets;
  std::uint64_t synced_size = 0;  // The highest that a record or the caller states.
  std::uint64_t torn_bytes = 0;
};

// Replaces `output` with the whole segment.
Status read_segment_bytes(const FileSystem& files, SegmentIndex index, Bytes& output);

// Returns the size without trailing zeros. A file system may pad or preallocate a segment.
[[nodiscard]] std::size_t find_written_size(ByteSpan bytes);

// `synced_size` is what a later segment's header says about this one, or 0. The bytes before
// `start_offset`, which must be that of a record, are ignored.
[[nodiscard]] SegmentContent parse_segment(ByteSpan bytes, std::uint64_t salt,
                                           std::uint64_t synced_size,
                                           std::uint64_t start_offset = kSegmentHeaderBytes);

}  // namespace tickwire
