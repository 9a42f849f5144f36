#include "journal/archive_store.h"

#include <algorithm>
#include <tuple>

#include "common/error.h"
#include "journal/archive_builder.h"
#include "journal/match_export.h"

namespace tickwire {
namespace {

// Bounds the events that the recovery of a copy holds in memory.
constexpr std::size_t kMaxRecoveryBytes = std::size_t{1} << 20;

OutboxFile get_outbox_file(const ReplicaLog& log) {
  const MatchSpec& spec = log.initial_checkpoint.spec;
  return {spec.match_id, spec.identity.incarnation, log.replica_id, log.get_first_event()};
}

Status move_to_spool(ArchiveStore& store, EventLog& events, EventSpool& spool) {
  if (events.find_tail_start(kMaxRecoveryBytes) > events.get_first_sequence()) {
    TICKWIRE_RETURN_IF_ERROR(spool.append_events(store, events));
    events.drop_before(events.get_next_sequence());
  }
  return {};
}

}  // namespace

ArchiveRecovery ArchiveStore::recover_open_logs() {
  // A failure only wastes disk space.
  std::ignore = remove_stale_scratch_files(files_, recovery_range_.last);
  JournalIndex index = scan_journal(files_, {.segments = recovery_range_});
  ArchiveRecovery recovery{.errors = std::move(index.corruptions),
                           .has_read_error = index.has_read_error};
  for (const ReplicaLog& log : index.logs) {
    if (log.close) {
      continue;
    }
    OutboxFile file = get_outbox_file(log);
    bool has_write_error = false;
    const Status status = verify_archive(files_, file.get_name()).is_ok()
                              ? files_.sync_directory()
                              : write_log_file(log, /*saved_tick=*/0, has_write_error);
    const bool is_corrupt = !has_write_error && status.get_code() == StatusCode::kDataLoss;
    if (status.is_ok()) {
      recovery.files.push_back(std::move(file));
    } else {
      recovery.errors.push_back(status.get_message());
      recovery.has_write_error |= has_write_error;
      recovery.has_read_error |= !has_write_error && !is_corrupt;
    }
  }
  return recovery;
}

Status ArchiveStore::rebuild_file(const OutboxFile& file, const JournalIndex& index) {
  const Result<ArchiveSummary> header = ArchiveReader::read_summary(files_, file.get_name());
  const auto log = std::ranges::find(index.logs.rbegin(), index.logs.rend(), file, get_outbox_file);
  // A log ends early at an unreadable segment, and only the header would show that.
  const bool is_usable =
      log != index.logs.rend() &&
      (header.is_ok() ? log->get_position() >= header->position : !index.has_read_error);
  if (!is_usable) {
    return index.has_read_error
               ? Status(StatusCode::kUnavailable, index.corruptions.front())
               : Status(StatusCode::kDataLoss, "the journal no longer has the replica's whole log");
  }
  bool has_write_error = false;
  return write_log_file(*log, header.is_ok() ? header->saved_tick : 0, has_write_error);
}

Status ArchiveStore::write_log_file(const ReplicaLog& log, Tick saved_tick, bool& has_write_error) {
  const auto spool =
      std::make_shared<EventSpool>(log.initial_checkpoint.spec.match_id, log.replica_id);
  Result<MatchExport> output = export_log(log, [&](EventLog& events) {
    Status status = log.get_first_event() > 1 ? Status() : move_to_spool(*this, events, *spool);
    has_write_error = !status.is_ok();
    return status;
  });
  Status status = output.get_status();
  if (output.is_ok()) {
    // A damaged log can state a saved tick that is past its last frame.
    output->summary.saved_tick =
        std::min(std::max(output->summary.saved_tick, saved_tick), log.last_tick);
    status = ArchiveBuilder(std::move(output->summary), spool, std::move(output->events))
                 .write_all_parts(*this);
    has_write_error = !status.is_ok();
  }
  spool->remove_files();
  return status;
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

}  // namespace tickwire
