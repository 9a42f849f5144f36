#include "journal/archive_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "common/error.h"
#include "journal/archive_builder.h"
#include "journal/corrupt_copy_export.h"
#include "journal/match_export.h"
#include "journal/recovered_logs.h"

namespace tickwire {
namespace {

// Bounds the events that the recovery of a copy holds in memory.
constexpr std::size_t kMaxRecoveryBytes = std::size_t{1} << 20;

Result<ArchiveSummary> verify_file(const FileSystem& files, const std::string& name,
                                   std::string_view match_id) {
  const Result<ArchiveReader> reader = ArchiveReader::open(files, name);
  TICKWIRE_RETURN_IF_ERROR(reader);
  TICKWIRE_RETURN_IF_ERROR(reader->verify_events());
  if (reader->get_summary().match_id != match_id) {
    return make_error(StatusCode::kDataLoss, R"({} is of match "{}", not "{}")",
                      files.get_path(name), reader->get_summary().match_id, match_id);
  }
  return reader->get_summary();
}

bool is_read_error(const Status& status) {
  return !status.is_ok() && status.get_code() != StatusCode::kNotFound &&
         status.get_code() != StatusCode::kDataLoss;
}

Status move_to_spool(ArchiveStore& store, EventLog& events, EventSpool& spool) {
  if (events.find_tail_start(kMaxRecoveryBytes) > events.get_first_sequence()) {
    TICKWIRE_RETURN_IF_ERROR(spool.append_events(store, events));
    events.drop_before(events.get_next_sequence());
  }
  return {};
}

Status build_copy(ArchiveStore& store, MatchExport output, std::shared_ptr<EventSpool> spool) {
  ArchiveBuilder builder(std::move(output.summary), std::move(spool), std::move(output.events));
  while (true) {
    const Result<std::optional<std::string>> path =
        builder.write_part(store, /*is_orphaned=*/false);
    if (!path.is_ok() || *path) {
      return path.get_status();
    }
  }
}

Result<MatchExport> export_file(const FileSystem& files, const std::string& name) {
  const Result<ArchiveReader> reader = ArchiveReader::open(files, name);
  TICKWIRE_RETURN_IF_ERROR(reader);
  return export_archive(*reader);
}

// Returns a name that no file has, for a copy that is taken out of service.
Result<std::string> choose_side_name(const FileSystem& files, std::string_view match_id,
                                     ReplicaId replica_id, std::string_view suffix) {
  for (int index = 0;; ++index) {
    std::string name = fmt::format("{}.{:016x}{}{}", make_archive_name(match_id), replica_id,
                                   index == 0 ? "" : fmt::format("-{}", index), suffix);
    Bytes bytes;
    const Status status = files.read_file(name, 0, 1, bytes);
    if (status.get_code() == StatusCode::kNotFound) {
      return name;
    }
    TICKWIRE_RETURN_IF_ERROR(status);
  }
}

// Returns the new name of the file `name`, which has the copy with `summary`.
Result<std::string> move_aside(FileSystem& files, const std::string& name,
                               const ArchiveSummary& summary, std::string_view suffix) {
  Result<std::string> side_name =
      choose_side_name(files, summary.match_id, summary.replica_id, suffix);
  TICKWIRE_RETURN_IF_ERROR(side_name);
  TICKWIRE_RETURN_IF_ERROR(files.rename_file(name, *side_name));
  TICKWIRE_RETURN_IF_ERROR(files.sync_directory());
  return side_name;
}

// Returns the match's readable orphaned files, those with the latest events first.
std::vector<ArchiveReader> open_orphans(const FileSystem& files, std::string_view match_id) {
  std::vector<ArchiveReader> orphans;
  if (const Result<std::vector<SideFile>> side_files = list_side_files(files); side_files.is_ok()) {
    for (const SideFile& file : *side_files) {
      if (file.match_id != match_id || !file.name.ends_with(kOrphanedSuffix)) {
        continue;
      }
      if (Result<ArchiveReader> reader = ArchiveReader::open(files, file.name);
          reader.is_ok() && reader->verify_events().is_ok()) {
        orphans.push_back(*std::move(reader));
      }
    }
  }
  std::ranges::stable_sort(orphans, std::greater(), [](const ArchiveReader& orphan) {
    return orphan.get_summary().first_event;
  });
  return orphans;
}

// Returns `match_ids` and those of all archive files, also the corrupt ones.
Result<std::vector<std::string>> add_archive_ids(const FileSystem& files,
                                                 std::set<std::string> match_ids) {
  for (const char* suffix : {"", kCorruptSuffix}) {
    const Result<std::vector<std::string>> archive_ids = list_archives(files, suffix);
    TICKWIRE_RETURN_IF_ERROR(archive_ids);
    match_ids.insert(archive_ids->begin(), archive_ids->end());
  }
  return std::vector(match_ids.begin(), match_ids.end());
}

}  // namespace

Result<ArchiveRecovery> ArchiveStore::recover_copies(bool skips_unreadable_files) {
  // A failure only wastes disk space.
  std::ignore = remove_stale_scratch_files(files_, recovery_range_.last);
  JournalIndex index = scan_journal(files_, {.segments = recovery_range_});
  if (index.has_read_error && !skips_unreadable_files) {
    return Status(StatusCode::kUnavailable, fmt::format("{}", fmt::join(index.corruptions, "; ")));
  }
  ArchiveRecovery recovery{.corruptions = std::move(index.corruptions),
                           .is_complete = !index.has_read_error};
  const std::vector<RecoveredLog> previous_logs = read_recovered_logs(files_);
  std::vector<RecoveredLog> recovered_logs = previous_logs;
  std::erase_if(index.logs, [](const ReplicaLog& log) { return log.close.has_value(); });
  closed_logs_.erase_closed_logs(index.logs);
  std::ranges::transform(index.logs, std::inserter(open_log_match_ids_, open_log_match_ids_.end()),
                         [](const ReplicaLog& log) { return log.seed.spec.match_id; });
  for (const ReplicaLog& log : index.logs) {
    const RecoveredLog entry{log.replica_id, log.get_position(), log.get_first_event()};
    if (std::ranges::count(previous_logs, entry) > 0) {
      continue;
    }
    const Result<bool> is_recovered = recover_log(log, recovery.corruptions);
    TICKWIRE_RETURN_IF_ERROR(is_recovered);
    if (*is_recovered) {
      recovered_logs.push_back(entry);
    } else if (!skips_unreadable_files) {
      return Status(StatusCode::kUnavailable, recovery.corruptions.back());
    }
    recovery.is_complete &= *is_recovered;
  }
  if (!recovery.is_complete && recovered_logs != previous_logs) {
    TICKWIRE_RETURN_IF_ERROR(
        replace_file(kRecoveredLogsName, encode_recovered_logs(recovered_logs)));
  }
  TICKWIRE_RETURN_IF_ERROR(restore_displaced_copies());
  verify_origins_files(files_, recovery.corruptions);
  auto match_ids = add_archive_ids(files_, {});
  TICKWIRE_RETURN_IF_ERROR(match_ids);
  recovery.match_ids = *std::move(match_ids);
  auto corrupt_match_ids = list_archives(files_, kCorruptSuffix);
  TICKWIRE_RETURN_IF_ERROR(corrupt_match_ids);
  recovery.corrupt_match_ids = *std::move(corrupt_match_ids);
  is_recovery_complete_ = recovery.is_complete;
  return recovery;
}

Result<PartialRecovery> ArchiveStore::get_partial_recovery() const {
  auto match_ids = add_archive_ids(files_, open_log_match_ids_);
  TICKWIRE_RETURN_IF_ERROR(match_ids);
  return PartialRecovery{*std::move(match_ids), open_log_match_ids_};
}

Result<bool> ArchiveStore::recover_log(const ReplicaLog& log,
                                       std::vector<std::string>& corruptions) {
  const std::string& match_id = log.seed.spec.match_id;
  const auto spool = std::make_shared<EventSpool>(match_id, log.replica_id);
  Result<MatchExport> output = export_log(log, [&](EventLog& events) {
    return log.get_first_event() > 1 ? Status() : move_to_spool(*this, events, *spool);
  });
  const bool is_corrupt = output.get_status().get_code() == StatusCode::kDataLoss;
  if (output.is_ok()) {
    // A damaged log can state a saved tick that is past its last frame.
    output->summary.saved_tick = std::min(output->summary.saved_tick, log.last_tick);
    output->summary.is_end_unconfirmed = output->summary.has_saved_end();
  }
  Status status =
      output.is_ok() ? build_copy(*this, *std::move(output), spool) : output.get_status();
  spool->remove_files();
  if (status.is_ok()) {
    return true;
  }
  corruptions.push_back(status.get_message());
  // An existing copy that cannot be read is not replaced.
  if (is_corrupt || is_read_error(verify_copy(match_id).get_status())) {
    return is_corrupt;
  }
  return status;
}

Result<ArchiveOrigins> ArchiveStore::attach_to_store(const StoreAttachment& attachment) {
  const Result<ArchiveOrigins> previous = read_archive_origins(files_);
  TICKWIRE_RETURN_IF_ERROR(previous);
  const ArchiveOrigins origins = previous->attach(attachment);
  for (const char* name : kOriginsNames) {
    if (const Result<ArchiveOrigins> stored = read_origins_file(files_, name);
        stored.is_ok() && *stored == origins) {
      continue;
    }
    // If nothing has changed, this only repairs one file, and may fail on a full disk.
    const Status status = replace_file(name, encode_archive_origins(origins));
    TICKWIRE_RETURN_IF_ERROR(origins == *previous ? Status() : status);
  }
  // The directory sync of an earlier call may have failed.
  TICKWIRE_RETURN_IF_ERROR(files_.sync_directory());
  return origins;
}

Result<EventLog> ArchiveStore::read_journaled_events(const std::string& match_id,
                                                     ReplicaId replica_id) const {
  const JournalIndex index =
      scan_journal(files_, {.match_id = match_id, .segments = {.first = recovery_range_.last + 1}});
  const auto log = std::ranges::find(index.logs.rbegin(), index.logs.rend(), replica_id,
                                     &ReplicaLog::replica_id);
  // An unreadable segment cuts a log short, but another attempt may read it.
  if (index.has_read_error) {
    return Status(StatusCode::kUnavailable, index.corruptions.front());
  }
  if (log == index.logs.rend()) {
    return make_error(StatusCode::kDataLoss, R"(the journal has no log of match "{}")", match_id);
  }
  if (log->get_first_event() > 1) {
    return make_error(StatusCode::kUnavailable,
                      R"(the journal does not yet have the older events of match "{}")", match_id);
  }
  Result<MatchExport> output = export_log(*log);
  TICKWIRE_RETURN_IF_ERROR(output);
  return std::move(output->events);
}

Status ArchiveStore::commit_copy(const std::string& match_id, ScratchFile& file) {
  Status status = install_copy(match_id, file);
  file.remove();
  return status;
}

Status ArchiveStore::install_copy(const std::string& match_id, ScratchFile& file) {
  const Result<ArchiveSummary> existing = verify_copy(match_id);
  TICKWIRE_RETURN_IF_ERROR(file.sync());
  const Result<ArchiveSummary> summary = verify_file(files_, file.get_name(), match_id);
  TICKWIRE_RETURN_IF_ERROR(summary);
  const std::string name = make_archive_name(match_id);
  if (is_read_error(existing.get_status())) {
    // The unreadable copy may have more events, unless its header shows otherwise.
    const Result<ArchiveSummary> header = ArchiveReader::read_summary(files_, name);
    if (!header.is_ok() || !are_of_same_match(*header, *summary) ||
        header->position != summary->position || header->first_event < summary->first_event) {
      return existing.get_status();
    }
  }
  if (!existing.is_ok()) {
    return install_file(file, name);
  }
  if (!are_of_same_match(*existing, *summary)) {
    TICKWIRE_RETURN_IF_ERROR(move_aside(files_, name, *existing, kDisplacedSuffix));
    return install_file(file, name);
  }
  // Of two copies with the same range, only one with the saved end can restore the phase `ended`.
  const auto get_rank = [](const ArchiveSummary& copy) {
    return std::tuple(copy.position, ~copy.first_event, copy.has_saved_end(),
                      !copy.is_end_unconfirmed);
  };
  const bool is_newer = get_rank(*existing) < get_rank(*summary);
  const ArchiveSummary& newer = is_newer ? *summary : *existing;
  const ArchiveSummary& older = is_newer ? *existing : *summary;
  if (older.first_event < newer.first_event) {
    const std::string& older_name = is_newer ? name : file.get_name();
    const Result<MatchExport> older_copy = export_file(files_, older_name);
    TICKWIRE_RETURN_IF_ERROR(older_copy);
    Result<MatchExport> merged = export_file(files_, is_newer ? file.get_name() : name);
    TICKWIRE_RETURN_IF_ERROR(merged);
    if (prepend_older_events(*older_copy, *merged)) {
      for (const ArchiveReader& orphan : open_orphans(files_, match_id)) {
        if (const Result<MatchExport> oldest = export_archive(orphan); oldest.is_ok()) {
          std::ignore = prepend_older_events(*oldest, *merged);
        }
      }
      file.remove();  // The builder's file may have the same name.
      return build_copy(*this, *std::move(merged),
                        std::make_shared<EventSpool>(match_id, newer.replica_id));
    }
    // Events lie between the two, and a file holds only one range.
    TICKWIRE_RETURN_IF_ERROR(orphan_unmerged_copy(older_name, older));
  }
  // The directory sync of the existing copy may have failed.
  return is_newer ? install_file(file, name) : files_.sync_directory();
}

// The holder of the newer copy fetches the older one again at each check.
Status ArchiveStore::orphan_unmerged_copy(const std::string& name, const ArchiveSummary& summary) {
  if (std::ranges::count(open_orphans(files_, summary.match_id), summary,
                         &ArchiveReader::get_summary) > 0) {
    return {};
  }
  const Result<std::string> orphan_name = move_aside(files_, name, summary, kOrphanedSuffix);
  TICKWIRE_RETURN_IF_ERROR(orphan_name);
  unmerged_paths_[summary.match_id].push_back(files_.get_path(*orphan_name));
  return {};
}

std::vector<std::string> ArchiveStore::take_unmerged_paths(const std::string& match_id) {
  auto entry = unmerged_paths_.extract(match_id);
  return entry.empty() ? std::vector<std::string>() : std::move(entry.mapped());
}

Result<std::string> ArchiveStore::commit_orphaned_copy(const std::string& match_id,
                                                       ReplicaId replica_id, ScratchFile& file) {
  const Result<std::string> name = choose_side_name(files_, match_id, replica_id, kOrphanedSuffix);
  TICKWIRE_RETURN_IF_ERROR(name);
  TICKWIRE_RETURN_IF_ERROR(install_file(file, *name));
  return files_.get_path(*name);
}

Result<std::string> ArchiveStore::orphan_copy(const ArchiveSummary& summary) {
  const Result<ArchiveReader> reader = open_copy(summary.match_id);
  TICKWIRE_RETURN_IF_ERROR(reader);
  if (reader->get_summary() != summary) {
    return Status(StatusCode::kUnavailable, "the copy has been replaced");
  }
  const Result<std::string> name =
      move_aside(files_, make_archive_name(summary.match_id), summary, kOrphanedSuffix);
  TICKWIRE_RETURN_IF_ERROR(name);
  std::ignore = restore_displaced_copies();  // The next start repeats it.
  return files_.get_path(*name);
}

Status ArchiveStore::restore_displaced_copies() {
  const Result<std::vector<SideFile>> side_files = list_side_files(files_);
  TICKWIRE_RETURN_IF_ERROR(side_files);
  for (const auto& [name, match_id] : *side_files) {
    if (name.ends_with(kDisplacedSuffix) &&
        open_copy(match_id).get_status().get_code() == StatusCode::kNotFound) {
      TICKWIRE_RETURN_IF_ERROR(files_.rename_file(name, make_archive_name(match_id)));
    }
  }
  return {};
}

Status ArchiveStore::replace_file(const std::string& name, ByteSpan bytes) {
  ScratchFile file = make_scratch_file(0);
  Status status = file.append(bytes);
  status = status.is_ok() ? install_file(file, name) : status;
  file.remove();
  return status;
}

Status ArchiveStore::install_file(ScratchFile& file, const std::string& name) {
  TICKWIRE_RETURN_IF_ERROR(file.sync());
  TICKWIRE_RETURN_IF_ERROR(files_.rename_file(file.get_name(), name));
  return files_.sync_directory();
}

Result<ArchiveReader> ArchiveStore::open_copy(const std::string& match_id) const {
  return ArchiveReader::open(files_, make_archive_name(match_id));
}

Result<ArchiveSummary> ArchiveStore::verify_copy(const std::string& match_id) {
  const std::string name = make_archive_name(match_id);
  Result<ArchiveSummary> summary = verify_file(files_, name, match_id);
  if (summary.get_status().get_code() == StatusCode::kDataLoss) {
    std::ignore = files_.rename_file(name, name + kCorruptSuffix);
    lost_copy_cache_.invalidate_entry(match_id);
  }
  return summary;
}

Status ArchiveStore::rebuild_copy(const std::string& match_id) {
  Result<CorruptCopyExport> rebuilt = lost_copy_cache_.export_copy(match_id);
  TICKWIRE_RETURN_IF_ERROR(rebuilt);
  const ArchiveSummary summary = rebuilt->output.summary;
  TICKWIRE_RETURN_IF_ERROR(build_copy(*this, std::move(rebuilt->output),
                                      std::make_shared<EventSpool>(match_id, summary.replica_id)));
  // A file that kept this name would bring the copy back after its acknowledgement.
  const std::string name = make_archive_name(match_id) + kCorruptSuffix;
  return rebuilt->is_complete ? files_.remove_file(name)
                              : move_aside(files_, name, summary, kOrphanedSuffix).get_status();
}

Status ArchiveStore::orphan_corrupt_file(const std::string& match_id) {
  return move_aside(files_, make_archive_name(match_id) + kCorruptSuffix, {.match_id = match_id},
                    kOrphanedSuffix)
      .get_status();
}

Status ArchiveStore::read_bytes(const std::string& match_id, std::uint64_t offset, std::size_t size,
                                Bytes& output) const {
  return files_.read_file(make_archive_name(match_id), offset, size, output);
}

Status ArchiveStore::record_closed_log(const std::string& match_id) {
  const Result<ArchiveSummary> summary =
      ArchiveReader::read_summary(files_, make_archive_name(match_id));
  TICKWIRE_RETURN_IF_ERROR(summary);
  return closed_logs_.append_entry({summary->replica_id, summary->position, summary->first_event});
}

bool ArchiveStore::remove_damaged_copy(const std::string& name, const ArchiveSummary& summary) {
  const Result<ArchiveSummary> current = ArchiveReader::read_summary(files_, name);
  return current.is_ok() && *current == summary && files_.remove_file(name).is_ok();
}

Result<bool> ArchiveStore::remove_copy(const ArchiveSummary& summary) {
  const Result<ArchiveReader> reader = open_copy(summary.match_id);
  TICKWIRE_RETURN_IF_ERROR(reader);
  if (reader->get_summary() != summary) {
    return false;
  }
  TICKWIRE_RETURN_IF_ERROR(files_.remove_file(make_archive_name(summary.match_id)));
  // The result is ignored: a copy that reappears after a power loss is deleted again.
  std::ignore = files_.sync_directory();
  return true;
}

}  // namespace tickwire
