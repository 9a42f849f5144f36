#include "node/archive/archive_manager.h"

#include <algorithm>
#include <ranges>

#include "journal/match_export.h"
#include "node/archive/copy_rebuild.h"
#include "node/archive/record_update.h"

namespace tickwire {
namespace {

// A missing copy is replaced only if it is still missing after this time: the other replicas of a
// match write theirs at the same moment, and a restarted node lists its own again.
constexpr Duration kRepairDelay = 3s;
constexpr Duration kMinProbeInterval = 5s;
constexpr Duration kProbeIntervalPerCopy = 20ms;
// The first interval at which a copy's file and record are read even though the other holder
// answers its probes. It starts short and doubles, so that a lost record is restored soon after the
// match's end, when the backend is likely to request the result.
constexpr Duration kMinAuditInterval = 5s;
constexpr Duration kMaxAuditInterval = 1h;
// The primary lists the copies of all members with one write, once they have had time to make
// theirs. A standby lists its own only if the primary has not, and is no longer trying to.
constexpr Duration kPrimaryListingDelay = 10ms;
constexpr Duration kStandbyListingDelay = 500ms;
// Spreads the checks of many copies over time.
constexpr Duration kCheckSpacing = 2ms;
// A file that fails so many attempts of the recovery is left to the node's next start.
constexpr int kMaxStrictRecoveryCount = 3;
constexpr Duration kStrictRecoveryInterval = 1s;
// A removed replica waits this long for the other members' fsyncs before it writes a copy.
constexpr Duration kReplacementQueryInterval = 100ms;
constexpr int kMaxReplacementQueryCount = 5;
// Each attempt to rebuild a copy can scan the whole journal.
constexpr Duration kMaxRebuildRetryDelay = 5min;
constexpr Duration kEvacuationRetryDelay = 1s;
// The match of an unfinished copy may still be running on other nodes, and restoring its record
// from the copy would abort it. This delay lets its primary, or the holder of a complete copy,
// restore the record first.
constexpr Duration kUnfinishedRestorationDelay = 5s;
// Bounds the share of the copies in the periodic read of all revisions that a machine expects.
constexpr std::size_t kMaxExpectedKeyCount = 16;
constexpr Duration kCloseRecordPollInterval = 10ms;

Duration get_probe_interval(std::ptrdiff_t copy_count) {
  return std::max(kMinProbeInterval, kProbeIntervalPerCopy * copy_count);
}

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

// True if the match's copy lacks older events, which an orphaned file on this node may have.
bool has_orphaned_events(const ArchiveStore& store, const std::string& match_id) {
  const Result<ArchiveReader> reader = store.open_copy(match_id);
  if (!reader.is_ok() || reader->get_summary().first_event == 1) {
    return false;
  }
  const Result<std::vector<SideFile>> files = list_side_files(store.get_files());
  return !files.is_ok() || std::ranges::any_of(*files, [&](const SideFile& file) {
    return file.match_id == match_id && file.name.ends_with(kOrphanedSuffix);
  });
}

}  // namespace

ArchiveManager::ArchiveManager(WorkerContext& context, WorkerDirectory& directory, KeyMonitor& keys)
    : context_(context), directory_(directory), keys_(keys) {
  if (context_.options.worker_index == 0) {
    unchecked_match_ids_.reset();
    ++pending_write_count_;
    context_.scheduler.run_after(0s, [this] { recover_copies(); });
  }
}

void ArchiveManager::recover_copies(int attempt_number) {
  const bool is_strict = attempt_number <= kMaxStrictRecoveryCount;
  context_.archive.submit(
      [is_strict](ArchiveStore& store) {
        Result<ArchiveRecovery> recovery = store.recover_copies(!is_strict);
        return std::pair(std::move(recovery), store.get_partial_recovery());
      },
      [=, this](const std::pair<Result<ArchiveRecovery>, Result<PartialRecovery>>& outcome) {
        const auto& [recovery, partial] = outcome;
        if (!recovery.is_ok()) {
          report_error({}, recovery.get_status().get_message());
          context_.scheduler.run_after(is_strict ? kStrictRecoveryInterval : kMinProbeInterval,
                                       [=, this] { recover_copies(attempt_number + 1); });
          if (!is_strict && !open_log_match_ids_) {
            adopt_closed_copies();
          }
          return;
        }
        open_log_match_ids_.reset();
        for (const std::string& corruption : recovery->corruptions) {
          report_error({}, corruption);
        }
        unchecked_match_ids_.emplace(recovery->match_ids.begin(), recovery->match_ids.end());
        if (recovery->is_complete) {
          earlier_runs_close_number_ = close_log(kEarlierRunsId, {});
          recovered_match_ids_ =
              partial.is_ok() ? partial->open_log_match_ids : *unchecked_match_ids_;
        } else {
          --pending_write_count_;
          ++unevacuated_count_;
          report_error({},
                       "the recovery has skipped an unreadable file, so results of earlier runs "
                       "may be missing or incomplete; the node keeps their segments, and tries "
                       "again at its next start");
        }
        for (const std::string& match_id : recovery->corrupt_match_ids) {
          // The store under which the file was written is no longer recorded.
          damaged_copies_.watch_file(make_archive_name(match_id) + kCorruptSuffix,
                                     CopyOrigin::kOtherCluster);
        }
        identify_store(context_, directory_, keys_, /*known_id=*/0,
                       [this, match_ids = recovery->match_ids](const StoreIdentity& identity) {
                         attach_to_store({identity.id, identity.has_own_keys, match_ids});
                       });
      });
}

void ArchiveManager::adopt_closed_copies() {
  context_.archive.submit(
      [](ArchiveStore& store) { return store.get_partial_recovery(); },
      [this](const Result<PartialRecovery>& recovery) {
        if (!recovery.is_ok()) {
          return;
        }
        open_log_match_ids_ = recovery->open_log_match_ids;
        identify_store(context_, directory_, keys_, /*known_id=*/0,
                       [this, match_ids = recovery->match_ids](const StoreIdentity& identity) {
                         attach_to_store({identity.id, identity.has_own_keys, match_ids});
                       });
      });
}

void ArchiveManager::attach_to_store(const StoreAttachment& attachment) {
  context_.archive.submit(
      [attachment](ArchiveStore& store) {
        return std::pair(store.attach_to_store(attachment),
                         !store.get_acknowledgement_log().read_entries().empty());
      },
      [this, attachment](const std::pair<Result<ArchiveOrigins>, bool>& outcome) {
        const auto& [origins, has_acknowledgements] = outcome;
        if (!origins.is_ok()) {
          report_error({}, origins.get_status().get_message());
          context_.scheduler.run_after(kMinProbeInterval,
                                       [this, attachment] { attach_to_store(attachment); });
          // The store of a standalone node is new, so no file of an earlier run belongs to it.
          if (!context_.options.is_standalone) {
            return;
          }
        } else {
          attachment_ = {attachment.store_id, attachment.has_own_keys};
          if (has_acknowledgements) {
            acknowledgements_.start_comparison();
          }
          std::ranges::copy(std::views::keys(origins->other_store_ids),
                            std::back_inserter(attachment_->match_ids));
        }
        const Duration spacing = context_.options.is_standalone ? 0s : kCheckSpacing;
        Duration delay{};
        for (const std::string& match_id : attachment.match_ids) {
          if (open_log_match_ids_ && open_log_match_ids_->contains(match_id)) {
            continue;
          }
          if (!origins.is_ok() || origins->other_store_ids.contains(match_id)) {
            copies_[match_id].origin =
                attachment.has_own_keys ? CopyOrigin::kOtherStore : CopyOrigin::kOtherCluster;
          }
          schedule_check(match_id, std::exchange(delay, delay + spacing));
        }
      });
}

// A running node cannot have changed its cluster. So if a node that has just started has given the
// emptied store another id, the copies move to that id.
void ArchiveManager::refresh_store_identity() {
  if (!attachment_) {
    return;
  }
  acknowledgements_.start_comparison();
  identify_store(context_, directory_, keys_, attachment_->store_id,
                 [this](const StoreIdentity& identity) {
                   attachment_->store_id = identity.id;
                   context_.archive.submit(
                       [attachment = *attachment_](ArchiveStore& store) {
                         return store.attach_to_store(attachment);
                       },
                       [this](const Result<ArchiveOrigins>& origins) {
                         if (!origins.is_ok()) {
                           report_error({}, origins.get_status().get_message());
                           context_.scheduler.run_after(kMinProbeInterval,
                                                        [this] { refresh_store_identity(); });
                         }
                       });
                 });
}

std::uint64_t ArchiveManager::close_log(ReplicaId replica_id, const ReplicaCloseRecord& close) {
  --pending_write_count_;
  return context_.append_journal_record(serialize(JournalRecord{replica_id, close}),
                                        /*is_urgent=*/context_.options.is_standalone);
}

void ArchiveManager::archive_replica(ReplicaId replica_id, const Match& match,
                                     std::shared_ptr<EventSpool> spool,
                                     std::optional<Term> missing_history_term,
                                     std::span<const Bytes> later_frames, Tick saved_tick,
                                     Duration age, const StoredConfig& record,
                                     std::optional<std::string> discard_reason) {
  closed_records_.add_record(replica_id, record);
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
  // The players of an aborted match were told so. Clearing `is_over` keeps this copy from turning
  // the record into that of an ended match.
  output.summary.is_over &= record.config.phase != MatchPhase::kAborted;
  ++pending_write_count_;
  extend_evacuation();
  const MatchConfig& config = record.config;
  const auto copy = std::make_shared<ReplicaCopy>(ReplicaCopy{
      .builder = {std::move(output.summary), std::move(spool), std::move(output.events)},
      .match_id = summary.match_id,
      .replica_id = replica_id,
      .first_event = summary.first_event,
      .record = record,
      .discard_reason = std::move(discard_reason)});
  std::erase_if(pending_copies_, [](const auto& pending) { return pending.expired(); });
  pending_copies_.push_back(copy);
  // A spare that was never listed can have read the record of another match with the same id.
  const bool is_same_match = config.incarnation == summary.identity.incarnation;
  copy->discard_reason&& is_same_match ? write_copy_unless_replaced(copy)
                                       : write_replica_copy(copy);
}

void ArchiveManager::write_copy_unless_replaced(const std::shared_ptr<ReplicaCopy>& copy,
                                                int attempt_number) {
  const auto handle_answer = [=, this](const Result<bool>& is_replaced) {
    if (is_replaced.is_ok() && !*is_replaced && attempt_number < kMaxReplacementQueryCount) {
      context_.scheduler.run_after(kReplacementQueryInterval, [=, this] {
        write_copy_unless_replaced(copy, attempt_number + 1);
      });
      return;
    }
    if (!is_replaced.is_ok() || !*is_replaced) {
      write_replica_copy(copy);
      return;
    }
    close_log(copy->replica_id, {CloseKind::kDiscarded, *copy->discard_reason});
    context_.archive.submit(
        [copy](ArchiveStore& /*store*/) {
          copy->builder.remove_spool();
          return true;
        },
        [](bool /*is_removed*/) {});
  };
  const MatchConfig& config = copy->record.config;
  context_.rpc.call(
      config.primary.worker,
      AreEventsDurableRequest{config.primary.id, context_.options.endpoint, copy->first_event},
      {kCopyProbeTimeout}, handle_answer);
}

void ArchiveManager::write_replica_copy(const std::shared_ptr<ReplicaCopy>& copy) {
  const bool is_orphaned =
      !copy->discard_reason && copy->record.config.end_reason == kReplacedEndReason;
  context_.archive.submit(
      [=](ArchiveStore& store) { return copy->builder.write_part(store, is_orphaned); },
      [=, this](const Result<std::optional<std::string>>& path) {
        if (!path.is_ok()) {
          copy->has_failed = true;
          report_error(copy->match_id, path.get_status().get_message());
          context_.scheduler.run_after(kMinProbeInterval, [=, this] { write_replica_copy(copy); });
        } else if (!*path) {
          if (!copy->has_failed) {
            extend_evacuation();
          }
          write_replica_copy(copy);
        } else if (is_orphaned) {
          close_log(copy->replica_id, {CloseKind::kAborted, kReplacedEndReason});
          report_error(copy->match_id,
                       fmt::format("{}; its events are only in {}", kReplacedEndReason, **path));
        } else {
          handle_replica_copy(*copy);
        }
      });
}

void ArchiveManager::handle_replica_copy(const ReplicaCopy& copy) {
  const std::string& match_id = copy.match_id;
  const MatchConfig& config = copy.record.config;
  if (copy.discard_reason) {
    close_log(copy.replica_id, {CloseKind::kDiscarded, *copy.discard_reason});
    add_copy(match_id, {});
    return;
  }
  copies_[match_id].close_record_number =
      close_log(copy.replica_id,
                {config.phase == MatchPhase::kEnded ? CloseKind::kEnded : CloseKind::kAborted,
                 config.end_reason});
  copies_[match_id].partner.reset();
  copies_[match_id].has_failed_removal = false;
  if (config.primary.id == copy.replica_id) {
    schedule_check(match_id, kPrimaryListingDelay, copy.record);
    copies_[match_id].is_listing_members = true;
  } else if (config.phase == MatchPhase::kEnded) {
    wait_for_listing(match_id, config.primary.worker);
  } else {
    schedule_check(match_id, kStandbyListingDelay);
  }
}

// While the store is slow, two more writers per match would slow it further.
void ArchiveManager::wait_for_listing(const std::string& match_id, const WorkerEndpoint& primary) {
  const Check check{match_id, copies_[match_id].check_id = ++last_check_id_};
  context_.scheduler.run_after(kStandbyListingDelay, [=, this] {
    if (find_copy(check) == nullptr) {
      return;
    }
    context_.rpc.call(primary, IsListingCopiesRequest{match_id}, {kCopyProbeTimeout},
                      [=, this](const Result<bool>& is_listing) {
                        if (!is_listing.is_ok() || !*is_listing) {
                          probe_other_holder(check, {});
                        } else if (find_copy(check) != nullptr) {
                          wait_for_listing(match_id, primary);
                        }
                      });
  });
}

bool ArchiveManager::is_listing_copies(const std::string& match_id) const {
  const auto copy = copies_.find(match_id);
  return copy != copies_.end() && copy->second.is_listing_members;
}

bool ArchiveManager::has_usable_copy(const std::string& match_id) const {
  return (is_managing_copy(match_id) && !is_copy_unreadable(match_id) &&
          !copies_.at(match_id).has_failed_removal) ||
         (unchecked_match_ids_ && unchecked_match_ids_->contains(match_id)) ||
         std::ranges::any_of(pending_copies_, [&](const auto& pending) {
           const auto copy = pending.lock();
           return copy && copy->match_id == match_id && !copy->has_failed;
         });
}

void ArchiveManager::add_copy(const std::string& match_id, const Status& write_status) {
  if (write_status.is_ok()) {
    copies_[match_id].has_failed_removal = false;
    request_check(match_id);
  } else {
    report_error(match_id, write_status.get_message());
  }
}

void ArchiveManager::request_check(const std::string& match_id,
                                   std::optional<StoredConfig> record) {
  if (const auto copy = copies_.find(match_id); copy != copies_.end()) {
    copy->second.partner.reset();
    schedule_check(match_id, {}, std::move(record));
  }
}

void ArchiveManager::start_evacuation() {
  if (is_evacuating()) {
    return;
  }
  evacuation_.start();
  schedule_all_checks();
}

void ArchiveManager::check_all_copies() {
  for (auto& [match_id, copy] : copies_) {
    copy.listed_version.reset();
    if (unchecked_match_ids_) {
      unchecked_match_ids_->insert(match_id);
    }
  }
  schedule_all_checks();
}

void ArchiveManager::schedule_all_checks() {
  Duration delay{};
  for (auto& [match_id, copy] : copies_) {
    copy.partner.reset();
    schedule_check(match_id, std::exchange(delay, delay + kCheckSpacing));
  }
}

void ArchiveManager::append_expected_keys(std::vector<KeyRevision>& keys) {
  auto entry = copies_.upper_bound(last_expected_match_id_);
  for (std::size_t count = std::min(copies_.size(), kMaxExpectedKeyCount); count > 0; --count) {
    entry = entry == copies_.end() ? copies_.begin() : entry;
    const auto& [match_id, copy] = *entry++;
    last_expected_match_id_ = match_id;
    if (copy.partner) {
      keys.push_back({get_match_key(match_id), copy.record_revision});
    }
  }
}

void ArchiveManager::handle_record_revision(const std::string& match_id, Revision revision) {
  const auto copy = copies_.find(match_id);
  if (copy != copies_.end() && copy->second.partner && copy->second.record_revision != revision) {
    request_check(match_id);
  }
}

bool ArchiveManager::is_evacuated() const {
  return is_evacuating() && (evacuation_.has_timed_out() ||
                             (pending_write_count_ == 0 && copies_.empty() && is_recovered()));
}

std::size_t ArchiveManager::count_remaining_copies() const {
  if (!is_evacuating()) {
    return 0;
  }
  std::size_t count = unevacuated_count_ + pending_write_count_ + copies_.size();
  if (unchecked_match_ids_) {
    // Copies from an earlier run enter `copies_` only after the store has been identified.
    count += std::ranges::count_if(*unchecked_match_ids_, [&](const std::string& match_id) {
      return !copies_.contains(match_id);
    });
  }
  return count;
}

void ArchiveManager::report_remaining_copies() {
  if (const std::size_t count = count_remaining_copies(); count > 0) {
    report_error({}, describe_remaining_copies(count));
  }
}

void ArchiveManager::report_error(const std::string& match_id, const std::string& message) {
  context_.io.report_event({.kind = NodeEventKind::kArchiveError,
                            .time = context_.get_now(),
                            .match_id = match_id,
                            .detail = message});
}

void ArchiveManager::schedule_check(const std::string& match_id, Duration delay,
                                    std::optional<StoredConfig> record) {
  const std::uint64_t check_id = copies_[match_id].check_id = ++last_check_id_;
  copies_[match_id].is_listing_members = false;
  // A pointer keeps the timers of the many copies without a record small.
  const auto known = record ? std::make_shared<StoredConfig>(*std::move(record)) : nullptr;
  context_.scheduler.run_after(delay, [this, match_id, check_id, known] {
    probe_other_holder({match_id, check_id}, known ? std::optional(*known) : std::nullopt);
  });
}

void ArchiveManager::probe_other_holder(const Check& check,
                                        const std::optional<StoredConfig>& known_record) {
  const Copy* const copy = find_copy(check);
  if (copy == nullptr) {
    return;
  }
  if (!copy->partner || context_.get_now() >= copy->next_audit_time) {
    verify_file(check, known_record);
    return;
  }
  context_.rpc.call(copy->partner->worker, DescribeCopyRequest{check.match_id}, {kCopyProbeTimeout},
                    [=, this, position = copy->partner->position](const Result<CopyState>& state) {
                      if (holds_copy(state, position) && !state->is_leaving) {
                        finish_check(check, /*has_enough_copies=*/true);
                      } else {
                        verify_file(check, known_record);
                      }
                    });
}

void ArchiveManager::verify_file(const Check& check,
                                 const std::optional<StoredConfig>& known_record) {
  context_.archive.submit(
      [match_id = check.match_id](ArchiveStore& store) {
        return std::pair(store.verify_copy(match_id), store.take_unmerged_paths(match_id));
      },
      [=, this](const std::pair<Result<ArchiveSummary>, std::vector<std::string>>& outcome) {
        const auto& [summary, unmerged_paths] = outcome;
        for (const std::string& path : unmerged_paths) {
          report_error(check.match_id,
                       fmt::format("events are missing between two partial copies, so the older "
                                   "one is now the orphaned file {}",
                                   path));
        }
        const StatusCode code = summary.get_status().get_code();
        handle_verification(check.match_id, code);
        if (code != StatusCode::kOk && code != StatusCode::kNotFound) {
          report_error(check.match_id, summary.get_status().get_message());
        }
        if (code == StatusCode::kNotFound || code == StatusCode::kDataLoss) {
          rebuild_only_copy(context_, check.match_id, is_evacuating() ? 2 : 1,
                            std::bind_front(&ArchiveManager::handle_rebuild, this, check));
        } else if (code != StatusCode::kOk) {
          mark_checked(check.match_id);
          finish_check(check, /*has_enough_copies=*/false);
        } else if (Copy* const copy = find_copy(check)) {
          copy->partner.reset();
          const bool was_listed =
              copy->listed_version == std::pair(summary->replica_id, summary->get_range());
          list_copy(context_,
                    {*summary, copy->origin, was_listed,
                     /*is_of_this_run=*/copy->close_record_number != 0},
                    known_record, may_restore_unfinished(*copy),
                    std::bind_front(&ArchiveManager::handle_listing, this, check, *summary));
        }
      });
}

void ArchiveManager::handle_rebuild(const Check& check, const Result<bool>& is_rebuilt) {
  if (is_rebuilt.is_ok() && *is_rebuilt) {
    repeat_check(check, {});
    return;
  }
  if (!is_rebuilt.is_ok()) {
    report_error(check.match_id, "cannot rebuild the corrupt archive file: " +
                                     is_rebuilt.get_status().get_message());
  }
  if (is_rebuilt.is_ok()) {
    mark_checked(check.match_id);
    stop_tracking_copy(check);  // A partner notices, and replaces it.
  } else if (Copy* const copy = find_copy(check)) {
    // These errors may be permanent, and must not keep the node from completing its recovery.
    const StatusCode code = is_rebuilt.get_status().get_code();
    if (code == StatusCode::kInternal || code == StatusCode::kDataLoss) {
      mark_checked(check.match_id);
    }
    if (is_evacuating()) {
      finish_check(check, /*has_enough_copies=*/false);  // A partner may replace the copy soon.
      return;
    }
    copy->rebuild_retry_delay =
        std::clamp(2 * copy->rebuild_retry_delay, kMinProbeInterval, kMaxRebuildRetryDelay);
    const bool is_store_down = code == StatusCode::kUnavailable;
    repeat_check(check, is_store_down ? kMinProbeInterval : copy->rebuild_retry_delay);
  }
}

// No match of a standalone node or of another store is still running.
bool ArchiveManager::may_restore_unfinished(const Copy& copy) const {
  return context_.options.is_standalone || copy.origin != CopyOrigin::kThisStore ||
         (copy.record_loss_time &&
          context_.get_now() >= *copy.record_loss_time + kUnfinishedRestorationDelay &&
          !context_.store.are_creations_suspended());
}

void ArchiveManager::handle_listing(const Check& check, const ArchiveSummary& summary,
                                    const ListingOutcome& outcome) {
  if (outcome.kind != ListingOutcome::Kind::kUnknown) {
    mark_checked(check.match_id);
  }
  Copy* const copy = find_copy(check);
  if (copy == nullptr) {
    return;
  }
  copy->has_failed_removal &= outcome.kind == ListingOutcome::Kind::kObsolete ||
                              outcome.kind == ListingOutcome::Kind::kOrphaned ||
                              outcome.kind == ListingOutcome::Kind::kUnknown;
  if (outcome.is_record_missing) {
    copy->record_loss_time = copy->record_loss_time.value_or(context_.get_now());
  } else if (outcome.kind != ListingOutcome::Kind::kUnknown) {
    copy->record_loss_time.reset();
  }
  switch (outcome.kind) {
    case ListingOutcome::Kind::kListed: {
      copy->listed_version = {summary.replica_id, summary.get_range()};
      evacuation_.record_attempt(check.match_id, {});
      const std::size_t steady_count =
          is_superseded(outcome.record.config, summary.get_range()) ? 0 : 1;
      const std::size_t required_count = is_evacuating() ? 2 : steady_count;
      const auto survey = std::make_shared<CopySurvey>(
          context_, summary, context_.options.is_standalone ? 0 : required_count,
          /*verifies_copies=*/is_evacuating());
      survey->probe_holders(outcome.record.config,
                            [=, this] { repair_copies(check, summary, outcome.record, survey); });
      break;
    }
    case ListingOutcome::Kind::kWritten:
      repeat_check(check, {}, outcome.record);
      break;
    case ListingOutcome::Kind::kObsolete:
      remove_copy(check, summary, outcome.reason);
      break;
    case ListingOutcome::Kind::kOrphaned:
      orphan_copy(check, summary, outcome.reason);
      break;
    case ListingOutcome::Kind::kForeign:
      abandon_foreign_copy(check);
      break;
    case ListingOutcome::Kind::kReserved:
    case ListingOutcome::Kind::kUnknown:
      repeat_check(check, outcome.retry_delay);
      break;
  }
}

void ArchiveManager::repair_copies(const Check& check, const ArchiveSummary& summary,
                                   const StoredConfig& record,
                                   const std::shared_ptr<CopySurvey>& survey) {
  Copy* const copy = find_copy(check);
  if (copy == nullptr) {
    return;
  }
  if (const auto& source = survey->get_older_events_source();
      source && std::exchange(copy->merged_source, source) != source) {
    // The end of the transfer starts another check.
    context_.rpc.call(
        context_.options.endpoint, FetchCopyRequest{check.match_id, *source}, {kCopyFetchTimeout},
        [=, this](const Result<bool>& /*is_copied*/) { repeat_check(check, {}, record); });
    return;
  }
  copy->merged_source.reset();
  std::vector<std::string> removable_nodes =
      select_removable_nodes(record.config, summary.get_range(), survey->get_failed_nodes());
  const bool has_failure = !survey->has_enough_copies() || !removable_nodes.empty();
  const bool had_failure = std::exchange(copy->had_failure, has_failure);
  if (!is_evacuating()) {
    // The verdict must last until the next check of each copy has probed its holders.
    removable_nodes =
        suspicions_.select_unvetoed_nodes(std::move(removable_nodes), survey->get_silent_holders(),
                                          get_probe_interval(std::ssize(copies_)) + kRepairDelay);
  }
  if (has_failure && !had_failure && !is_evacuating()) {
    repeat_check(check, kRepairDelay);
  } else if (!survey->has_enough_copies()) {
    sender_.send_copy(
        survey, [=, this] { return find_copy(check) == nullptr; },
        [=, this] { finish_check(check, survey->has_enough_copies()); });
  } else if (!removable_nodes.empty() && !is_evacuating()) {
    unlist_copies(context_, check.match_id, record, removable_nodes,
                  std::bind_front(&ArchiveManager::handle_listing, this, check, summary));
  } else {
    // Only the record shows when a holder of the missing events has returned.
    if (!survey->get_confirmed_copies().empty() && summary.first_event == 1) {
      copy->partner = survey->get_confirmed_copies().front();
      copy->record_revision = record.revision;
      copy->audit_interval =
          std::clamp(2 * copy->audit_interval, kMinAuditInterval, kMaxAuditInterval);
      // The next check probes a silent holder again.
      copy->next_audit_time = context_.get_now() + (has_failure ? 0s : copy->audit_interval);
    }
    finish_check(check, /*has_enough_copies=*/true);
  }
}

void ArchiveManager::remove_copy(const Check& check, const ArchiveSummary& summary,
                                 std::string_view proof) {
  const Copy* const copy = find_copy(check);
  if (copy == nullptr) {
    return;
  }
  // After a crash, an open log would bring the copy back, and a standalone node would have lost
  // the acknowledgement.
  const std::uint64_t recovery_close_number =
      recovered_match_ids_.contains(check.match_id) ? earlier_runs_close_number_ : 0;
  if (context_.options.is_standalone &&
      context_.journal_progress.durable_record_count <
          std::max(copy->close_record_number, recovery_close_number)) {
    context_.scheduler.run_after(kCloseRecordPollInterval,
                                 [=, this] { remove_copy(check, summary, proof); });
    return;
  }
  context_.archive.submit(
      [summary](ArchiveStore& store) { return store.remove_copy(summary); },
      [=, this](const Result<bool>& is_removed) {
        if (!is_removed.is_ok()) {
          if (Copy* const remaining = find_copy(check)) {
            remaining->has_failed_removal = true;
          }
          finish_check(check, /*has_enough_copies=*/true);
          return;
        }
        if (*is_removed) {
          context_.io.report_event({NodeEventKind::kResultDeleted, context_.get_now(),
                                    check.match_id, summary.position.term, summary.position.tick,
                                    std::string(proof)});
        }
        // The corrupt file of an earlier match with the id must not outlast the acknowledgement.
        context_.options.is_standalone ? repeat_check(check, {}) : stop_tracking_copy(check);
      });
}

void ArchiveManager::orphan_copy(const Check& check, const ArchiveSummary& summary,
                                 std::string_view reason) {
  context_.archive.submit([summary](ArchiveStore& store) { return store.orphan_copy(summary); },
                          [=, this](const Result<std::string>& path) {
                            if (!path.is_ok()) {
                              if (Copy* const remaining = find_copy(check)) {
                                remaining->has_failed_removal = true;
                              }
                              finish_check(check, /*has_enough_copies=*/true);
                              return;
                            }
                            report_error(check.match_id,
                                         fmt::format("{}; its events up to tick {} are kept in {}",
                                                     reason, summary.position.tick, *path));
                            repeat_check(check, {});  // A displaced copy may have taken its place.
                          });
}

// Keeps the file. After a restart, the node compares it with the store again.
void ArchiveManager::abandon_foreign_copy(const Check& check) {
  ++unevacuated_count_;
  report_error(check.match_id,
               "the archive file was written under another etcd cluster or key prefix, so it is "
               "kept but not served; check etcd.endpoints and etcd.key_prefix");
  stop_tracking_copy(check);
}

void ArchiveManager::handle_verification(const std::string& match_id, StatusCode code) {
  const auto entry = copies_.find(match_id);
  if (entry == copies_.end()) {
    return;
  }
  Copy& copy = entry->second;
  // A transfer may have found the file corrupt, and renamed it.
  const bool is_gone = code == StatusCode::kDataLoss || code == StatusCode::kNotFound;
  copy.is_unreadable = !is_gone && code != StatusCode::kOk;
  if (code != StatusCode::kOk) {
    copy.partner.reset();
    damaged_copies_.watch_file(make_archive_name(match_id) + (is_gone ? kCorruptSuffix : ""),
                               copy.origin);
  }
}

void ArchiveManager::mark_checked(const std::string& match_id) {
  if (unchecked_match_ids_) {
    unchecked_match_ids_->erase(match_id);
  }
}

ArchiveManager::Copy* ArchiveManager::find_copy(const Check& check) {
  const auto copy = copies_.find(check.match_id);
  return copy == copies_.end() || copy->second.check_id != check.id ? nullptr : &copy->second;
}

void ArchiveManager::repeat_check(const Check& check, Duration delay,
                                  std::optional<StoredConfig> record) {
  if (find_copy(check) != nullptr) {
    schedule_check(check.match_id, delay, std::move(record));
  }
}

void ArchiveManager::finish_check(const Check& check, bool has_enough_copies) {
  if (!is_evacuating()) {
    repeat_check(check, get_probe_interval(std::ssize(copies_)));
  } else if (!has_enough_copies) {
    repeat_check(check, std::max(kEvacuationRetryDelay, kCheckSpacing * std::ssize(copies_)));
  } else if (find_copy(check) != nullptr) {
    extend_evacuation();
    context_.archive.submit(
        [check](ArchiveStore& store) { return has_orphaned_events(store, check.match_id); },
        [=, this](bool has_events) {
          unevacuated_count_ += has_events && find_copy(check) != nullptr ? 1 : 0;
          stop_tracking_copy(check);
        });
  }
}

void ArchiveManager::stop_tracking_copy(const Check& check) {
  if (find_copy(check) != nullptr) {
    copies_.erase(check.match_id);
  }
}

}  // namespace tickwire
