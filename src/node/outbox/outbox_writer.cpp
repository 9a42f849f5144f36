#include "node/outbox/outbox_writer.h"

#include "journal/archive_builder.h"
#include "journal/match_export.h"

namespace tickwire {
namespace {

constexpr Duration kWriteRetryDelay = 5s;

// Returns the events that `match` has in memory, followed by those of `later_frames`. Omits events
// after the match's tick: a failed step may have added some that the primary never emitted.
MatchExport export_match_tail(const ArchiveSummary& summary, const Match& match,
                              std::span<const Bytes> later_frames) {
  const EventLog& events = match.get_event_log();
  MatchExport output{summary, events.slice(events.get_first_sequence(),
                                           events.count_events_through(match.get_tick()) + 1)};
  Frame frame;
  for (const Bytes& bytes : later_frames) {
    if (!decode_frame(bytes, frame).is_ok() || !export_frame(frame, output).is_ok()) {
      break;  // The replica has already reported this frame as a divergence.
    }
  }
  return output;
}

}  // namespace

struct OutboxWriter::PendingWrite {
  ArchiveBuilder builder;  // Only for the archive thread, until the file is installed.
  std::string match_id;
  ReplicaId replica_id = 0;
  MatchRecord record;
  ReplicaCloseRecord close;
};

OutboxWriter::OutboxWriter(WorkerContext& context) : context_(context) {
  context_.messages.subscribe<OpenLogsRecovered>(
      [this](const OpenLogsRecovered& /*message*/) { close_log(kEarlierRunsId, {}); });
}

void OutboxWriter::archive_replica(ReplicaId replica_id, const Match& match,
                                   std::shared_ptr<EventSpool> spool,
                                   std::optional<Term> missing_history_term,
                                   std::span<const Bytes> later_frames, Tick saved_tick,
                                   Duration age, const MatchRecord& record,
                                   const std::optional<std::string>& discard_reason) {
  const ArchiveSummary summary{
      .match_id = match.get_spec().match_id,
      .build = match.get_spec().build,
      .replica_id = replica_id,
      .position = {match.get_term(), match.get_tick()},
      .is_over = match.is_over(),
      .result = match.is_over() ? match.get_result() : "",
      .creation_time = context_.io.get_wall_time() - age,
      .first_event = missing_history_term ? match.get_event_log().get_first_sequence() : 1,
      .history_term = missing_history_term.value_or(0),
      .identity = match.get_spec().identity};
  MatchExport output = export_match_tail(summary, match, later_frames);
  output.summary.saved_tick = std::min(saved_tick, output.summary.position.tick);
  const CloseKind final_kind =
      record.config.phase == MatchPhase::kEnded ? CloseKind::kEnded : CloseKind::kAborted;
  ++pending_write_count_;
  write_next_part(std::make_shared<PendingWrite>(PendingWrite{
      .builder = {std::move(output.summary), std::move(spool), std::move(output.events)},
      .match_id = summary.match_id,
      .replica_id = replica_id,
      .record = record,
      .close = {discard_reason ? CloseKind::kDiscarded : final_kind,
                discard_reason.value_or(record.config.end_reason)}}));
}

void OutboxWriter::write_next_part(const std::shared_ptr<PendingWrite>& write) {
  context_.archive.submit(
      [write](ArchiveStore& store) { return write->builder.write_part(store); },
      [this, write](const Result<bool>& is_installed) {
        if (!is_installed.is_ok()) {
          context_.io.report_event({.kind = NodeEventKind::kArchiveError,
                                    .time = context_.get_now(),
                                    .match_id = write->match_id,
                                    .detail = is_installed.get_status().get_message()});
          context_.scheduler.run_after(kWriteRetryDelay, [this, write] { write_next_part(write); });
        } else if (!*is_installed) {
          write_next_part(write);
        } else {
          --pending_write_count_;
          close_log(write->replica_id, write->close);
          context_.messages.send_to_control_plane(
              OutboxFilesWritten{write->builder.get_installed_files(), write->record});
        }
      });
}

void OutboxWriter::close_log(ReplicaId replica_id, const ReplicaCloseRecord& close) {
  context_.append_journal_record(serialize(JournalRecord{replica_id, close}), /*is_urgent=*/false);
}

}  // namespace tickwire
