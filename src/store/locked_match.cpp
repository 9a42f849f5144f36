#include "store/locked_match.h"

#include <algorithm>

#include "common/error.h"
#include "match/event_log.h"
#include "replication/match_attributes.h"
#include "store/completion_feed.h"
#include "store/id_transfer.h"
#include "store/match_search.h"
#include "store/prune_time.h"

namespace tickwire {
namespace {

constexpr std::size_t kMinPagesPerQuery = 4;
constexpr std::size_t kMaxPagesPerQuery = 32;
constexpr std::size_t kEstimatedEventsPerPage = 1000;
constexpr unsigned kUnreadParts = kHasUnreadResult | kHasUnreadEvents;

bool has_newer_record(const MatchReport& report, const MatchRow& row) {
  if (row.has_final_record()) {
    // The outcome never changes, but a record with its members replaces one without.
    return row.match.revision == 0 && report.revision > 0 &&
           report.record.phase == row.match.record.phase;
  }
  return report.record.is_final() || report.revision > row.match.revision;
}

bool is_before_watermark(const MatchReport& report, WallTime prune_watermark) {
  const WallTime time = std::max(report.creation_time, get_prune_time(report.record));
  return report.activity != MatchActivity::kLive && time != WallTime() && time < prune_watermark;
}

// Such a report may be of a pruned match, and has nothing that a backend could read.
bool is_undated(const MatchReport& report) {
  return report.activity == MatchActivity::kUnknown && !report.record.is_final() &&
         report.creation_time == WallTime() &&
         std::ranges::all_of(report.copies, &ResultCopy::is_lost);
}

// A node that was paused can report a match as live that has been pruned since.
bool may_be_stale(const MatchReport& report, WallTime prune_watermark) {
  return report.activity == MatchActivity::kLive && !report.has_fresh_quorum &&
         read_match_attributes(report.record).creation_time < prune_watermark;
}

}  // namespace

bool changes_row(const MatchReport& report, const MatchRow& row) {
  const MatchActivity opposite_activity =
      row.match.is_unresolved ? MatchActivity::kLive : MatchActivity::kUnresolved;
  return has_newer_record(report, row) ||
         (row.has_final_record() ? report.is_unused && !row.match.is_acknowledged
                                 : report.activity == opposite_activity);
}

MatchReceipt make_receipt(const MatchReport& report, const MatchRow& row) {
  MatchReceipt receipt{
      .has_final_record = row.has_final_record(),
      .is_acknowledged = row.match.is_acknowledged,
      .is_complete = row.is_complete,
      .next_events = std::vector<std::optional<EventSequence>>(report.copies.size()),
      .has_row = true,
      .owns_id = row.match.owns_id};
  if (!report.record.is_final() &&
      (row.has_final_record() || row.match.revision > report.revision)) {
    receipt.later_record = row.match.record;
    receipt.later_revision = row.match.revision;
  }
  return receipt;
}

LockedMatch::LockedMatch(SqlTransaction& transaction, const ClusterRow& cluster,
                         const std::string& match_id, std::optional<Incarnation> incarnation,
                         std::shared_ptr<LockedId> id)
    : transaction_(transaction),
      cluster_(cluster),
      id_(std::move(id)),
      saved_row_(id_->find_row(incarnation)),
      row_(saved_row_.value_or(MatchRow())),
      uploads_(id_->uploads[incarnation.value_or(row_.match.record.incarnation)]) {
  if (!saved_row_) {
    row_.match.match_id = match_id;
    row_.match.owns_id = id_->rows.empty();
    row_.ordinal = id_->rows.empty() ? 0 : id_->rows.back().ordinal + 1;
  }
}

MatchLookup LockedMatch::get_lookup() const {
  const bool has_result = has_row() && !row_.match.is_acknowledged;
  StoredMatch match = row_.match;
  match.result_revision = get_visible_revision(match, uploads_);
  match.is_unresolved &= !cluster_.hides_unresolved_matches();
  return {has_row() ? std::optional(std::move(match)) : std::nullopt,
          has_result ? merge_uploads(uploads_, row_.match.record).result : StoredResult{},
          is_recovering(),
          cluster_.prune_watermark,
          row_.match.is_acknowledged && row_.is_complete && !uploads_.empty(),
          row_.is_complete,
          get_acknowledged_hash()};
}

std::vector<StoredEvent> LockedMatch::read_events(const StoreReadEvents& request) {
  std::vector<StoredEvent> events;
  if (row_.match.is_acknowledged) {
    return events;
  }
  const std::vector<EventSource> sources = merge_uploads(uploads_, row_.match.record).sources;
  EventSequence next = request.first_sequence;
  std::size_t payload_bytes = 0;
  while (events.size() < request.limit) {
    const auto source = std::ranges::find_if(sources, [&](const EventSource& candidate) {
      return candidate.events.first <= next && next < candidate.events.end;
    });
    if (source == sources.end()) {
      break;
    }
    const auto pages = transaction_.execute<EventSequence, Bytes>(
        R"(SELECT first_event, events FROM tickwire_event_pages
           WHERE match_id = $1 AND ordinal = $2 AND upload_index = $3 AND end_event > $4
           ORDER BY end_event LIMIT $5)",
        request.match_id, row_.ordinal, source->copy_index, next,
        std::clamp((request.limit - events.size()) / kEstimatedEventsPerPage, kMinPagesPerQuery,
                   kMaxPagesPerQuery));
    EventLog log(pages.empty() ? next : std::get<0>(pages.front()));
    const bool is_intact = std::ranges::all_of(pages, [&](const auto& page) {
      return std::get<0>(page) == log.get_next_sequence() && log.load(std::get<1>(page));
    });
    if (!is_intact || next < log.get_first_sequence() || next >= log.get_next_sequence()) {
      transaction_.fail(make_error(
          query_is_recovering(transaction_) ? StatusCode::kUnavailable : StatusCode::kDataLoss,
          R"(the store has a missing or malformed page at or after event {} of match "{}")", next,
          request.match_id));
      break;
    }
    for (; next < std::min(log.get_next_sequence(), source->events.end); ++next) {
      const EventView event = log.get_event(next);
      payload_bytes += event.payload.size();
      if (events.size() == request.limit ||
          (!events.empty() && payload_bytes > request.max_payload_bytes)) {
        return events;
      }
      events.push_back({event.to_event(), event.audience});
    }
  }
  return events;
}

MatchReceipt LockedMatch::apply_report(const MatchReport& report, EventSequence first_event,
                                       std::span<const UploadPage> pages) {
  const bool is_new = !has_row();
  std::vector<std::optional<EventSequence>> next_events(report.copies.size());
  if (is_new && is_before_watermark(report, cluster_.prune_watermark)) {
    return {.is_pruned = true, .next_events = next_events};
  }
  if (is_new && cluster_.prune_watermark != WallTime() && is_undated(report)) {
    return {.is_pruned = report.first_report_time != WallTime() &&
                         report.first_report_time < cluster_.prune_watermark,
            .next_events = next_events};
  }
  if (is_new && may_be_stale(report, cluster_.prune_watermark)) {
    return {.next_events = next_events};
  }
  StoredMatch& match = row_.match;
  const bool was_final = row_.has_final_record();
  bool is_changed = is_new || changes_row(report, row_);
  const MergedCopies before = merge_uploads(uploads_, row_.match.record);
  const std::uint64_t previous_revision = get_visible_revision(match, uploads_);
  if (is_new || has_newer_record(report, row_)) {
    match.revision = report.revision;
    match.record = report.record;
  }
  if (row_.has_final_record()) {
    match.is_unresolved = false;
    // A backend that has read an incomplete version since a restore must get the whole result last.
    if (report.is_unused && !was_read_while_incomplete()) {
      row_.is_complete = true;
      set_acknowledged(true);
    }
  } else if (report.activity != MatchActivity::kUnknown) {
    match.is_unresolved = report.activity == MatchActivity::kUnresolved;
  }

  if (!row_.is_complete) {
    std::ranges::transform(report.copies, next_events.begin(), [&](const ResultCopy& copy) {
      return continue_upload(copy, first_event, pages);
    });
    const MergedCopies after = merge_uploads(uploads_, row_.match.record);
    const bool has_new_content = !before.has_content_of(after);
    if (has_new_content || !before.has_revision_of(after) ||
        get_visible_revision(match, uploads_) != previous_revision) {
      match.result_revision = after.make_revision(match.record.incarnation, previous_revision);
      match.read_state |= has_new_content && was_read_while_incomplete() ? kUnreadParts : 0;
      set_acknowledged(match.is_acknowledged && !has_new_content);
      is_changed = true;
    }
    // A match that was acknowledged while it was unresolved has resumed, and its end will follow.
    if (!was_final && match.record.phase == MatchPhase::kEnded && !after.result.is_over) {
      set_acknowledged(false);
    }
    is_changed |= restore_acknowledgement(report, after);
    row_.is_complete = row_.has_final_record() && !after.result.may_lack_events;
    is_changed |= row_.is_complete || start_tracking_reads(after.result);
  }

  if (is_changed) {
    save_row();
  }
  if (is_new && !row_.has_final_record()) {
    transaction_.enqueue("INSERT INTO tickwire_unfinished_matches VALUES ($1, $2, $3, $4)",
                         match.match_id, row_.ordinal, cluster_.now,
                         report.free_seat_count.value_or(0));
  } else if (!was_final && row_.has_final_record()) {
    transaction_.enqueue(
        "DELETE FROM tickwire_unfinished_matches WHERE match_id = $1 AND ordinal = $2",
        match.match_id, row_.ordinal);
  }
  if (is_changed && (!match.owns_id || may_be_abandoned_attempt(match))) {
    transfer_id_to_successor(transaction_, id_->rows);
  }
  MatchReceipt receipt = make_receipt(report, row_);
  receipt.is_new_row = is_new;
  receipt.acknowledged_hash = get_acknowledged_hash();
  if (!row_.is_complete) {
    receipt.next_events = std::move(next_events);
  }
  return receipt;
}

bool LockedMatch::was_read_while_incomplete() const {
  return row_.match.read_state != 0 && !id_->unread_results.contains(row_.match.record.incarnation);
}

std::optional<ResultHash> LockedMatch::get_acknowledged_hash() const {
  if (!row_.match.is_acknowledged || row_.is_complete || !row_.has_final_record()) {
    return std::nullopt;
  }
  return merge_uploads(uploads_, row_.match.record).compute_hash(row_.match.record.incarnation);
}

bool LockedMatch::restore_acknowledgement(const MatchReport& report, const MergedCopies& merged) {
  const StoredMatch& match = row_.match;
  // With an unread part, the backend has read another version last.
  if (report.acknowledged_hashes.empty() || match.is_acknowledged ||
      (match.read_state & kUnreadParts) != 0 ||
      std::ranges::count(report.acknowledged_hashes,
                         merged.compute_hash(match.record.incarnation)) == 0) {
    return false;
  }
  set_acknowledged(true);
  return true;
}

bool LockedMatch::start_tracking_reads(const StoredResult& result) {
  StoredMatch& match = row_.match;
  const bool is_readable = match.record.phase == MatchPhase::kEnded
                               ? result.is_over
                               : row_.has_final_record() || match.is_unresolved || result.has_copy;
  if (!is_readable || match.read_state != 0) {
    return false;
  }
  match.read_state = kTracksReads;
  id_->unread_results.insert(match.record.incarnation);
  transaction_.enqueue("INSERT INTO tickwire_unread_results VALUES ($1, $2)", match.match_id,
                       row_.ordinal);
  return true;
}

void LockedMatch::record_read(const StoreRecordRead& request) {
  StoredMatch& match = row_.match;
  transaction_.enqueue("DELETE FROM tickwire_unread_results WHERE match_id = $1 AND ordinal = $2",
                       match.match_id, row_.ordinal);
  id_->unread_results.erase(match.record.incarnation);
  const unsigned read_state = request.result_revision == get_visible_revision(match, uploads_)
                                  ? kTracksReads | (match.read_state & ~request.read_parts)
                                  : kTracksReads | kUnreadParts;
  if (has_row() && std::exchange(match.read_state, read_state) != read_state) {
    save_row();
  }
}

Status LockedMatch::acknowledge_result(const StoreAcknowledge& request) {
  const StoredMatch& match = row_.match;
  if (!has_row() || match.is_acknowledged) {
    return {};
  }
  if (!row_.has_final_record() && !request.is_unresolved) {
    return make_error(StatusCode::kFailedPrecondition, R"(match "{}" is still running)",
                      match.match_id);
  }
  const std::uint64_t revision = get_visible_revision(match, uploads_);
  if (request.result_revision && *request.result_revision != revision) {
    return make_error(StatusCode::kFailedPrecondition,
                      R"(the result of match "{}" has result_revision {}, not {}; read it again)",
                      match.match_id, revision, *request.result_revision);
  }
  if (!request.result_revision && (match.read_state & kUnreadParts) != 0) {
    return make_error(StatusCode::kFailedPrecondition,
                      R"(the result of match "{}" has changed since it was read; read it and its )"
                      "events again, or acknowledge result_revision {}",
                      match.match_id, revision);
  }
  if (match.record.phase == MatchPhase::kEnded && !request.result_revision &&
      std::ranges::none_of(uploads_, &Upload::is_finished)) {
    return make_error(StatusCode::kUnavailable,
                      R"(no replica has uploaded the result of match "{}" yet; to give it up, )"
                      "acknowledge result_revision 0",
                      match.match_id);
  }
  row_.match.is_unresolved = !row_.has_final_record();
  set_acknowledged(true);
  save_row();
  return {};
}

bool LockedMatch::needs_pages(const Upload& upload) const {
  ResultCopy uploaded_part = upload.copy;
  uploaded_part.events.end = upload.next_event;
  const auto fills_gap = [&](const MatchConfig& record) {
    return merge_uploads(uploads_, record, &uploaded_part).result.missing_events !=
           merge_uploads(uploads_, record, &upload.copy).result.missing_events;
  };
  // The empty record supersedes no copy. A later upload can prove that its last events were saved.
  return fills_gap(row_.match.record) || fills_gap({});
}

std::optional<EventSequence> LockedMatch::continue_upload(const ResultCopy& copy,
                                                          EventSequence first_event,
                                                          std::span<const UploadPage> pages) {
  const auto index =
      static_cast<std::size_t>(std::ranges::find(uploads_, copy, &Upload::copy) - uploads_.begin());
  bool is_changed = index == uploads_.size();
  if (is_changed) {
    uploads_.push_back({copy, copy.events.first});
  }
  Upload& upload = uploads_[index];
  if (first_event == upload.next_event && needs_pages(upload)) {
    for (const UploadPage& page : pages) {
      transaction_.enqueue("INSERT INTO tickwire_event_pages VALUES ($1, $2, $3, $4, $5, $6)",
                           row_.match.match_id, row_.ordinal, index,
                           upload.next_event + page.event_count, upload.next_event, page.events);
      upload.next_event += page.event_count;
      is_changed = true;
    }
  }
  // A later copy can prove that more of a finished upload's events belong to the result.
  const bool is_needed = needs_pages(upload);
  if (!is_needed && !upload.is_finished) {
    upload.is_finished = true;
    is_changed = true;
  }
  if (is_changed) {
    transaction_.enqueue(R"(INSERT INTO tickwire_uploads VALUES ($1, $2, $3, $4, $5, $6)
                            ON CONFLICT (match_id, ordinal, upload_index)
                            DO UPDATE SET next_event = $5, is_finished = $6)",
                         row_.match.match_id, row_.ordinal, index, serialize(copy),
                         upload.next_event, upload.is_finished);
  }
  return is_needed ? std::optional(upload.next_event) : std::nullopt;
}

void LockedMatch::set_acknowledged(bool is_acknowledged) {
  if (std::exchange(row_.match.is_acknowledged, is_acknowledged) != is_acknowledged) {
    // A node with a fast clock may have set `end_time`. Pruning must leave the watermark above it.
    row_.acknowledgement_time =
        is_acknowledged ? std::max({cluster_.now, row_.match.record.end_time, WallTime(1us)})
                        : WallTime();
  }
}

void LockedMatch::save_row() {
  const StoredMatch& match = row_.match;
  transaction_.enqueue(
      R"(INSERT INTO tickwire_matches VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10)
         ON CONFLICT (match_id, ordinal) DO UPDATE SET revision = $4, phase = $5, record = $6,
           result_revision = $7, is_complete = $8, acknowledgement_time = $9, read_state = $10)",
      match.match_id, row_.ordinal, match.record.incarnation, match.revision,
      to_string(match.get_phase()), serialize(match.record), match.result_revision,
      row_.is_complete, row_.acknowledgement_time, match.read_state);
  const MatchRow* const previous = saved_row_ ? &*saved_row_ : nullptr;
  update_search_keys(transaction_, previous, &row_);
  update_completion(transaction_, cluster_, previous, row_);
  if (saved_row_) {
    *std::ranges::find(id_->rows, row_.ordinal, &MatchRow::ordinal) = row_;
  } else {
    id_->rows.push_back(row_);
  }
  saved_row_ = row_;
  delete_obsolete_pages();
}

void LockedMatch::delete_obsolete_pages() {
  if (row_.match.is_acknowledged && row_.is_complete) {
    EventSequence max_event_count = kMaxDeletedEventsPerRequest;
    delete_last_pages(transaction_, row_, uploads_, max_event_count);
  }
}

}  // namespace tickwire
