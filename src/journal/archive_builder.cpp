#include "journal/archive_builder.h"

#include "common/error.h"

namespace tickwire {
namespace {

// Other tasks of the archive thread run between two parts.
constexpr std::size_t kPartBytes = std::size_t{1} << 20;
// The journal may lack a page for a moment, while it restores a moved directory.
constexpr int kMaxDataLossCount = 3;

}  // namespace

Result<bool> ArchiveBuilder::write_part(ArchiveStore& store) {
  Result<bool> is_installed = continue_file(store);
  if (!is_installed.is_ok()) {
    file_->remove();
    file_.reset();
    data_loss_count_ =
        is_installed.get_status().get_code() == StatusCode::kDataLoss ? data_loss_count_ + 1 : 0;
    if (data_loss_count_ >= kMaxDataLossCount) {
      TICKWIRE_RETURN_IF_ERROR(skip_lost_pages(store));
    }
  } else if (*is_installed) {
    file_.reset();
    spool_->remove_files();
  }
  return is_installed;
}

Status ArchiveBuilder::write_all_parts(ArchiveStore& store) {
  while (true) {
    const Result<bool> is_installed = write_part(store);
    if (!is_installed.is_ok() || *is_installed) {
      return is_installed.get_status();
    }
  }
}

Result<bool> ArchiveBuilder::continue_file(ArchiveStore& store) {
  if (!file_) {
    spool_->reset_restore_backoff();
    file_ = store.make_scratch_file(summary_.replica_id);
    TICKWIRE_RETURN_IF_ERROR(write_header());
  }
  TICKWIRE_RETURN_IF_ERROR(write_pages(store));
  if (page_index_ < pages_.size()) {
    return false;
  }
  TICKWIRE_RETURN_IF_ERROR(file_->append(encode_archive_trailer(summary_)));
  TICKWIRE_RETURN_IF_ERROR(file_->sync());
  TICKWIRE_RETURN_IF_ERROR(verify_archive(store.get_files(), file_->get_name()));
  OutboxFile outbox_file{summary_.match_id, summary_.identity.incarnation, summary_.replica_id,
                         summary_.first_event};
  TICKWIRE_RETURN_IF_ERROR(store.install_file(*file_, outbox_file.get_name()));
  installed_files_.push_back(std::move(outbox_file));
  return true;
}

// The log stays open until the copy is written, and keeps all later segments from being deleted.
Status ArchiveBuilder::skip_lost_pages(ArchiveStore& store) {
  const EventSequence previous_first_event = summary_.first_event;
  EventLog intact_events(summary_.first_event);
  for (const EventSpool::Page& page : spool_->get_pages()) {
    if (page.first_sequence < summary_.first_event) {
      continue;
    }
    const EventSequence end = page.first_sequence + page.archive_page.event_count;
    const Result<EventLog> events =
        spool_->read_events(store, page.first_sequence, end, kPartBytes);
    if (events.get_status().get_code() != StatusCode::kDataLoss) {
      TICKWIRE_RETURN_IF_ERROR(events);
      intact_events.append_range(*events, end);
      continue;
    }
    TICKWIRE_RETURN_IF_ERROR(
        write_earlier_events(store, std::exchange(intact_events, EventLog(end))));
    summary_.first_event = end;
    summary_.history_term = summary_.position.term;
  }
  return summary_.first_event == previous_first_event
             ? Status()
             : make_error(
                   StatusCode::kDataLoss,
                   "the scratch file and the log are both damaged, so this node's copy starts "
                   "at event {}; its intact earlier events are in separate files",
                   summary_.first_event);
}

Status ArchiveBuilder::write_earlier_events(ArchiveStore& store, EventLog events) {
  if (events.get_first_sequence() == events.get_next_sequence()) {
    return {};
  }
  ArchiveSummary summary = summary_;
  // The last tick may lack events.
  summary.position.tick =
      std::max<Tick>(events.get_event(events.get_next_sequence() - 1).tick, 1) - 1;
  summary.saved_tick = std::min(summary.saved_tick, summary.position.tick);
  summary.is_over = false;
  summary.result.clear();
  ArchiveBuilder builder(summary,
                         std::make_shared<EventSpool>(summary.match_id, summary.replica_id),
                         std::move(events));
  TICKWIRE_RETURN_IF_ERROR(builder.write_all_parts(store));
  installed_files_.push_back(builder.installed_files_.back());
  return {};
}

Status ArchiveBuilder::write_header() {
  pages_.clear();
  page_index_ = 0;
  next_sequence_ = summary_.first_event;
  for (const EventSpool::Page& page : spool_->get_pages()) {
    if (page.first_sequence >= summary_.first_event) {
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
