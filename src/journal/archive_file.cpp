#include "journal/archive_file.h"

#include "common/error.h"
#include "journal/outbox_file.h"
#include "match/envelope.h"

namespace tickwire {
namespace {

constexpr std::size_t kHeaderOffset = sizeof(std::uint32_t);
constexpr std::size_t kMaxTrailerBytes = 64;
// Between two replicas' estimates, which depend on their wall clocks and on the match's stalls.
constexpr Duration kMaxCreationTimeDifference = 5min;

std::optional<ArchiveName> parse_archive_name(const std::string& name) {
  if (const std::optional<OutboxFile> file = parse_outbox_name(name)) {
    return ArchiveName{name, file->match_id};
  }
  constexpr std::string_view kOldPrefix = "archive-";
  const std::size_t id_end = name.rfind(".twa");
  const bool is_renamed =
      name.ends_with(".corrupt") || name.ends_with(".orphaned") || name.ends_with(".displaced");
  if (!name.starts_with(kOldPrefix) || id_end == std::string::npos ||
      (!is_renamed && !name.ends_with(".twa"))) {
    return std::nullopt;
  }
  return ArchiveName{name, name.substr(kOldPrefix.size(), id_end - kOldPrefix.size()), is_renamed};
}

}  // namespace

bool are_of_same_match(const ArchiveSummary& left, const ArchiveSummary& right) {
  return left.identity.incarnation == right.identity.incarnation &&
         (left.identity.incarnation != 0 ||
          std::chrono::abs(left.creation_time - right.creation_time) <= kMaxCreationTimeDifference);
}

// A log of an earlier term may end with frames that never became part of the match.
Tick get_last_shared_tick(const ArchiveSummary& source, Term history_term) {
  return source.position.term >= history_term ? source.position.tick : source.saved_tick;
}

Bytes encode_archive_header(const ArchiveSummary& summary, std::vector<ArchivePage> pages) {
  Bytes identity_page;
  if (summary.identity.incarnation != 0) {
    identity_page = wrap_content(kArchiveFormatVersion, serialize(summary.identity));
    pages.insert(pages.begin(), {.size = static_cast<std::uint32_t>(identity_page.size())});
  }
  ArchiveReader::Header header{summary, summary.first_event - 1, std::move(pages)};
  for (const ArchivePage& page : header.pages) {
    header.event_count += page.event_count;
  }
  const bool is_partial = summary.first_event > 1;
  Bytes content = serialize(header);
  if (ByteWriter content_writer(content); is_partial) {
    write_values(content_writer, summary.first_event, summary.history_term);
  }
  const Bytes block =
      wrap_content(is_partial ? kPartialArchiveFormatVersion : kArchiveFormatVersion, content);
  Bytes bytes;
  bytes.reserve(sizeof(std::uint32_t) + block.size() + identity_page.size());
  ByteWriter writer(bytes);
  writer.write_fixed(static_cast<std::uint32_t>(block.size()));
  writer.write_bytes(block);
  writer.write_bytes(identity_page);
  return bytes;
}

ArchivePage append_archive_page(const EventLog& events, EventSequence first, EventSequence end,
                                Bytes& output) {
  Bytes content;
  ByteWriter writer(content);
  for (EventSequence sequence = first; sequence < end; ++sequence) {
    const EventView event = events.get_event(sequence);
    writer.write_varint(event.tick);
    write_event_content(writer, event);
  }
  const Bytes block = wrap_content(kArchiveFormatVersion, content);
  ByteWriter(output).write_bytes(block);
  return {static_cast<std::uint32_t>(end - first), static_cast<std::uint32_t>(block.size())};
}

Bytes encode_archive_trailer(const ArchiveSummary& summary) {
  return wrap_content(kArchiveFormatVersion, serialize(summary.creation_time));
}

Result<std::vector<ArchiveName>> list_archives(const FileSystem& files) {
  const auto infos = files.list_files();
  TICKWIRE_RETURN_IF_ERROR(infos);
  std::vector<ArchiveName> archives;
  for (const FileInfo& info : *infos) {
    if (std::optional<ArchiveName> archive = parse_archive_name(info.name)) {
      archives.push_back(*std::move(archive));
    }
  }
  return archives;
}

Result<ArchiveSummary> verify_archive(const FileSystem& files, const std::string& name) {
  const Result<ArchiveReader> reader = ArchiveReader::open(files, name);
  TICKWIRE_RETURN_IF_ERROR(reader);
  TICKWIRE_RETURN_IF_ERROR(reader->verify_events());
  return reader->get_summary();
}

Result<ArchiveReader> ArchiveReader::open(const FileSystem& files, std::string name) {
  ArchiveReader reader(files, std::move(name));
  TICKWIRE_RETURN_IF_ERROR(reader.read_leading_blocks());
  TICKWIRE_RETURN_IF_ERROR(reader.read_trailer());
  return reader;
}

Result<ArchiveSummary> ArchiveReader::read_summary(const FileSystem& files, std::string name) {
  ArchiveReader reader(files, std::move(name));
  TICKWIRE_RETURN_IF_ERROR(reader.read_leading_blocks());
  return reader.get_summary();
}

Result<ArchiveReader> ArchiveReader::open_damaged_file(const FileSystem& files, std::string name) {
  ArchiveReader reader(files, std::move(name));
  TICKWIRE_RETURN_IF_ERROR(reader.read_leading_blocks());
  std::ignore = reader.read_trailer();
  return reader;
}

std::vector<SequenceRange> ArchiveReader::list_intact_ranges() const {
  std::vector<SequenceRange> ranges;
  SequenceRange range{header_.summary.first_event, header_.summary.first_event};
  Bytes buffer;
  std::uint64_t offset = first_page_offset_;
  for (const ArchivePage& page : header_.pages) {
    if (!read_block(offset, page.size, buffer).is_ok()) {
      if (range.first < range.end) {
        ranges.push_back(range);
      }
      range.first = range.end + page.event_count;
    }
    range.end += page.event_count;
    offset += page.size;
  }
  ranges.push_back(range);
  return ranges;
}

Status ArchiveReader::read_leading_blocks() {
  Bytes buffer;
  TICKWIRE_RETURN_IF_ERROR(files_->read_file(name_, 0, kHeaderOffset, buffer));
  TICKWIRE_RETURN_IF_ERROR(read_header(ByteReader(buffer).read_fixed<std::uint32_t>()));
  return read_identity();
}

Status ArchiveReader::read_header(std::size_t size) {
  Bytes buffer;
  TICKWIRE_RETURN_IF_ERROR(files_->read_file(name_, kHeaderOffset, size, buffer));
  const bool is_partial =
      !buffer.empty() && buffer.front() == std::byte{kPartialArchiveFormatVersion};
  const Result<ByteSpan> content =
      unwrap_content(describe_block(kHeaderOffset),
                     is_partial ? kPartialArchiveFormatVersion : kArchiveFormatVersion, buffer);
  TICKWIRE_RETURN_IF_ERROR(content);
  ByteReader reader(*content);
  read_values(reader, header_);
  ArchiveSummary& summary = header_.summary;
  if (is_partial) {
    read_values(reader, summary.first_event, summary.history_term);
  }
  first_page_offset_ = kHeaderOffset + size;
  return reader.is_complete() && summary.first_event - 1 <= kMaxEventLogBytes &&
                 validate_identifier("match_id", summary.match_id).is_ok()
             ? Status()
             : make_malformed_error(kHeaderOffset);
}

Status ArchiveReader::read_identity() {
  if (header_.pages.empty() || header_.pages.front().event_count != 0) {
    return {};
  }
  Bytes buffer;
  const Result<ByteSpan> content =
      read_block(first_page_offset_, header_.pages.front().size, buffer);
  TICKWIRE_RETURN_IF_ERROR(content);
  return deserialize(*content, header_.summary.identity) ? Status()
                                                         : make_malformed_error(first_page_offset_);
}

Status ArchiveReader::read_trailer() {
  std::uint64_t offset = first_page_offset_;
  for (const ArchivePage& page : header_.pages) {
    offset += page.size;
  }
  Bytes buffer;
  TICKWIRE_RETURN_IF_ERROR(files_->read_file(name_, offset - 1, 2, buffer));
  if (buffer.empty()) {
    return make_error(StatusCode::kDataLoss,
                      "{}, offset {}: the file ends before its last page does",
                      files_->get_path(name_), offset - 1);
  }
  if (buffer.size() == 1) {
    return {};
  }
  const Result<ByteSpan> content = read_block(offset, kMaxTrailerBytes, buffer);
  TICKWIRE_RETURN_IF_ERROR(content);
  return deserialize(*content, header_.summary.creation_time) ? Status()
                                                              : make_malformed_error(offset);
}

Status ArchiveReader::read_events(EventSequence first_sequence,
                                  const std::function<bool(const EventView&)>& visit) const {
  Bytes buffer;
  std::uint64_t offset = first_page_offset_;
  EventSequence end_sequence = header_.summary.first_event;
  if (first_sequence < end_sequence && end_sequence > 1) {
    return make_error(StatusCode::kUnavailable,
                      "the events 1 to {} are only on the disks of the match's earlier replicas",
                      end_sequence - 1);
  }
  for (const ArchivePage& page : header_.pages) {
    const std::uint64_t page_offset = std::exchange(offset, offset + page.size);
    EventSequence sequence = std::exchange(end_sequence, end_sequence + page.event_count);
    if (end_sequence <= first_sequence) {
      continue;
    }
    const Result<ByteSpan> content = read_block(page_offset, page.size, buffer);
    TICKWIRE_RETURN_IF_ERROR(content);
    for (ByteReader reader(*content); sequence < end_sequence; ++sequence) {
      const Tick tick = reader.read_varint();
      EventView event = read_event_content(reader);
      event.sequence = sequence;
      event.tick = tick;
      if (!reader.is_ok()) {
        return make_malformed_error(page_offset);
      }
      if (sequence >= first_sequence && !visit(event)) {
        return {};
      }
    }
  }
  return end_sequence == header_.event_count + 1 ? Status() : make_malformed_error(offset);
}

Status ArchiveReader::verify_events() const {
  return read_events(header_.summary.first_event, [](const EventView& /*event*/) { return true; });
}

Result<ByteSpan> ArchiveReader::read_block(std::uint64_t offset, std::size_t size,
                                           Bytes& buffer) const {
  TICKWIRE_RETURN_IF_ERROR(files_->read_file(name_, offset, size, buffer));
  return unwrap_content(describe_block(offset), kArchiveFormatVersion, buffer);
}

std::string ArchiveReader::describe_block(std::uint64_t offset) const {
  return fmt::format("{}, offset {}: the block", files_->get_path(name_), offset);
}

Status ArchiveReader::make_malformed_error(std::uint64_t offset) const {
  return make_error(StatusCode::kDataLoss, "{} is malformed", describe_block(offset));
}

}  // namespace tickwire
