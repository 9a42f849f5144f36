// The outbox's work on the archive thread. All functions block in the file system.
#pragma once

#include <map>

#include "journal/archive_store.h"
#include "journal/journal_scan.h"
#include "node/outbox/outbox_messages.h"
#include "node/voting/published_record.h"
#include "store/store.h"

namespace tickwire {

struct CopySource {
  OutboxFile file;
  ResultCopy copy;
};

// What the files of one incarnation can contribute to its result.
struct OutboxContent {
  std::vector<CopySource> sources;
  std::string build;
  WallTime creation_time;
  std::vector<std::string> errors;
  bool has_io_error = false;      // A later attempt may find more.
  bool has_damaged_file = false;  // It exists, and has data that no source describes.
};

// Verifies `files`, and rebuilds a damaged one from the journal if that has its log. Otherwise each
// run of intact pages is a source, or the file is a lost one. A call reads at most one segment: if
// it returns no value, repeat it with the same `scan`, which is empty at first.
std::optional<OutboxContent> read_outbox_content(ArchiveStore& store,
                                                 std::span<const OutboxFile> files,
                                                 std::optional<JournalScan>& scan);
// Removes and returns the sources that end within the saved ticks of another, which has every event
// up to its own end. A standby leaves one each time that it is removed. Those of the replicas that
// `record` lists stay.
std::vector<CopySource> take_covered_sources(const MatchConfig& record, OutboxContent& content);
// Returns the events of `source` from `first_event` on, in about `byte_count` bytes.
Result<std::vector<UploadPage>> read_upload_pages(const FileSystem& files, const CopySource& source,
                                                  EventSequence first_event,
                                                  std::size_t byte_count);
ReadArchivedHistoryRequest::Response read_history_batch(const FileSystem& files,
                                                        std::span<const OutboxFile> outbox_files,
                                                        const ReadArchivedHistoryRequest& request);

// A file beside a match's outbox files. It keeps the final record once the voters are released.
struct OutcomeFile {
  PublishedRecord record;
  WallTime confirmation_time;            // The start of the retention.
  std::vector<ReplicaId> replica_ids{};  // The listed replicas that used this data directory.
  TICKWIRE_FIELDS(record, confirmation_time, replica_ids)
};

struct OutboxListing {
  std::vector<OutboxFile> files;
  std::vector<OutcomeFile> outcomes;  // The readable ones, oldest confirmation first.
  std::map<Incarnation, std::vector<AcknowledgedVersion>> acknowledgements;
};

Result<OutboxListing> list_outbox(const FileSystem& files);
Status write_outcome_file(ArchiveStore& store, const OutcomeFile& outcome);
// Records durably that the backend has acknowledged `version` of the result of `incarnation`.
Status write_acknowledgement_file(FileSystem& files, Incarnation incarnation,
                                  AcknowledgedVersion version);
// Removes `outbox_files`, the outcome file of their `incarnation`, and then its acknowledgement
// files for `versions`.
Status remove_outbox_files(FileSystem& files, Incarnation incarnation,
                           std::span<const OutboxFile> outbox_files,
                           std::span<const AcknowledgedVersion> versions);

}  // namespace tickwire
