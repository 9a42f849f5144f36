#include "node/outbox/outbox.h"

#include <algorithm>
#include <ranges>

#include "match/match_id.h"

namespace tickwire {
namespace {

// A standby reads and uploads its file only if the result is incomplete after this delay.
constexpr Duration kStandbyUploadDelay = 500ms;
constexpr Duration kStoreRetryDelay = 500ms;
// After an error that concerns one match, such as a malformed row.
constexpr Duration kRejectionRetryDelay = 10s;
// Bounds the rate of a node's repeated reports, however many files it retains.
constexpr Duration kReportIntervalPerMatch = 100ms;
// These retained matches are exempt from that bound.
constexpr std::size_t kNewestMatchCount = 8;
// A retained file is needed only after a restore of the store, when its log may be gone.
constexpr Duration kVerificationInterval = 1h;
constexpr std::size_t kMaxTransferCount = 4;
constexpr std::size_t kMinUploadBytes = 4096;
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
  context_.scheduler.run_after(0s, [this] { load_files(1); });
}

void Outbox::start_drain() {
  for (auto& [incarnation, entry] : entries_) {
    mark_changed(entry);
    schedule_report(entry, 0s);
  }
}

bool Outbox::is_drained() const { return is_loaded_ && registry_.is_loaded() && pending_.empty(); }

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
        for (auto& [incarnation, entry] : entries_) {
          if (!entry.list_replicas_without_file(true).empty()) {
            mark_changed(entry);
            schedule_report(entry, 0s);
          }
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
    entry.deletion_time = context_.get_now() + retention - std::clamp(age, Duration(), retention);
    schedule_report(entry, 0s);
  }
  for (const OutboxFile& file : listing.files) {
    schedule_report(add_file(file), 0s);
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
  entry.report_interval = {};
  if (!entry.files.empty() || entry.record.is_final()) {
    pending_.insert(entry.get_incarnation());
  }
}

void Outbox::schedule_report(Entry& entry, Duration delay) {
  schedule_.erase({entry.report_time, entry.get_incarnation()});
  entry.report_time = std::min(entry.report_time, context_.get_now() + delay);
  if (!entry.is_busy) {
    schedule_.emplace(entry.report_time, entry.get_incarnation());
    schedule_batch();
  }
}

void Outbox::schedule_batch() {
  if (schedule_.empty() || is_reporting_) {
    return;
  }
  const TimePoint time = std::max({schedule_.begin()->first, retry_time_, context_.get_now()});
  if (time < batch_time_) {
    batch_time_ = time;
    context_.scheduler.run_at(time, [this, time] {
      if (batch_time_ == time) {
        batch_time_ = kNever;
        send_batch();
      }
    });
  }
}

void Outbox::repeat_all_reports() {
  for (auto& [incarnation, entry] : entries_) {
    entry.is_repeated = true;
    schedule_report(entry, 0s);
  }
}

void Outbox::send_batch() {
  is_reporting_ = true;
  StoreReportMatches request;
  std::vector<std::pair<Entry*, std::uint64_t>> versions;
  while (!schedule_.empty() && versions.size() < kMaxReportsPerRequest) {
    Entry& entry = entries_.at(schedule_.begin()->second);
    if (entry.report_time > context_.get_now() ||
        (!versions.empty() && (entry.is_isolated || versions.front().first->is_isolated))) {
      break;
    }
    schedule_.erase(schedule_.begin());
    entry.is_busy = true;
    entry.report_time = kNever;
    if (!entry.content && (entry.needs_content || entry.record.revision == 0)) {
      queue_transfer(
          [this, &entry] { read_content(entry, std::make_shared<std::optional<JournalScan>>()); });
    } else if (entry.is_unstarted()) {
      fetch_record(entry);
    } else {
      entry.is_reported = true;
      entry.first_report_time = entry.first_report_time.value_or(context_.io.get_wall_time());
      request.reports.push_back(make_report(entry));
      versions.emplace_back(&entry, entry.version);
    }
  }
  if (versions.empty()) {
    is_reporting_ = false;
    schedule_batch();
    return;
  }
  context_.store.submit(std::move(request),
                        [this, versions](const Result<std::vector<MatchReceipt>>& receipts) {
                          const Duration retry_delay = handle_store_status(receipts.get_status());
                          for (std::size_t index = 0; index < versions.size(); ++index) {
                            const auto& [entry, version] = versions[index];
                            entry->is_isolated = retry_delay > 0s;
                            receipts.is_ok() && entry->version == version
                                ? handle_receipt(*entry, (*receipts)[index])
                                : finish_step(*entry, versions.size() == 1 ? retry_delay : 0s);
                          }
                          if (receipts.is_ok()) {
                            handle_recovery_time(receipts->front().recovery_time);
                          }
                          is_reporting_ = false;
                          schedule_batch();
                        });
}

void Outbox::queue_transfer(std::function<void()> transfer) {
  transfers_.push_back(std::move(transfer));
  ++transfer_count_;
  finish_transfer();
}

void Outbox::finish_transfer() {
  if (--transfer_count_ < kMaxTransferCount && !transfers_.empty()) {
    ++transfer_count_;
    context_.scheduler.run_after(0s, std::move(transfers_.front()));
    transfers_.pop_front();
  }
}

void Outbox::read_content(Entry& entry, const std::shared_ptr<std::optional<JournalScan>>& scan) {
  context_.archive.submit(
      [files = entry.files, scan](ArchiveStore& store) {
        return read_outbox_content(store, files, *scan);
      },
      [this, &entry, scan, version = entry.version](std::optional<OutboxContent> content) {
        finish_transfer();
        if (!content) {
          queue_transfer([this, &entry, scan] { read_content(entry, scan); });
          return;
        }
        for (const std::string& error : std::exchange(content->errors, {})) {
          report_event(NodeEventKind::kArchiveError, entry.record.match_id, error);
        }
        if (entry.version == version) {
          entry.content = std::move(content);
        }
        finish_step(entry, 0s);
      });
}

void Outbox::handle_receipt(Entry& entry, const MatchReceipt& receipt) {
  if (receipt.has_final_record && !entry.record.is_final()) {
    fetch_record(entry);
    return;
  }
  entry.needs_content = !entry.files.empty() && !receipt.is_complete && !receipt.is_pruned;
  const auto next = std::ranges::find_if(receipt.next_events,
                                         [](const auto& event) { return event.has_value(); });
  const bool needs_pages = next != receipt.next_events.end();
  if (entry.needs_content && (!entry.content || needs_pages || entry.content->has_io_error)) {
    if (pending_.insert(entry.get_incarnation()).second && entry.has_outcome_file &&
        !entry.is_repeated) {
      repeat_all_reports();
    }
    if (!entry.content) {
      entry.needs_content = entry.upload_time <= context_.get_now();
      finish_step(entry, entry.needs_content ? 0s : entry.upload_time - context_.get_now());
    } else if (needs_pages) {
      const CopySource& source = entry.content->sources.begin()[next - receipt.next_events.begin()];
      queue_transfer(
          [this, &entry, source, first = **next] { upload_pages(entry, source, first); });
    } else {
      entry.content.reset();
      finish_step(entry, advance_report_interval(entry));
    }
    return;
  }
  // The store has all that it will accept, but the disk may have more.
  const bool must_keep_files =
      receipt.is_pruned
          ? !entry.files.empty() && !entry.has_outcome_file
          : entry.needs_content && entry.content->has_damaged_file && !receipt.is_acknowledged;
  if (must_keep_files) {
    keep_files(entry, receipt.is_pruned);
    return;
  }
  mark_confirmed(entry);
  if (!entry.needs_content) {
    entry.content.reset();
  }
  if (receipt.has_final_record || receipt.is_pruned) {
    // A later upload can prove that more of a file's events belong to an incomplete result.
    retain_files(entry, /*may_delete=*/!entry.needs_content || receipt.is_acknowledged);
  } else if (entry.needs_content) {
    fetch_record(entry);
  } else {
    finish_step(entry, advance_report_interval(entry));
  }
}

void Outbox::upload_pages(Entry& entry, const CopySource& source, EventSequence first_event) {
  const auto handle_response = [this, &entry, source, start_time = context_.get_now()](
                                   const Result<MatchReceipt>& receipt) {
    const Duration retry_delay = handle_store_status(receipt.get_status());
    // On a slow link, a smaller request finishes before its timeout.
    if (!receipt.is_ok()) {
      upload_bytes_ = std::max(upload_bytes_ / 2, kMinUploadBytes);
    } else if (context_.get_now() - start_time < kStoreResponseTimeout / 3) {
      upload_bytes_ = std::min(upload_bytes_ + upload_bytes_ / 8, kMaxUploadBytes / 2);
    }
    if (receipt.is_ok()) {
      last_upload_time_ = context_.get_now();
      entry.deletion_time = kNever;
      if (const std::optional<EventSequence> next = receipt->next_events.front()) {
        upload_pages(entry, source, *next);
        return;
      }
      report_event(NodeEventKind::kResultUploaded, source.file.match_id, source.file.get_name());
    }
    finish_transfer();
    finish_step(entry, retry_delay);
  };
  context_.archive.submit(
      [=, byte_count = upload_bytes_](ArchiveStore& store) {
        return read_upload_pages(store.get_files(), source, first_event, byte_count);
      },
      [=, this, &entry](Result<std::vector<UploadPage>> pages) {
        if (!pages.is_ok()) {
          report_event(NodeEventKind::kArchiveError, source.file.match_id,
                       pages.get_status().get_message());
          entry.content.reset();
          finish_transfer();
          finish_step(entry, kStoreRetryDelay);
          return;
        }
        MatchReport report = make_report(entry);
        report.copies = {source.copy};
        context_.store.submit(StoreUploadCopy{std::move(report), first_event, *std::move(pages)},
                              handle_response);
      });
}

void Outbox::fetch_record(Entry& entry) {
  context_.store.submit(
      StoreGetMatch{entry.record.match_id, entry.get_incarnation()},
      [this, &entry](const Result<MatchLookup>& lookup) {
        const Duration retry_delay = handle_store_status(lookup.get_status());
        const std::uint64_t version = entry.version;
        if (lookup.is_ok() && lookup->match) {
          const PublishedRecord record{entry.record.match_id, lookup->match->revision,
                                       lookup->match->record};
          add_record(record);
          // A primary that is cut off from its peers learns the outcome of a ballot here.
          if (record.is_final() && record.config.abort_cause != AbortCause::kQuorumLost &&
              registry_.get_matches().contains(entry.get_incarnation())) {
            registry_.add_record(record);
          }
        }
        if (!lookup.is_ok() || entry.version != version) {
          finish_step(entry, retry_delay);
        } else if (entry.is_unstarted()) {
          mark_confirmed(entry);
          retain_files(entry, /*may_delete=*/true);
        } else {
          // The match's current replicas may lack the older events.
          if (const ReplicaEndpoint& primary = entry.record.config.primary; primary.id != 0) {
            context_.rpc.call(primary.worker,
                              OfferHistoryRequest{primary.id, context_.options.endpoint}, {500ms},
                              [](const Result<bool>& /*has_replica*/) {});
          }
          finish_step(entry, advance_report_interval(entry));
        }
      });
}

void Outbox::keep_files(Entry& entry, bool is_pruned) {
  unconfirmed_.erase(entry.get_incarnation());
  pending_.insert(entry.get_incarnation());
  if (is_pruned) {
    registry_.release_match(entry.get_incarnation());
    if (entry.report_interval == 0s) {
      report_event(NodeEventKind::kArchiveError, entry.record.match_id,
                   fmt::format("{} is older than the store's prune watermark, and was never "
                               "confirmed; the node keeps it, and does not upload it",
                               entry.files.front().get_name()));
    }
  }
  finish_step(entry, advance_report_interval(entry));
}

// The voters' journal entries keep the final record until the outcome file does.
void Outbox::retain_files(Entry& entry, bool may_delete) {
  const TimePoint now = context_.get_now();
  if ((entry.files.empty() && entry.replicas.empty()) ||
      (may_delete && now >= entry.deletion_time)) {
    registry_.release_match(entry.get_incarnation());
    delete_files(entry);
    return;
  }
  // The file of a closing replica would restart the retention, which costs another outcome file.
  if (entry.report_interval == 0s && !entry.list_replicas_without_file(false).empty()) {
    finish_step(entry, kLiveReportInterval + advance_report_interval(entry));
    return;
  }
  const Duration retention = context_.options.outbox_retention;
  if (entry.deletion_time == kNever) {
    entry.deletion_time = now + retention;
    entry.has_outcome_file = false;
    mark_newest(entry);
  }
  entry.verification_time = std::min(entry.verification_time, now + kVerificationInterval);
  if (now >= entry.verification_time) {
    entry.verification_time = kNever;
    entry.content.reset();
    entry.needs_content = !entry.files.empty();
  }
  const auto finish = [this, &entry](const Status& status) {
    entry.has_outcome_file = status.is_ok();
    if (status.is_ok()) {
      registry_.release_match(entry.get_incarnation());
    }
    finish_step(entry, advance_report_interval(entry));
  };
  if (entry.has_outcome_file) {
    finish({});
    return;
  }
  OutcomeFile outcome{entry.record,
                      context_.io.get_wall_time() + (entry.deletion_time - now) - retention};
  std::ranges::copy(std::views::keys(entry.replicas), std::back_inserter(outcome.replica_ids));
  context_.archive.submit(
      [outcome](ArchiveStore& store) { return write_outcome_file(store, outcome); }, finish);
}

void Outbox::delete_files(Entry& entry) {
  context_.archive.submit(
      [files = entry.files, incarnation = entry.get_incarnation()](ArchiveStore& store) {
        return remove_outbox_files(store.get_files(), incarnation, files);
      },
      [this, &entry, files = entry.files](const Status& status) {
        if (!status.is_ok()) {
          report_event(NodeEventKind::kArchiveError, entry.record.match_id, status.get_message());
          finish_step(entry, advance_report_interval(entry));
          return;
        }
        for (const OutboxFile& file : files) {
          file_count_ -= std::erase(entry.files, file);
          report_event(NodeEventKind::kResultDeleted, file.match_id, file.get_name());
        }
        if (entry.report_time == kNever) {
          entries_.erase(entry.get_incarnation());
        } else {
          entry.deletion_time = kNever;
          finish_step(entry, 0s);
        }
      });
}

void Outbox::finish_step(Entry& entry, Duration delay) {
  entry.is_busy = false;
  schedule_report(entry, delay);
}

void Outbox::mark_newest(const Entry& entry) {
  std::erase(newest_, entry.get_incarnation());
  newest_.push_front(entry.get_incarnation());
  newest_.resize(std::min(newest_.size(), kNewestMatchCount));
}

void Outbox::mark_confirmed(Entry& entry) {
  entry.is_repeated = false;
  unconfirmed_.erase(entry.get_incarnation());
  if (pending_.erase(entry.get_incarnation()) > 0) {
    last_upload_time_ = context_.get_now();
  }
}

// The operator waits for a pass that has started in recovery mode.
void Outbox::handle_recovery_time(WallTime time) {
  if (std::exchange(recovery_time_, time) != time && time != WallTime() && pass_start_time_) {
    start_pass();
    repeat_all_reports();
  }
}

void Outbox::start_pass() {
  pass_start_time_ = context_.get_now();
  for (const auto& [incarnation, entry] : entries_) {
    unconfirmed_.insert(incarnation);
  }
}

void Outbox::poll_pass() {
  std::erase_if(unconfirmed_, [&](Incarnation key) { return !entries_.contains(key); });
  if (unconfirmed_.empty() && registry_.is_loaded()) {
    if (pass_start_time_) {
      context_.store.submit(StoreFinishReconciliation{context_.options.endpoint.node,
                                                      context_.get_now() - *pass_start_time_},
                            [](const Result<std::monostate>& /*response*/) {});
    }
    start_pass();
  }
  context_.scheduler.run_after(5s, [this] { poll_pass(); });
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

MatchReport Outbox::make_report(const Entry& entry) const {
  MatchReport report{entry.record.match_id, entry.record.revision, entry.record.config,
                     is_live(entry) ? MatchActivity::kLive : MatchActivity::kUnknown};
  report.first_report_time = entry.first_report_time.value_or(WallTime());
  if (entry.content) {
    report.creation_time = entry.content->creation_time;
    std::ranges::transform(entry.content->sources, std::back_inserter(report.copies),
                           &CopySource::copy);
  }
  if (is_loaded_ && !has_unreadable_data_) {
    for (const ReplicaId replica_id : entry.list_replicas_without_file(true)) {
      report.copies.push_back({.replica_id = replica_id, .is_lost = true});
    }
  }
  return report;
}

bool Outbox::is_live(const Entry& entry) const {
  const auto match = registry_.get_matches().find(entry.get_incarnation());
  return match != registry_.get_matches().end() && match->second.is_live;
}

Duration Outbox::advance_report_interval(Entry& entry) const {
  const bool is_frequent =
      is_live(entry) || std::ranges::count(newest_, entry.get_incarnation()) > 0;
  const Duration limit = is_frequent ? 0s : kReportIntervalPerMatch * std::ssize(entries_);
  entry.report_interval = std::max(std::min(2 * entry.report_interval, limit), kLiveReportInterval);
  return get_period_delay(entry.report_interval);
}

Duration Outbox::get_period_delay(Duration interval) const {
  return interval - (context_.get_now() + interval - period_origin_) % kLiveReportInterval;
}

Duration Outbox::handle_store_status(const Status& status) {
  if (!std::exchange(has_store_error_, !status.is_ok()) && !status.is_ok()) {
    report_event(NodeEventKind::kStoreError, {}, "cannot report matches: " + status.get_message());
  }
  if (status.get_code() == StatusCode::kUnavailable) {
    retry_time_ = context_.get_now() + context_.draw_delay(kStoreRetryDelay);
    return 0s;
  }
  return status.is_ok() ? 0s : kRejectionRetryDelay;
}

void Outbox::report_event(NodeEventKind kind, const std::string& match_id, std::string detail) {
  context_.io.report_event({.kind = kind,
                            .time = context_.get_now(),
                            .match_id = match_id,
                            .detail = std::move(detail)});
}

}  // namespace tickwire
