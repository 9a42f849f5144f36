// Archive files in one piece. A node writes them in parts, with ArchiveBuilder.
#pragma once

#include "common/byte_stream.h"
#include "journal/archive_store.h"

namespace tickwire::test {

// Returns a whole file, with the events up to `summary.position.tick`.
inline Bytes encode_archive(const ArchiveSummary& summary, const EventLog& events) {
  const EventSequence end = events.count_events_through(summary.position.tick) + 1;
  std::vector<ArchivePage> pages;
  Bytes page_bytes;
  for (EventSequence first = summary.first_event; first < end; first += pages.back().event_count) {
    pages.push_back(append_archive_page(
        events, first, events.find_batch_end(first, end, kArchivePageBytes), page_bytes));
  }
  Bytes bytes = encode_archive_header(summary, std::move(pages));
  ByteWriter writer(bytes);
  writer.write_bytes(page_bytes);
  writer.write_bytes(encode_archive_trailer(summary));
  return bytes;
}

inline std::string make_outbox_name(const ArchiveSummary& summary) {
  return OutboxFile{summary.match_id, summary.identity.incarnation, summary.replica_id,
                    summary.first_event}
      .get_name();
}

// Creates or replaces the outbox file that `summary` identifies.
inline Status write_outbox_file(FileSystem& files, const ArchiveSummary& summary,
                                const EventLog& events) {
  return ArchiveStore(files, {}).replace_file(make_outbox_name(summary),
                                              encode_archive(summary, events));
}

}  // namespace tickwire::test
