// Writes the archive file of a finished replica in parts of bounded size.
#pragma once

#include <optional>

#include "journal/event_spool.h"

namespace tickwire {

// Blocks in the file system, so only the thread that owns the ArchiveStore may use it.
class ArchiveBuilder {
 public:
  // `spool` has the events before the first of `newest_events`, which ends with the last event.
  // The copy takes only the pages from `summary.first_event` on.
  ArchiveBuilder(ArchiveSummary summary, std::shared_ptr<EventSpool> spool, EventLog newest_events)
      : summary_(std::move(summary)), spool_(std::move(spool)), events_(std::move(newest_events)) {}

  // Writes the next part. After the last, it commits the file as the match's copy, or as an
  // orphaned one, removes the spool, and returns the file's path. After an error it starts over.
  // If pages of the spool are lost for good, the copy starts after the last of them, and the intact
  // events before it go to orphaned files.
  Result<std::optional<std::string>> write_part(ArchiveStore& store, bool is_orphaned);
  // For a file that will not be written.
  void remove_spool() { spool_->remove_files(); }

 private:
  Result<std::optional<std::string>> continue_file(ArchiveStore& store, bool is_orphaned);
  Status write_header();
  // Returns kDataLoss, which names the lost events, once `summary_` starts after them.
  Status skip_lost_pages(ArchiveStore& store);
  Status write_orphaned_events(ArchiveStore& store, EventLog events) const;
  Status write_pages(ArchiveStore& store);

  ArchiveSummary summary_;
  std::shared_ptr<EventSpool> spool_;
  EventLog events_;
  std::optional<ScratchFile> file_;
  std::vector<ArchivePage> pages_;
  std::size_t page_index_ = 0;
  EventSequence next_sequence_ = 1;
  int data_loss_count_ = 0;  // Of consecutive attempts.
};

}  // namespace tickwire
