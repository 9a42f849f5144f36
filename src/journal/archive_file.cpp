#include "journal/archive_file.h"

#include "common/error.h"
#include "match/envelope.h"

namespace tickwire {
namespace {

constexpr std::string_view kNamePrefix = "archive-";
constexpr std::string_view kNameSuffix = ".twa";
constexpr std::size_t kMaxTrailerBytes = 64;

}  // namespace

Bytes encode_archive_header(const ArchiveSummary& summary, std::vector<ArchivePage> pages) {
  ArchiveReader::Header header{summary, 0, std::move(pages)};
  for (const ArchivePage& page : header.pages) {
    header.event_count += page.event_count;
  }
  const Bytes block = wrap_content(kArchiveFormatVersion, serialize(header));
  Bytes bytes;
  bytes.reserve(sizeof(std::uint32_t) + block.size());
  ByteWriter writer(bytes);
  writer.write_fixed(static_cast<std::uint32_t>(block.size()));
  writer.write_bytes(block);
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

std::string make_archive_name(std::string_view match_id) {
  return fmt::format("{}{}{}", kNamePrefix, match_id, kNameSuffix);
}

Result<std::vector<std::string>> list_archives(const FileSystem& files) {
  const auto infos = files.list_files();
  TICKWIRE_RETURN_IF_ERROR(infos);
  std::vector<std::string> match_ids;
  for (const auto& [name, size] : *infos) {
    if (name.starts_with(kNamePrefix) && name.ends_with(kNameSuffix)) {
      match_ids.push_back(
          name.substr(kNamePrefix.size(), name.size() - kNamePrefix.size() - kNameSuffix.size()));
    }
  }
  return match_ids;
}

Result<ArchiveReader> ArchiveReader::open(const FileSystem& files, std::string name) {
  ArchiveReader reader(files, std::move(name));
  Bytes buffer;
  constexpr std::size_t kHeaderOffset = sizeof(std::uint32_t);
  TICKWIRE_RETURN_IF_ERROR(files.read_file(reader.name_, 0, kHeaderOffset, buffer));
  const auto header_size = ByteReader(buffer).read_fixed<std::uint32_t>();
  const Result<ByteSpan> content = reader.read_block(kHeaderOffset, header_size, buffer);
  TICKWIRE_RETURN_IF_ERROR(content);
  if (!deserialize(*content, reader.header_) ||
      !validate_identifier("match_id", reader.get_summary().match_id).is_ok()) {
    return reader.make_malformed_error(kHeaderOffset);
  }
  reader.first_page_offset_ = kHeaderOffset + header_size;
  TICKWIRE_RETURN_IF_ERROR(reader.read_trailer());
  return reader;
}

Status ArchiveReader::read_trailer() {
  std::uint64_t offset = first_page_offset_;
  for (const ArchivePage& page : header_.pages) {
    offset += page.size;
  }
  Bytes buffer;
  TICKWIRE_RETURN_IF_ERROR(files_->read_file(name_, offset, 1, buffer));
  if (buffer.empty()) {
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
  EventSequence end_sequence = 1;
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
  return read_events(1, [](const EventView& /*event*/) { return true; });
}

Result<ByteSpan> ArchiveReader::read_block(std::uint64_t offset, std::size_t size,
                                           Bytes& buffer) const {
  TICKWIRE_RETURN_IF_ERROR(files_->read_file(name_, offset, size, buffer));
  return unwrap_content(fmt::format("{}, offset {}: the block", files_->get_path(name_), offset),
                        kArchiveFormatVersion, buffer);
}

Status ArchiveReader::make_malformed_error(std::uint64_t offset) const {
  return make_error(StatusCode::kDataLoss, "{}, offset {}: the block is malformed",
                    files_->get_path(name_), offset);
}

}  // namespace tickwire
