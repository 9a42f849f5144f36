// Archive files in one piece. A node writes them in parts, with ArchiveBuilder.
#pragma once

#include <tuple>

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

// Passes `bytes` to ArchiveStore::commit_copy.
inline Status write_copy(ArchiveStore& store, const std::string& match_id, ByteSpan bytes) {
  ScratchFile file = store.make_scratch_file(0);
  std::ignore = file.append(bytes);  // The commit returns its error.
  return store.commit_copy(match_id, file);
}

}  // namespace tickwire::test
