// The older events of a live replica, on disk and indexed by sequence, so that its memory does not
// grow with the match. The journal is what makes them durable; this is a cache.
#pragma once

#include <vector>

#include "journal/archive_store.h"

namespace tickwire {

// Holds the events from sequence 1 on. Blocks in the file system, so only the thread that owns the
// ArchiveStore may use it.
class EventSpool {
 public:
  // The events from `first_sequence`, as many as one page of an archive file holds.
  struct Page {
    EventSequence first_sequence = 0;
    ArchivePage archive_page;
    std::size_t file_index = 0;
    std::uint64_t offset = 0;
    std::size_t size = 0;
  };

  EventSpool(std::string match_id, ReplicaId replica_id)
      : match_id_(std::move(match_id)), replica_id_(replica_id) {}

  // Appends the events of `events` from get_next_sequence() on. After an error some of them may
  // have been appended, and the call may be repeated.
  Status append_events(ArchiveStore& store, const EventLog& events);
  // Returns events from `first` on, up to `end`, to the end of the spool, or to the end of the page
  // that reaches `byte_count`. Writes the spool again from the journal if it is damaged. If
  // that fails, it returns kDataLoss if the journal lacks the events too, and else kUnavailable.
  Result<EventLog> read_events(ArchiveStore& store, EventSequence first, EventSequence end,
                               std::size_t byte_count);
  // Makes the next read of a damaged page try the journal again.
  void reset_restore_backoff() { failed_read_count_ = 0; }
  void remove_files();

  [[nodiscard]] EventSequence get_next_sequence() const { return next_sequence_; }
  [[nodiscard]] const std::vector<Page>& get_pages() const { return pages_; }

 private:
  // Sets the location of `page`.
  Status write_page(ArchiveStore& store, const EventLog& events, Page& page);
  Result<EventLog> read_page(const ArchiveStore& store, const Page& page) const;
  Result<EventLog> read_or_restore_page(ArchiveStore& store, const Page& page);
  Status restore_pages(ArchiveStore& store);

  std::string match_id_;
  ReplicaId replica_id_;
  std::vector<ScratchFile> files_;  // A file is never appended to after an error.
  bool is_file_writable_ = false;
  std::vector<Page> pages_;
  EventSequence next_sequence_ = 1;
  std::uint64_t failed_read_count_ = 0;  // Since the last restoration that helped.
  Status restore_status_;
};

}  // namespace tickwire
