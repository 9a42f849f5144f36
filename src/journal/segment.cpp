#include "journal/segment.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>

#include "common/byte_stream.h"
#include "common/error.h"

namespace tickwire {
namespace {

constexpr std::string_view kMagic = "TWJL";
constexpr std::string_view kNamePrefix = "journal-";
// The smallest unit that a disk writes atomically.
constexpr std::uint64_t kSectorBytes = 512;

struct RecordHeader {
  std::uint32_t payload_size = 0;
  std::uint32_t synced_size = 0;
  std::uint64_t payload_checksum = 0;
};
static_assert(sizeof(RecordHeader) + sizeof(std::uint32_t) == kRecordHeaderBytes);

std::uint64_t compute_checksum(ByteSpan bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::uint32_t compute_header_checksum(const RecordHeader& header, std::uint64_t salt,
                                      std::uint64_t offset) {
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(&header, sizeof header, salt + offset));
}

std::optional<RecordHeader> parse_record_header(ByteSpan bytes, std::uint64_t salt,
                                                std::uint64_t offset) {
  ByteReader reader(bytes.subspan(offset));
  const RecordHeader header{reader.read_fixed<std::uint32_t>(), reader.read_fixed<std::uint32_t>(),
                            reader.read_fixed<std::uint64_t>()};
  const auto checksum = reader.read_fixed<std::uint32_t>();
  if (!reader.is_ok() || header.synced_size < kSegmentHeaderBytes || header.synced_size > offset ||
      checksum != compute_header_checksum(header, salt, offset)) {
    return std::nullopt;
  }
  return header;
}

// Returns whether an interrupted write explains the invalid record at `offset`. Such a write leaves
// each sector either complete, or with the zeros that it had, or past the end of the file.
bool may_be_torn(ByteSpan bytes, std::uint64_t salt, std::uint64_t offset) {
  if (offset + kRecordHeaderBytes > bytes.size()) {
    return true;
  }
  const std::optional<RecordHeader> header = parse_record_header(bytes, salt, offset);
  const std::uint64_t end = offset + kRecordHeaderBytes + (header ? header->payload_size : 0);
  if (end > bytes.size()) {
    return true;
  }
  while (offset < end) {
    const std::uint64_t size =
        std::min(kSectorBytes - offset % kSectorBytes, bytes.size() - offset);
    if (find_written_size(bytes.subspan(offset, size)) == 0) {
      return true;
    }
    offset += size;
  }
  return false;
}

}  // namespace

std::string make_segment_name(SegmentIndex index) {
  return fmt::format("{}{:012}.twj", kNamePrefix, index);
}

Result<std::vector<SegmentFile>> list_segments(const FileSystem& files) {
  const auto infos = files.list_files();
  TICKWIRE_RETURN_IF_ERROR(infos);
  std::vector<SegmentFile> segments;
  for (const auto& [name, size] : *infos) {
    SegmentIndex index = 0;
    if (name.starts_with(kNamePrefix)) {
      std::from_chars(name.data() + kNamePrefix.size(), name.data() + name.size(), index);
    }
    if (index != 0 && name == make_segment_name(index)) {
      segments.push_back({index, size});
    }
  }
  return segments;
}

Bytes encode_segment_header(const SegmentHeader& header) {
  Bytes bytes;
  bytes.reserve(kSegmentHeaderBytes);
  ByteWriter writer(bytes);
  writer.write_bytes(to_byte_span(kMagic));
  writer.write_fixed(header.format_version);
  for (const std::uint64_t field : {header.salt, header.previous_index, header.previous_synced_size,
                                    header.oldest_open_index}) {
    writer.write_fixed(field);
  }
  writer.write_fixed(compute_checksum(bytes));
  return bytes;
}

Result<SegmentHeader> read_segment_header(const FileSystem& files, SegmentIndex index) {
  const std::string name = make_segment_name(index);
  Bytes bytes;
  TICKWIRE_RETURN_IF_ERROR(files.read_file(name, 0, kSegmentHeaderBytes, bytes));
  ByteReader reader(bytes);
  const bool has_magic = to_string_view(reader.read_bytes(kMagic.size())) == kMagic;
  const auto version = reader.read_fixed<std::uint32_t>();
  if (has_magic && version > kJournalFormatVersion) {
    return make_error(StatusCode::kDataLoss,
                      "{}, offset 0: the format version is {}; this build reads up to {}",
                      files.get_path(name), version, kJournalFormatVersion);
  }
  const SegmentHeader header{reader.read_fixed<std::uint64_t>(), reader.read_fixed<std::uint64_t>(),
                             reader.read_fixed<std::uint64_t>(), reader.read_fixed<std::uint64_t>(),
                             version};
  if (encode_segment_header(header) != bytes) {
    return make_error(StatusCode::kDataLoss, "{}, offset 0: the segment header is corrupt",
                      files.get_path(name));
  }
  return header;
}

void seal_record(std::span<std::byte> record, std::uint64_t salt, std::uint64_t offset,
                 std::uint64_t synced_size) {
  const ByteSpan payload = record.subspan(kRecordHeaderBytes);
  const RecordHeader header{static_cast<std::uint32_t>(payload.size()),
                            static_cast<std::uint32_t>(synced_size), compute_checksum(payload)};
  const std::uint32_t checksum = compute_header_checksum(header, salt, offset);
  std::memcpy(record.data(), &header, sizeof header);
  std::memcpy(&record[sizeof header], &checksum, sizeof checksum);
}

Status read_segment_bytes(const FileSystem& files, SegmentIndex index, Bytes& output) {
  return files.read_file(make_segment_name(index), 0, std::numeric_limits<std::uint32_t>::max(),
                         output);
}

std::size_t find_written_size(ByteSpan bytes) {
  constexpr std::array<std::byte, 256> kZeros{};
  std::size_t size = bytes.size();
  while (size >= kZeros.size() &&
         std::memcmp(&bytes[size - kZeros.size()], kZeros.data(), kZeros.size()) == 0) {
    size -= kZeros.size();
  }
  while (size > 0 && bytes[size - 1] == std::byte{0}) {
    --size;
  }
  return size;
}

SegmentContent parse_segment(ByteSpan bytes, std::uint64_t salt, std::uint64_t synced_size,
                             std::uint64_t start_offset) {
  SegmentContent content;
  std::vector<std::uint64_t> invalid_offsets;
  std::uint64_t valid_end = start_offset;
  const std::uint64_t written_size = find_written_size(bytes);
  for (std::uint64_t offset = valid_end; offset < written_size;) {
    const std::optional<RecordHeader> header = parse_record_header(bytes, salt, offset);
    if (!header) {
      ++offset;
      continue;
    }
    synced_size = std::max<std::uint64_t>(synced_size, header->synced_size);
    const std::uint64_t payload_offset = offset + kRecordHeaderBytes;
    ByteReader reader(bytes.subspan(payload_offset));
    const ByteSpan payload = reader.read_bytes(header->payload_size);
    if (reader.is_ok() && compute_checksum(payload) == header->payload_checksum) {
      if (offset != valid_end) {
        invalid_offsets.push_back(valid_end);
      }
      content.records.push_back({payload_offset, payload});
      valid_end = payload_offset + payload.size();
    }
    offset = payload_offset + header->payload_size;
  }
  invalid_offsets.push_back(valid_end);

  // The sectors of an unsynced write reach the disk in any order, so valid records can follow the
  // first invalid byte of a torn tail. They are cut with it.
  const auto tail = std::ranges::find_if(invalid_offsets, [&](std::uint64_t offset) {
    return offset >= synced_size && may_be_torn(bytes, salt, offset);
  });
  content.synced_size = synced_size;
  content.corrupt_offsets.assign(invalid_offsets.begin(), tail);
  if (tail != invalid_offsets.end() && *tail < written_size) {
    content.torn_bytes = written_size - *tail;
    std::erase_if(content.records,
                  [&](const SegmentRecord& record) { return record.payload_offset > *tail; });
  }
  return content;
}

}  // namespace tickwire
