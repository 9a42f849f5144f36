// Writes the outbox file of a closed replica in parts of bounded size.
#pragma once

#include <optional>

#include "journal/event_spool.h"

namespace tickwire {

// Blocks in the file system, so only the thread that owns the ArchiveStore may use it.
class ArchiveBuilder {
 public:
  // `spool` has the events before the first of `newest_events`, which ends with the last event.
  // The file takes only the pages from `summary.first_event` on.
  ArchiveBuilder(ArchiveSummary summary, std::shared_ptr<EventSpool> spool, EventLog newest_events)
      : summary_(std::move(summary)), spool_(std::move(spool)), events_(std::move(newest_events)) {}

  // Writes the next part. After the last, it installs the file, removes the spool, and returns
  // true. After an error it starts over. If pages of the spool are permanently lost, the file
  // starts after the last of them, and each run of intact events before that gets its own file.
  Result<bool> write_part(ArchiveStore& store);
  Status write_all_parts(ArchiveStore& store);
  [[nodiscard]] const std::vector<OutboxFile>& get_installed_files() const {
    return installed_files_;
  }

 private:
  Result<bool> continue_file(ArchiveStore& store);
  Status write_header();
  // Returns kDataLoss, which names the lost events, once `summary_` starts after them.
  Status skip_lost_pages(ArchiveStore& store);
  Status write_earlier_events(ArchiveStore& store, EventLog events);
  Status write_pages(ArchiveStore& store);

  ArchiveSummary summary_;
  std::shared_ptr<EventSpool> spool_;
  EventLog events_;
  std::optional<ScratchFile> file_;
  std::vector<OutboxFile> installed_files_;
  std::vector<ArchivePage> pages_;
  std::size_t page_index_ = 0;
  EventSequence next_sequence_ = 1;
  int data_loss_count_ = 0;  // Of consecutive attempts.
};

}  // namespace tickwire
