#include "journal/archive_builder.h"

#include "common/error.h"

namespace tickwire {
namespace {

// Other tasks of the archive thread run between two parts.
constexpr std::size_t kPartBytes = std::size_t{1} << 20;

}  // namespace

Result<std::optional<std::string>> ArchiveBuilder::write_part(ArchiveStore& store,
                                                              bool is_orphaned) {
  Result<std::optional<std::string>> path = continue_file(store, is_orphaned);
  if (!path.is_ok()) {
    file_->remove();
    file_.reset();
  } else if (*path) {
    spool_->remove_files();
  }
  return path;
}

Result<std::optional<std::string>> ArchiveBuilder::continue_file(ArchiveStore& store,
                                                                 bool is_orphaned) {
  if (!file_) {
    file_ = store.make_scratch_file(summary_.replica_id);
    TICKWIRE_RETURN_IF_ERROR(write_header());
  }
  TICKWIRE_RETURN_IF_ERROR(write_pages(store));
  if (page_index_ < pages_.size()) {
    return {std::nullopt};
  }
  TICKWIRE_RETURN_IF_ERROR(file_->append(encode_archive_trailer(summary_)));
  if (is_orphaned) {
    Result<std::string> path =
        store.commit_orphaned_copy(summary_.match_id, summary_.replica_id, *file_);
    TICKWIRE_RETURN_IF_ERROR(path);
    return {*std::move(path)};
  }
  TICKWIRE_RETURN_IF_ERROR(store.commit_copy(summary_.match_id, *file_));
  return {store.get_files().get_path(make_archive_name(summary_.match_id))};
}

Status ArchiveBuilder::write_header() {
  pages_.clear();
  page_index_ = 0;
  next_sequence_ = summary_.first_event;
  if (summary_.first_event == 1) {
    for (const EventSpool::Page& page : spool_->get_pages()) {
      pages_.push_back(page.archive_page);
    }
  }
  Bytes bytes;
  for (EventSequence first = std::max(spool_->get_next_sequence(), summary_.first_event);
       first < events_.get_next_sequence(); first += pages_.back().event_count) {
    bytes.clear();
    pages_.push_back(append_archive_page(
        events_, first,
        events_.find_batch_end(first, events_.get_next_sequence(), kArchivePageBytes), bytes));
  }
  return file_->append(encode_archive_header(summary_, pages_));
}

Status ArchiveBuilder::write_pages(ArchiveStore& store) {
  Bytes bytes;
  for (; page_index_ < pages_.size() && bytes.size() < kPartBytes; ++page_index_) {
    const EventSequence first = next_sequence_;
    next_sequence_ += pages_[page_index_].event_count;
    if (first >= spool_->get_next_sequence()) {
      append_archive_page(events_, first, next_sequence_, bytes);
      continue;
    }
    const Result<EventLog> events = spool_->read_events(store, first, next_sequence_, kPartBytes);
    TICKWIRE_RETURN_IF_ERROR(events);
    append_archive_page(*events, first, next_sequence_, bytes);
  }
  return file_->append(bytes);
}

}  // namespace tickwire
