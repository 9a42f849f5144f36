#include "node/outbox/outbox_disk.h"

#include <algorithm>
#include <charconv>

#include "common/error.h"
#include "match/envelope.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kOutcomeFormatVersion = 1;
constexpr std::string_view kOutcomePrefix = "outcome-";
constexpr std::string_view kAcknowledgementPrefix = "acknowledged-";

std::string make_outcome_name(Incarnation incarnation) {
  return fmt::format("{}{:016x}.twm", kOutcomePrefix, incarnation);
}

std::string make_acknowledgement_name(Incarnation incarnation, AcknowledgedVersion version) {
  return fmt::format("{}{:016x}{}.twm", kAcknowledgementPrefix, incarnation,
                     version ? fmt::format("-{:08x}", *version) : "");
}

std::optional<std::pair<Incarnation, AcknowledgedVersion>> parse_acknowledgement_name(
    const std::string& name) {
  if (!name.starts_with(kAcknowledgementPrefix)) {
    return std::nullopt;
  }
  const char* const end = name.data() + name.size();
  Incarnation incarnation = 0;
  const char* const separator =
      std::from_chars(name.data() + kAcknowledgementPrefix.size(), end, incarnation, 16).ptr;
  AcknowledgedVersion version;
  if (*separator == '-') {
    std::from_chars(separator + 1, end, version.emplace(), 16);
  }
  return name == make_acknowledgement_name(incarnation, version)
             ? std::optional(std::pair(incarnation, version))
             : std::nullopt;
}

bool is_io_error(const Status& status) {
  return !status.is_ok() && status.get_code() != StatusCode::kNotFound &&
         status.get_code() != StatusCode::kDataLoss;
}

// Appends one source for each run of intact pages.
Status append_sources(const FileSystem& files, const OutboxFile& file, OutboxContent& content) {
  const Result<ArchiveReader> reader = ArchiveReader::open_damaged_file(files, file.get_name());
  TICKWIRE_RETURN_IF_ERROR(reader);
  const ArchiveSummary& summary = reader->get_summary();
  if (summary.identity.incarnation != file.incarnation || summary.replica_id != file.replica_id) {
    return make_error(StatusCode::kDataLoss, "{} has the content of another replica",
                      files.get_path(file.get_name()));
  }
  ResultCopy copy{.replica_id = summary.replica_id,
                  .position = summary.position,
                  .saved_tick = summary.saved_tick,
                  .is_over = summary.is_over,
                  .result = summary.result,
                  .event_count = reader->get_event_count()};
  const std::vector<SequenceRange> ranges = reader->list_intact_ranges();
  for (const SequenceRange& range : ranges) {
    // The events of Game::start have tick 0, and are saved with tick 1.
    if (range.first < range.end && summary.saved_tick > 0) {
      TICKWIRE_RETURN_IF_ERROR(reader->read_events(range.first, [&](const EventView& event) {
        if (event.tick <= summary.saved_tick) {
          copy.saved_event_count = event.sequence;
        }
        return event.sequence + 1 < range.end;
      }));
    }
  }
  for (const SequenceRange& range : ranges) {
    copy.events = {range.first, range.end};
    copy.history_term = range.first == summary.first_event ? summary.history_term : 0;
    content.sources.push_back({file, copy});
  }
  content.build = summary.build;
  content.creation_time = std::max(content.creation_time, summary.creation_time);
  return {};
}

// Returns the events in `range` up to `last_tick`, and stops once they take `byte_count` bytes.
Result<EventLog> read_event_batch(const ArchiveReader& reader, SequenceRange range, Tick last_tick,
                                  std::size_t byte_count) {
  EventLog events(range.first);
  TICKWIRE_RETURN_IF_ERROR(reader.read_events(range.first, [&](const EventView& event) {
    if (event.tick > last_tick) {
      return false;
    }
    events.append(event, {});
    return events.get_next_sequence() < range.end && events.get_total_bytes() < byte_count;
  }));
  return events;
}

Status remove_if_present(FileSystem& files, const std::string& name) {
  const Status status = files.remove_file(name);
  return status.get_code() == StatusCode::kNotFound ? Status() : status;
}

}  // namespace

std::optional<OutboxContent> read_outbox_content(ArchiveStore& store,
                                                 std::span<const OutboxFile> files,
                                                 std::optional<JournalScan>& scan) {
  if (Bytes buffer; scan && scan->scan_next_segment(buffer)) {
    return std::nullopt;
  }
  const JournalIndex index = scan ? scan->take_index() : JournalIndex();
  OutboxContent content;
  for (const OutboxFile& file : files) {
    const Status damage = verify_archive(store.get_files(), file.get_name()).get_status();
    if (!damage.is_ok() && !scan) {
      scan.emplace(store.get_files(), ScanOptions{.match_id = file.match_id});
      return std::nullopt;
    }
    if (!damage.is_ok()) {
      const Status rebuild = store.rebuild_file(file, index);
      content.has_io_error |= !rebuild.is_ok() && (is_io_error(damage) || is_io_error(rebuild));
      content.has_damaged_file |= !rebuild.is_ok() && damage.get_code() != StatusCode::kNotFound;
      content.errors.push_back(damage.get_message() +
                               (rebuild.is_ok()
                                    ? "; the file was rebuilt from the journal"
                                    : "; the file cannot be rebuilt: " + rebuild.get_message()));
    }
    const Status status = append_sources(store.get_files(), file, content);
    if (is_io_error(status)) {
      content.has_io_error = true;
    } else if (!status.is_ok()) {
      content.sources.push_back({file, {.replica_id = file.replica_id, .is_lost = true}});
    }
    if (!status.is_ok() && damage.is_ok()) {
      content.errors.push_back(status.get_message());
    }
  }
  return content;
}

std::vector<CopySource> take_covered_sources(const MatchConfig& record, OutboxContent& content) {
  std::optional<ResultCopy> newest;
  for (const auto& [file, copy] : content.sources) {
    if (!copy.is_lost && copy.events == SequenceInterval{1, copy.event_count + 1} &&
        (!newest || copy.position > newest->position)) {
      newest = copy;
    }
  }
  if (!newest || record.primary.id == 0 || content.has_io_error || content.has_damaged_file) {
    return {};
  }
  std::vector<CopySource> covered_sources;
  for (CopySource& source : std::exchange(content.sources, {})) {
    const ResultCopy& copy = source.copy;
    const bool is_covered = !copy.is_lost && !copy.is_over && copy.position < newest->position &&
                            std::max<Tick>(copy.position.tick, 1) <= newest->saved_tick &&
                            !record.has_member(copy.replica_id);
    (is_covered ? covered_sources : content.sources).push_back(std::move(source));
  }
  return covered_sources;
}

Result<std::vector<UploadPage>> read_upload_pages(const FileSystem& files, const CopySource& source,
                                                  EventSequence first_event,
                                                  std::size_t byte_count) {
  const Result<ArchiveReader> reader =
      ArchiveReader::open_damaged_file(files, source.file.get_name());
  TICKWIRE_RETURN_IF_ERROR(reader);
  const Result<EventLog> events = read_event_batch(*reader, {first_event, source.copy.events.end},
                                                   source.copy.position.tick, byte_count);
  TICKWIRE_RETURN_IF_ERROR(events);
  if (reader->get_summary().position != source.copy.position ||
      events->get_next_sequence() == first_event) {
    return make_error(StatusCode::kDataLoss, "{} has changed during its upload",
                      files.get_path(source.file.get_name()));
  }
  std::vector<UploadPage> pages;
  for (EventSequence first = first_event; first < events->get_next_sequence();) {
    const EventSequence end =
        events->find_batch_end(first, events->get_next_sequence(), kArchivePageBytes);
    pages.push_back({.event_count = end - first});
    ByteWriter writer(pages.back().events);
    events->save(writer, std::exchange(first, end), end);
  }
  return pages;
}

ReadArchivedHistoryRequest::Response read_history_batch(const FileSystem& files,
                                                        std::span<const OutboxFile> outbox_files,
                                                        const ReadArchivedHistoryRequest& request) {
  for (const OutboxFile& file : outbox_files) {
    const Result<ArchiveReader> reader = ArchiveReader::open_damaged_file(files, file.get_name());
    if (!reader.is_ok() || request.first == 0 || request.first >= request.end) {
      continue;
    }
    const Result<EventLog> events =
        read_event_batch(*reader, {request.first, request.end},
                         get_last_shared_tick(reader->get_summary(), request.history_term),
                         std::min(request.byte_count, kMaxHistoryBatchBytes));
    if (events.is_ok() && events->get_next_sequence() > request.first) {
      return events->save_all();
    }
  }
  return std::nullopt;
}

Result<OutboxListing> list_outbox(const FileSystem& files) {
  const Result<std::vector<FileInfo>> infos = files.list_files();
  TICKWIRE_RETURN_IF_ERROR(infos);
  OutboxListing listing;
  Bytes bytes;
  for (const auto& [name, size] : *infos) {
    if (std::optional<OutboxFile> file = parse_outbox_name(name)) {
      listing.files.push_back(*std::move(file));
    } else if (const auto acknowledgement = parse_acknowledgement_name(name)) {
      listing.acknowledgements[acknowledgement->first].push_back(acknowledgement->second);
    } else if (name.starts_with(kOutcomePrefix) && files.read_file(name, 0, size, bytes).is_ok()) {
      const Result<ByteSpan> content = unwrap_content(name, kOutcomeFormatVersion, bytes);
      if (OutcomeFile outcome; content.is_ok() && deserialize(*content, outcome)) {
        listing.outcomes.push_back(std::move(outcome));
      }
    }
  }
  std::ranges::stable_sort(listing.outcomes, {}, &OutcomeFile::confirmation_time);
  return listing;
}

Status write_outcome_file(ArchiveStore& store, const OutcomeFile& outcome) {
  return store.replace_file(make_outcome_name(outcome.record.config.incarnation),
                            wrap_content(kOutcomeFormatVersion, serialize(outcome)));
}

Status write_acknowledgement_file(FileSystem& files, Incarnation incarnation,
                                  AcknowledgedVersion version) {
  const Status status =
      files.create_file(make_acknowledgement_name(incarnation, version)).get_status();
  return status.is_ok() || status.get_code() == StatusCode::kAlreadyExists ? files.sync_directory()
                                                                           : status;
}

// Does not sync the directory: a file that reappears after a power loss is deleted again.
Status remove_outbox_files(FileSystem& files, Incarnation incarnation,
                           std::span<const OutboxFile> outbox_files,
                           std::span<const AcknowledgedVersion> versions) {
  for (const OutboxFile& file : outbox_files) {
    TICKWIRE_RETURN_IF_ERROR(remove_if_present(files, file.get_name()));
  }
  TICKWIRE_RETURN_IF_ERROR(remove_if_present(files, make_outcome_name(incarnation)));
  for (const AcknowledgedVersion& version : versions) {
    TICKWIRE_RETURN_IF_ERROR(
        remove_if_present(files, make_acknowledgement_name(incarnation, version)));
  }
  return {};
}

}  // namespace tickwire
