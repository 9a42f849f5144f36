// Decides when each entry is reported to the store, and acts on its receipt.
#include <algorithm>

#include "match/match_id.h"
#include "node/outbox/outbox.h"
#include "node/services/control.h"
#include "node/services/scatter_gather.h"

namespace tickwire {
namespace {

// After an error that concerns one match, such as a malformed row.
constexpr Duration kRejectionRetryDelay = 10s;
// While a drain waits for replicas to fetch older events.
constexpr Duration kHistoryPollInterval = 500ms;
// Bounds the rate of a node's repeated reports, however many files it retains.
constexpr Duration kReportIntervalPerMatch = 100ms;
// These retained matches are exempt from that bound.
constexpr std::size_t kNewestMatchCount = 8;

}  // namespace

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
  std::size_t max_count = max_report_count_;
  while (!schedule_.empty()) {
    Entry& entry = entries_.at(schedule_.begin()->second);
    max_count = std::min(max_count, entry.max_batch_size);
    if (entry.report_time > context_.get_now() || versions.size() >= max_count) {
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
  // This wait paces the repeats of skipped reports, and keeps a match from being skipped forever.
  const auto get_skip_count = [](const auto& version) { return version.first->skip_count; };
  request.waiting_index = std::ranges::max_element(versions, {}, get_skip_count) - versions.begin();
  context_.store.submit(
      std::move(request), [this, versions](const Result<std::vector<MatchReceipt>>& receipts) {
        const bool is_unavailable = receipts.get_status().get_code() == StatusCode::kUnavailable;
        // Further failures are those of an outage, and say nothing about the rows.
        const bool is_first_failure = is_unavailable && !has_store_error_;
        const Duration retry_delay = handle_store_status(receipts.get_status());
        max_report_count_ = std::clamp<std::size_t>(
            is_unavailable ? versions.size() / 2 : 2 * max_report_count_, 1, kMaxReportsPerRequest);
        for (std::size_t index = 0; index < versions.size(); ++index) {
          const auto& [entry, version] = versions[index];
          if (!is_unavailable) {
            entry->max_batch_size = receipts.is_ok() ? kMaxReportsPerRequest : 1;
          } else if (is_first_failure) {
            entry->max_batch_size = (versions.size() + 1) / 2;
          }
          const bool is_skipped = receipts.is_ok() && (*receipts)[index].is_skipped;
          entry->skip_count = is_skipped ? entry->skip_count + 1 : 0;
          receipts.is_ok() && !is_skipped && entry->version == version
              ? handle_receipt(*entry, (*receipts)[index])
              : finish_step(*entry, versions.size() == 1 ? retry_delay : 0s);
        }
        if (receipts.is_ok()) {
          handle_recovery_time(receipts->front().recovery_time);
        } else if (is_unavailable) {
          for (const auto& [incarnation, entry] : entries_) {
            offer_history(entry);
          }
        }
        is_reporting_ = false;
        schedule_batch();
      });
}

void Outbox::handle_receipt(Entry& entry, const MatchReceipt& receipt) {
  record_row_state(entry, receipt);
  if (receipt.has_final_record && !entry.record.is_final()) {
    adopt_stored_record(entry, receipt.later_revision, receipt.later_record);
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
      upload_pages(entry, source, **next);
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
  track_acknowledgement(entry, receipt);
  if (!entry.needs_content || receipt.has_final_record || !entry.has_running_history()) {
    offered_histories_.erase(entry.get_incarnation());
  } else if (is_draining_ && pending_.contains(entry.get_incarnation())) {
    offered_histories_.insert(entry.get_incarnation());
  }
  mark_confirmed(entry);
  if (!entry.needs_content) {
    entry.content.reset();
  }
  if (receipt.has_final_record || receipt.is_pruned) {
    // A later upload can prove that more of a file's events belong to an incomplete result.
    retain_files(entry, /*may_delete=*/!entry.needs_content || receipt.is_acknowledged);
  } else if (entry.needs_content) {
    adopt_stored_record(entry, receipt.later_revision, receipt.later_record);
  } else {
    finish_step(entry, advance_report_interval(entry));
  }
}

void Outbox::fetch_record(Entry& entry) {
  context_.store.submit(StoreGetMatch{entry.record.match_id, entry.get_incarnation()},
                        [this, &entry](const Result<MatchLookup>& lookup) {
                          const Duration retry_delay = handle_store_status(lookup.get_status());
                          if (!lookup.is_ok()) {
                            finish_step(entry, retry_delay);
                          } else if (lookup->match) {
                            adopt_stored_record(entry, lookup->match->revision,
                                                lookup->match->record);
                          } else {
                            adopt_stored_record(entry, 0, std::nullopt);
                          }
                        });
}

void Outbox::adopt_stored_record(Entry& entry, Revision revision,
                                 const std::optional<MatchConfig>& config) {
  const std::uint64_t version = entry.version;
  if (config) {
    const PublishedRecord record{entry.record.match_id, revision, *config};
    add_record(record);
    // A primary that is cut off from its peers learns the outcome of a ballot here.
    if (record.is_final() && record.config.abort_cause != AbortCause::kQuorumLost &&
        registry_.get_matches().contains(entry.get_incarnation())) {
      registry_.add_record(record);
    }
  }
  if (entry.version != version) {
    finish_step(entry, 0s);
  } else if (entry.is_unstarted()) {
    mark_confirmed(entry);
    retain_files(entry, /*may_delete=*/true);
  } else {
    offer_history(entry);
    finish_step(entry, advance_report_interval(entry));
  }
}

void Outbox::offer_history(const Entry& entry) {
  if (!entry.has_running_history()) {
    return;
  }
  const Incarnation incarnation = entry.get_incarnation();
  const EventSequence first_event =
      std::ranges::min(entry.files, {}, &OutboxFile::first_event).first_event;
  // Without the store the record may be old, and one of its standbys the current primary.
  scatter_gather<bool>(
      get_members(entry.record.config),
      [&](const ReplicaEndpoint& member, const auto& respond) {
        context_.rpc.call(member.worker, OfferHistoryRequest{member.id, context_.options.endpoint},
                          {500ms}, [=](const Result<EventSequence>& missing_end) {
                            respond(missing_end.is_ok() && *missing_end > first_event);
                          });
      },
      [this, incarnation, version = entry.version](const GatheredReplies<bool>& is_needed) {
        const auto known = entries_.find(incarnation);
        if (!offered_histories_.contains(incarnation) || known->second.version != version) {
          return;
        }
        if (std::ranges::count(is_needed, std::optional(true)) == 0) {
          offered_histories_.erase(incarnation);
        } else {
          schedule_report(known->second, kHistoryPollInterval);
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

MatchReport Outbox::make_report(const Entry& entry) const {
  MatchReport report{entry.record.match_id, entry.record.revision, entry.record.config,
                     is_live(entry) ? MatchActivity::kLive : MatchActivity::kUnknown};
  for (const auto& [version, has_file] : entry.acknowledgements) {
    if (version) {
      report.acknowledged_hashes.push_back(*version);
    } else {
      report.is_unused = true;
    }
  }
  report.has_fresh_quorum = false;
  // A chosen id is registered before its first record.
  report.had_row =
      entry.has_row || (entry.record.revision > 0 && !is_generated_match_id(entry.record.match_id));
  report.first_report_time = entry.first_report_time.value_or(WallTime());
  for (const auto& [worker_index, counts] : free_seat_counts_) {
    if (const auto count = counts.find(entry.get_incarnation()); count != counts.end()) {
      report.free_seat_count = count->second;
    }
  }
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

}  // namespace tickwire
