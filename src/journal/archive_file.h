// One copy of a finished match's events and result. It outlives the journal's replay data, and is
// read one page at a time.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "journal/journal_reader.h"

namespace tickwire {

inline constexpr std::uint8_t kArchiveFormatVersion = 1;
// Of the header of a copy that lacks older events, so that no earlier release takes it for whole.
inline constexpr std::uint8_t kPartialArchiveFormatVersion = 2;

struct ArchiveSummary {
  std::string match_id;
  std::string build;
  ReplicaId replica_id = 0;  // Of the replica that the copy was made from.
  LogPosition position;
  Tick saved_tick = 0;
  bool is_over = false;  // The copy reaches the match's last frame.
  std::string result;
  // Of the match. It is in an optional block after the pages; a file without one has the epoch.
  WallTime creation_time;
  // A copy of a replica that had not fetched its history lacks the events before `first_event`.
  EventSequence first_event = 1;
  Term history_term = 0;  // Of such a copy; see Checkpoint.
  // It is in a first page that has no events, which releases before 0.4.0 skip and do not write.
  MatchIdentity identity;

  // A deposed primary may have a last frame too, but that one was never saved.
  [[nodiscard]] bool has_saved_end() const { return is_over && saved_tick == position.tick; }

  TICKWIRE_FIELDS(match_id, build, replica_id, position, saved_tick, is_over, result)
  bool operator==(const ArchiveSummary&) const = default;
};

// For two copies with the same match id. If neither has an incarnation, their creation times must
// be close.
[[nodiscard]] bool are_of_same_match(const ArchiveSummary& left, const ArchiveSummary& right);

// Returns the last tick up to which the events of `source` can complete a copy or replica of the
// same match that has `history_term`.
[[nodiscard]] Tick get_last_shared_tick(const ArchiveSummary& source, Term history_term);

// A file is a header, the pages and a trailer.
inline constexpr std::size_t kArchivePageBytes = 32768;

struct ArchivePage {
  std::uint32_t event_count = 0;
  std::uint32_t size = 0;
  TICKWIRE_FIELDS(event_count, size)
};

// Includes the page with the identity.
[[nodiscard]] Bytes encode_archive_header(const ArchiveSummary& summary,
                                          std::vector<ArchivePage> pages);
// Appends the page of the events from `first` up to `end` to `output`.
ArchivePage append_archive_page(const EventLog& events, EventSequence first, EventSequence end,
                                Bytes& output);
[[nodiscard]] Bytes encode_archive_trailer(const ArchiveSummary& summary);

struct ArchiveName {
  std::string name;
  std::string match_id;
  bool is_renamed = false;  // By a release up to 0.4.0, to *.corrupt, *.orphaned or *.displaced.
};

// Lists the outbox files, and the archive files of releases up to 0.4.0.
Result<std::vector<ArchiveName>> list_archives(const FileSystem& files);
// Reads the whole file `name`.
Result<ArchiveSummary> verify_archive(const FileSystem& files, const std::string& name);

struct SequenceRange {
  EventSequence first = 0;
  EventSequence end = 0;  // Exclusive.
};

// Errors are kNotFound for a missing file, and kDataLoss with the file and offset for corruption.
class ArchiveReader {
 public:
  // Reads the header. `files` must outlive the reader.
  static Result<ArchiveReader> open(const FileSystem& files, std::string name);
  // Also works for a file whose later blocks are damaged. The result lacks the creation time.
  static Result<ArchiveSummary> read_summary(const FileSystem& files, std::string name);
  // Like `open`, but accepts a truncated file or a corrupt trailer, and then lacks the creation
  // time.
  static Result<ArchiveReader> open_damaged_file(const FileSystem& files, std::string name);

  [[nodiscard]] const ArchiveSummary& get_summary() const { return header_.summary; }
  // Includes the events before ArchiveSummary::first_event.
  [[nodiscard]] EventSequence get_event_count() const { return header_.event_count; }
  // Calls `visit` for the events from `first_sequence` on, until it returns false. Returns
  // kUnavailable if the copy starts later.
  Status read_events(EventSequence first_sequence,
                     const std::function<bool(const EventView&)>& visit) const;
  // Reads every page.
  Status verify_events() const;
  // Returns the events of each run of pages that are neither corrupt nor unreadable. The last range
  // ends with the file's last event, and is the only one that may be empty.
  [[nodiscard]] std::vector<SequenceRange> list_intact_ranges() const;

 private:
  struct Header {
    ArchiveSummary summary;
    EventSequence event_count = 0;
    std::vector<ArchivePage> pages;
    TICKWIRE_FIELDS(summary, event_count, pages)
  };
  friend Bytes encode_archive_header(const ArchiveSummary& summary, std::vector<ArchivePage> pages);

  ArchiveReader(const FileSystem& files, std::string name)
      : files_(&files), name_(std::move(name)) {}

  Status read_leading_blocks();
  Status read_identity();
  Status read_trailer();
  // Returns the verified content of the block at `offset`. It points into `buffer`.
  Result<ByteSpan> read_block(std::uint64_t offset, std::size_t size, Bytes& buffer) const;
  Status read_header(std::size_t size);
  [[nodiscard]] std::string describe_block(std::uint64_t offset) const;
  [[nodiscard]] Status make_malformed_error(std::uint64_t offset) const;

  const FileSystem* files_;
  std::string name_;
  Header header_;
  std::uint64_t first_page_offset_ = 0;
};

}  // namespace tickwire
