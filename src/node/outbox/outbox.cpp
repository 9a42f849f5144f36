// Keeps an entry for each match that this node's voters or files belong to.
#include "node/outbox/outbox.h"

#include <algorithm>

#include "match/match_id.h"

namespace tickwire {
namespace {

// A standby reads and uploads its file only if the result is incomplete after this delay.
constexpr Duration kStandbyUploadDelay = 500ms;
// A log that is unreadable in so many attempts is left to the node's next start.
constexpr int kMaxRecoveryReadCount = 3;

}  // namespace

Outbox::Outbox(ServiceContext& context, VoterRegistry& registry)
    : context_(context),
      registry_(registry),
      period_origin_(context.get_now() -
                     Duration(context.options.endpoint.id % kLiveReportInterval.count())) {
  registry_.add_listener(std::bind_front(&Outbox::handle_voter_change, this));
  registry_.set_released_match_finder([this](Incarnation incarnation) -> FindMatchResponse {
    const auto entry = entries_.find(incarnation);
    return entry != entries_.end() && entry->second.record.is_final()
               ? FindMatchResponse(entry->second.record)
               : std::nullopt;
  });
  context_.messages.subscribe<OutboxFilesWritten>(
      std::bind_front(&Outbox::handle_written_files, this));
  context_.messages.subscribe<FreeSeatCounts>([this](const FreeSeatCounts& message) {
    free_seat_counts_[message.worker_index] = message.counts;
  });
  context_.rpc.serve<ReadArchivedHistoryRequest>(
      [this](const ReadArchivedHistoryRequest& request,
             const Callback<ReadArchivedHistoryRequest::Response>& respond) {
        const auto entry = entries_.find(request.incarnation);
        const auto files =
            entry == entries_.end() ? std::vector<OutboxFile>() : entry->second.files;
        context_.archive.submit(
            [=](ArchiveStore& store) {
              return read_history_batch(store.get_files(), files, request);
            },
            respond);
      });
  context_.rpc.serve<VerifyRetainedResultRequest>(
      std::bind_front(&Outbox::verify_retained_result, this));
  context_.rpc.serve<RecordAcknowledgementRequest>(
      [this](const auto& request, const auto& respond) {
        const auto entry = entries_.find(request.incarnation);
        if (entry == entries_.end()) {
          respond(false);
        } else {
          record_acknowledgement(entry->second, request.version, [respond] { respond(true); });
        }
      });
  context_.rpc.serve<ReadOutboxFileRequest>([this](const auto& request, const auto& respond) {
    context_.archive.submit(
        [request](ArchiveStore& store) {
          return read_outbox_file_part(store.get_files(), request);
        },
        respond);
  });
  context_.rpc.serve<ListUnreportedMatchesRequest>(
      [this](const auto& request, const auto& respond) {
        respond(list_unreported_matches(request.after_incarnation));
      });
  context_.messages.subscribe<HeartbeatReceipt>([this](const HeartbeatReceipt& receipt) {
    handle_recovery_time(receipt.is_recovering ? receipt.recovery_time : WallTime());
  });
  context_.scheduler.run_after(0s, [this] { load_files(1); });
}

void Outbox::load_files(int attempt_number) {
  context_.archive.submit(
      [](ArchiveStore& store) {
        ArchiveRecovery recovery = store.recover_open_logs();
        return std::pair(std::move(recovery), list_outbox(store.get_files()));
      },
      [=, this](const std::pair<ArchiveRecovery, Result<OutboxListing>>& outcome) {
        const auto& [recovery, listing] = outcome;
        for (const std::string& error : recovery.errors) {
          report_event(NodeEventKind::kArchiveError, {}, error);
        }
        if (listing.is_ok()) {
          add_listing(*listing);
        } else {
          report_event(NodeEventKind::kArchiveError, {}, listing.get_status().get_message());
        }
        if (!listing.is_ok() || recovery.has_write_error ||
            (recovery.has_read_error && attempt_number < kMaxRecoveryReadCount)) {
          context_.scheduler.run_after(std::min(attempt_number, 5) * 1s,
                                       [=, this] { load_files(attempt_number + 1); });
          return;
        }
        is_loaded_ = true;
        has_unreadable_data_ = recovery.has_read_error;
        if (has_unreadable_data_) {
          report_event(NodeEventKind::kArchiveError, {},
                       "the recovery has skipped an unreadable file; the node keeps the segments "
                       "of its earlier runs, and tries again at its next start");
        } else {
          context_.messages.send_to_worker(0, OpenLogsRecovered{});
        }
        std::set<std::string> builds;
        for (auto& [incarnation, entry] : entries_) {
          builds.insert(entry.record.config.build);
          if (!entry.list_replicas_without_file(true).empty()) {
            mark_changed(entry);
            schedule_report(entry, 0s);
          }
        }
        if (!has_unreadable_data_ && !builds.contains("")) {  // A file may lack its record.
          event_types_.delete_unused_builds(builds);
        }
        poll_pass();
      });
}

void Outbox::add_listing(const OutboxListing& listing) {
  const Duration retention = context_.options.outbox_retention;
  for (const OutcomeFile& outcome : listing.outcomes) {
    Entry& entry = add_record(outcome.record);
    const Duration age = context_.io.get_wall_time() - outcome.confirmation_time;
    for (const ReplicaId replica_id : outcome.replica_ids) {
      entry.replicas.try_emplace(replica_id, true);
    }
    mark_newest(entry);
    entry.has_outcome_file = true;
    entry.has_row = true;
    entry.deletion_time = context_.get_now() + retention - std::clamp(age, Duration(), retention);
    schedule_report(entry, 0s);
  }
  for (const OutboxFile& file : listing.files) {
    schedule_report(add_file(file), 0s);
  }
  for (const auto& [incarnation, versions] : listing.acknowledgements) {
    // If a power loss has interrupted the deletion, these files may be the only ones left.
    if (const auto entry = entries_.find(incarnation); entry == entries_.end()) {
      context_.archive.submit(
          [incarnation, versions](ArchiveStore& store) {
            return remove_outbox_files(store.get_files(), incarnation, {}, versions);
          },
          [](const Status& /*status*/) {});
    } else {
      for (const AcknowledgedVersion& version : versions) {
        entry->second.acknowledgements[version] = true;
      }
    }
  }
}

Outbox::Entry& Outbox::add_record(const PublishedRecord& record) {
  const auto [position, is_new] = entries_.try_emplace(record.config.incarnation);
  Entry& entry = position->second;
  if (is_new || record.supersedes(entry.record)) {
    entry.record = record;
    mark_changed(entry);
  }
  return entry;
}

Outbox::Entry& Outbox::add_file(const OutboxFile& file) {
  PublishedRecord record;
  record.match_id = file.match_id;
  record.config.incarnation = file.incarnation;
  Entry& entry = add_record(record);
  if (std::ranges::count(entry.files, file) == 0) {
    entry.files.push_back(file);
    ++file_count_;
  }
  entry.content.reset();
  mark_changed(entry);
  return entry;
}

void Outbox::handle_voter_change(const LocalMatch& match) {
  const MatchConfig& config = match.record.config;
  const auto known = entries_.find(config.incarnation);
  const bool is_new = known == entries_.end();
  const bool is_changed =
      !is_new && (known->second.is_reported || match.record.supersedes(known->second.record));
  Entry& entry = add_record(match.record);
  for (const VoterEndpoint& voter : config.list_voters()) {
    const Peer* const worker = registry_.find_voter_worker(voter.id);
    if (worker != nullptr && config.has_member(voter.id)) {
      entry.replicas.try_emplace(voter.id, worker->id != voter.worker.id);
    }
  }
  // A chosen id has its row already, and the older voters report a record that adds a voter.
  const bool creates_row =
      registry_.find_voter_worker(config.primary.id) != nullptr &&
      verify_generated_match_id(match.record.match_id, context_.options.cluster_name);
  if (entry.record.is_final() || (match.is_live && (is_changed || creates_row))) {
    schedule_report(entry, 0s);
  } else {
    schedule_report(entry, get_period_delay(kLiveReportInterval));
  }
}

void Outbox::handle_written_files(const OutboxFilesWritten& message) {
  const MatchConfig& config = message.record.config;
  const OutboxFile& last_file = message.files.back();
  for (const OutboxFile& file : message.files) {
    add_file(file);
  }
  Entry& entry = entries_.at(last_file.incarnation);
  if (config.incarnation == last_file.incarnation) {
    add_record({last_file.match_id, message.record.revision, config});
  }
  const bool awaits_primary = config.primary.id != last_file.replica_id &&
                              (config.phase == MatchPhase::kEnded || config.complete_position);
  entry.deletion_time = kNever;
  entry.needs_content = !awaits_primary;
  entry.upload_time = context_.get_now() + (awaits_primary ? kStandbyUploadDelay : 0s);
  schedule_report(entry, entry.upload_time - context_.get_now());
}

void Outbox::mark_changed(Entry& entry) {
  ++entry.version;
  offered_histories_.erase(entry.get_incarnation());
  entry.report_interval = {};
  if (!entry.files.empty() || entry.record.is_final()) {
    pending_.insert(entry.get_incarnation());
  }
}

bool Outbox::Entry::is_unstarted() const {
  return record.revision == 0 && !record.is_final() && content && !content->has_io_error &&
         std::ranges::all_of(content->sources, [](const CopySource& source) {
           return !source.copy.is_lost && source.copy.position.tick == 0;
         });
}

std::vector<ReplicaId> Outbox::Entry::list_replicas_without_file(bool is_of_earlier_run) const {
  std::vector<ReplicaId> ids;
  for (const auto& [id, is_earlier] : replicas) {
    if (is_earlier == is_of_earlier_run &&
        std::ranges::count(files, id, &OutboxFile::replica_id) == 0) {
      ids.push_back(id);
    }
  }
  return ids;
}

void Outbox::report_event(NodeEventKind kind, const std::string& match_id, std::string detail) {
  context_.io.report_event({.kind = kind,
                            .time = context_.get_now(),
                            .match_id = match_id,
                            .detail = std::move(detail)});
}

}  // namespace tickwire
