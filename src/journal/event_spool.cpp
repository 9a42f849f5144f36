#include "journal/event_spool.h"

#include <algorithm>
#include <bit>

#include "common/error.h"
#include "match/envelope.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kSpoolFormatVersion = 1;

}  // namespace

Status EventSpool::append_events(ArchiveStore& store, const EventLog& events) {
  while (next_sequence_ < events.get_next_sequence()) {
    const EventSequence end =
        events.find_batch_end(next_sequence_, events.get_next_sequence(), kArchivePageBytes);
    Bytes archive_bytes;
    Page page{next_sequence_, append_archive_page(events, next_sequence_, end, archive_bytes)};
    TICKWIRE_RETURN_IF_ERROR(write_page(store, events, page));
    pages_.push_back(page);
    next_sequence_ = end;
  }
  return {};
}

Status EventSpool::write_page(ArchiveStore& store, const EventLog& events, Page& page) {
  if (!std::exchange(is_file_writable_, true)) {
    files_.push_back(store.make_scratch_file(replica_id_ + files_.size() + 1));
  }
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(kSpoolFormatVersion);
  events.save(writer, page.first_sequence, page.first_sequence + page.archive_page.event_count);
  append_checksum(bytes);
  ScratchFile& file = files_.back();
  const std::uint64_t offset = file.get_size();
  if (Status status = file.append(bytes); !status.is_ok()) {
    is_file_writable_ = false;
    if (offset == 0) {
      file.remove();
      files_.pop_back();
    }
    return status;
  }
  page = {page.first_sequence, page.archive_page, files_.size() - 1, offset, bytes.size()};
  return {};
}

Result<EventLog> EventSpool::read_events(ArchiveStore& store, EventSequence first,
                                         EventSequence end, std::size_t byte_count) {
  check(first >= 1 && first < next_sequence_, "the spool has no such sequence");
  EventLog output(first);
  auto page = std::ranges::upper_bound(pages_, first, {}, &Page::first_sequence) - 1;
  for (std::size_t size = 0;
       page != pages_.end() && page->first_sequence < end && size < byte_count;
       size += page++->size) {
    const Result<EventLog> events = read_or_restore_page(store, *page);
    TICKWIRE_RETURN_IF_ERROR(events);
    output.append_range(*events, std::min(end, events->get_next_sequence()));
  }
  return output;
}

Result<EventLog> EventSpool::read_or_restore_page(ArchiveStore& store, const Page& page) {
  Result<EventLog> events = read_page(store, page);
  // Each attempt reads the whole journal of this run, so the attempts back off exponentially.
  if (!events.is_ok() && std::has_single_bit(++failed_read_count_)) {
    restore_status_ = restore_pages(store);
    events = read_page(store, page);
    failed_read_count_ = events.is_ok() ? 0 : failed_read_count_;
  }
  if (events.is_ok()) {
    return events;
  }
  const StatusCode code = events.get_status().get_code();
  const bool is_lost =
      (code == StatusCode::kDataLoss || code == StatusCode::kNotFound) &&
      (restore_status_.is_ok() || restore_status_.get_code() == StatusCode::kDataLoss);
  return make_error(is_lost ? StatusCode::kDataLoss : StatusCode::kUnavailable, "{}; {}",
                    events.get_status().get_message(),
                    restore_status_.is_ok() ? "the journal lacks these events too"
                                            : restore_status_.get_message());
}

Result<EventLog> EventSpool::read_page(const ArchiveStore& store, const Page& page) const {
  const std::string& name = files_[page.file_index].get_name();
  Bytes bytes;
  TICKWIRE_RETURN_IF_ERROR(store.get_files().read_file(name, page.offset, page.size, bytes));
  const std::string label =
      fmt::format("{}, offset {}: the page", store.get_files().get_path(name), page.offset);
  const Result<ByteSpan> content = unwrap_content(label, kSpoolFormatVersion, bytes);
  TICKWIRE_RETURN_IF_ERROR(content);
  EventLog events(page.first_sequence);
  if (!events.load(*content) ||
      events.get_next_sequence() != page.first_sequence + page.archive_page.event_count) {
    return make_error(StatusCode::kDataLoss, "{} is malformed", label);
  }
  return events;
}

Status EventSpool::restore_pages(ArchiveStore& store) {
  const Result<EventLog> events = store.read_journaled_events(match_id_, replica_id_);
  TICKWIRE_RETURN_IF_ERROR(events);
  is_file_writable_ = false;
  for (Page& page : pages_) {
    // The newest pages may not be in the journal yet.
    if (page.first_sequence + page.archive_page.event_count <= events->get_next_sequence()) {
      TICKWIRE_RETURN_IF_ERROR(write_page(store, *events, page));
    }
  }
  return {};
}

void EventSpool::remove_files() { std::ranges::for_each(files_, &ScratchFile::remove); }

}  // namespace tickwire
