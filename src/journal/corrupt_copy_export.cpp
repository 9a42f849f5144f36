#include "journal/corrupt_copy_export.h"

#include <algorithm>
#include <ranges>

#include "common/error.h"

namespace tickwire {
namespace {

bool has_copy_content(const ReplicaLog& log, const ArchiveSummary& header) {
  const Incarnation incarnation = header.identity.incarnation;
  const bool is_same_match =
      log.replica_id == header.replica_id ||
      (incarnation != 0 && log.seed.spec.identity.incarnation == incarnation);
  return is_same_match && log.get_position() == header.position &&
         log.get_first_event() <= header.first_event;
}

Result<CorruptCopyExport> export_from_log(const ReplicaLog& log,
                                          const Result<ArchiveSummary>& header) {
  Result<MatchExport> output = export_log(log);
  TICKWIRE_RETURN_IF_ERROR(output);
  ArchiveSummary& summary = output->summary;
  if (header.is_ok()) {
    summary.saved_tick = header->saved_tick;
    summary.is_over = header->is_over;
    summary.is_end_unconfirmed = header->is_end_unconfirmed;
  } else {
    summary.saved_tick = std::min(summary.saved_tick, log.last_tick);
    summary.is_over &= !log.close || log.close->kind != CloseKind::kAborted;
  }
  return CorruptCopyExport{*std::move(output), header.is_ok()};
}

Result<CorruptCopyExport> export_intact_tail(const ArchiveReader& reader) {
  MatchExport output{reader.get_summary()};
  ArchiveSummary& summary = output.summary;
  const Result<EventSequence> first_event = reader.find_intact_tail();
  TICKWIRE_RETURN_IF_ERROR(first_event);
  const bool is_complete = *first_event == summary.first_event;
  if (!is_complete) {
    summary.first_event = *first_event;
    summary.history_term = summary.position.term;
  }
  output.events = EventLog(*first_event);
  TICKWIRE_RETURN_IF_ERROR(reader.read_events(*first_event, [&](const EventView& event) {
    output.events.append(event, {});
    return true;
  }));
  return CorruptCopyExport{std::move(output), is_complete};
}

}  // namespace

Result<CorruptCopyExport> export_corrupt_copy(const FileSystem& files, const std::string& match_id,
                                              bool& has_read_error) {
  const Result<ArchiveReader> reader =
      ArchiveReader::open_damaged_file(files, make_archive_name(match_id) + kCorruptSuffix);
  if (!reader.is_ok() && reader.get_status().get_code() != StatusCode::kDataLoss) {
    return reader.get_status();
  }
  const Result<ArchiveSummary> header =
      reader.is_ok() ? Result<ArchiveSummary>(reader->get_summary()) : reader.get_status();
  const JournalIndex index = scan_journal(files, {.match_id = match_id});
  has_read_error = index.has_read_error;
  for (const ReplicaLog& log : std::views::reverse(index.logs)) {
    if (header.is_ok() && !has_copy_content(log, *header)) {
      continue;
    }
    if (Result<CorruptCopyExport> output = export_from_log(log, header); output.is_ok()) {
      return output;
    }
  }
  TICKWIRE_RETURN_IF_ERROR(reader);
  return export_intact_tail(*reader);
}

}  // namespace tickwire
