#include "node/replica/replica_events.h"

#include <algorithm>

#include "node/sessions/event_sender.h"

namespace tickwire {
namespace {

constexpr Duration kMoveInterval = 20ms;
constexpr Duration kSpoolRetryDelay = 1s;
// Bounds the time of one call. It is several times what a match can emit in kMoveInterval.
constexpr EventSequence kMaxMovedEventCount = 32768;
constexpr std::size_t kMaxUnspooledHistoryBytes = std::size_t{4} << 20;
// A client with a larger backlog gets its older events from a new replica's history.
constexpr std::size_t kMaxCheckpointBacklogBytes = std::size_t{4} << 20;
// A standby learns the clients' acknowledgements from hints, and a delayed client datagram can
// lower one. So acknowledged events stay in memory for this long.
constexpr Duration kMinRetention = 2s;
// A client that lacks an event this long after it was saved has been disconnected.
constexpr Duration kMaxRetention = kMaxEventBacklogAge + 5s;
// A fetcher repeats its request after a timeout. On a disk that is slower than that timeout, the
// queue of the archive thread would grow without bound.
constexpr int kMaxPendingHistoryReadCount = 4;

}  // namespace

ReplicaEvents::ReplicaEvents(WorkerContext& context, ReplicaId replica_id, Match& match)
    : context_(context),
      match_(match),
      save_history_(kMaxRetention * match.get_spec().tick_rate / 1s),
      spool_(std::make_shared<EventSpool>(match.get_spec().match_id, replica_id)) {
  if (match.get_event_log().get_first_sequence() > 1) {
    history_.emplace();
  }
}

EventSequence ReplicaEvents::find_tail_start(Tick saved_tick) const {
  const EventLog& log = match_.get_event_log();
  return saved_tick == 0 ? log.get_first_sequence()
                         : std::min(log.find_tail_start(context_.options.min_resident_event_bytes),
                                    log.count_events_through(saved_tick) + 1);
}

Result<CheckpointContent> ReplicaEvents::capture_initial_checkpoint(
    Tick saved_tick, EventSequence acknowledged_end) const {
  const EventLog& log = match_.get_event_log();
  const EventSequence first_event =
      history_
          ? log.get_first_sequence()
          : std::min(std::max(acknowledged_end, log.find_tail_start(kMaxCheckpointBacklogBytes)),
                     find_tail_start(saved_tick));
  Result<CheckpointContent> content = match_.capture_checkpoint(first_event);
  if (content.is_ok()) {
    content->omitted_events = log.slice(log.get_first_sequence(), first_event);
  }
  return content;
}

std::optional<Term> ReplicaEvents::get_missing_history_term() const {
  return history_ ? std::optional(match_.find_term_before(get_missing_range().second))
                  : std::nullopt;
}

bool ReplicaEvents::exceeds_initial_checkpoint() const {
  return history_ ||
         match_.get_event_log().get_total_bytes() > context_.options.min_resident_event_bytes;
}

bool ReplicaEvents::is_move_due() const {
  return context_.get_now() >= next_move_time_ && exceeds_initial_checkpoint();
}

void ReplicaEvents::move_to_spool(Tick saved_tick, EventSequence acknowledged_end) {
  next_move_time_ = context_.get_now() + kMoveInterval;
  EventLog& log = history_ ? *history_ : match_.get_event_log();
  const EventSequence end = history_ ? log.get_next_sequence() : find_tail_start(saved_tick);
  write_spool(log, std::min(end, progress_->end + kMaxMovedEventCount));

  const Tick tick = match_.get_tick();
  save_history_.record_saved_end(match_.get_event_log().count_events_through(saved_tick) + 1, tick);
  const Tick min_tick_count = kMinRetention * match_.get_spec().tick_rate / 1s;
  const EventSequence recent_start =
      tick < min_tick_count ? 1 : log.count_events_through(tick - min_tick_count) + 1;
  log.drop_before(std::min(
      {end, progress_->end, log.get_first_sequence() + kMaxMovedEventCount,
       std::max(std::min(acknowledged_end, recent_start), save_history_.get_delayed_end())}));
}

void ReplicaEvents::write_spool(const EventLog& log, EventSequence end) {
  if (end <= progress_->end || progress_->is_writing ||
      context_.get_now() < progress_->retry_time) {
    return;
  }
  progress_->is_writing = true;
  context_.archive.submit(
      [spool = spool_, events = std::make_shared<EventLog>(log.slice(progress_->end, end))](
          ArchiveStore& store) { return spool->append_events(store, *events); },
      // After an error the events stay in memory. The journal reports a full disk.
      [&context = context_, progress = progress_, end](const Status& status) {
        progress->is_writing = false;
        if (status.is_ok()) {
          progress->end = end;
        } else {
          progress->retry_time = context.get_now() + kSpoolRetryDelay;
        }
      });
}

void ReplicaEvents::read_events(EventSequence first, EventSequence end, std::size_t byte_count,
                                Callback<Result<EventLog>> callback) {
  const EventLog& log = match_.get_event_log();
  if (first < (history_ ? log.get_first_sequence() : 1) || first > end ||
      end > log.get_next_sequence()) {
    callback(make_error(StatusCode::kUnavailable, "the replica lacks the events {} to {}", first,
                        end - 1));
  } else if (first >= log.get_first_sequence()) {
    callback(log.slice(first, log.find_batch_end(first, end, byte_count)));
  } else {
    context_.archive.submit(
        [=, spool = spool_](ArchiveStore& store) -> Result<EventLog> {
          const Result<EventLog> events = spool->read_events(store, first, end, byte_count);
          TICKWIRE_RETURN_IF_ERROR(events);
          return events->slice(
              first, events->find_batch_end(first, events->get_next_sequence(), byte_count));
        },
        [progress = progress_, has_other_copies = match_.get_spec().standby_count > 0,
         callback = std::move(callback)](Result<EventLog> events) {
          if (has_other_copies && events.get_status().get_code() == StatusCode::kDataLoss) {
            progress->is_damaged = true;
            events = Status(StatusCode::kUnavailable, events.get_status().get_message());
          }
          callback(std::move(events));
        });
  }
}

void ReplicaEvents::read_history(EventSequence first, EventSequence end, std::size_t byte_count,
                                 Callback<Result<EventLog>> callback) {
  if (progress_->pending_history_read_count >= kMaxPendingHistoryReadCount) {
    callback(make_error(StatusCode::kUnavailable, "{} reads of the history are pending",
                        progress_->pending_history_read_count));
    return;
  }
  ++progress_->pending_history_read_count;
  read_events(first, end, byte_count,
              [progress = progress_, callback = std::move(callback)](Result<EventLog> events) {
                --progress->pending_history_read_count;
                callback(std::move(events));
              });
}

std::pair<EventSequence, EventSequence> ReplicaEvents::get_missing_range() const {
  return {history_->get_next_sequence(), match_.get_event_log().get_first_sequence()};
}

void ReplicaEvents::append_history(const EventLog& events) {
  history_->append_range(events, events.get_next_sequence());
  if (const auto [first, end] = get_missing_range(); first == end) {
    match_.get_event_log().prepend(*std::exchange(history_, std::nullopt));
  }
}

bool ReplicaEvents::is_spool_behind() const {
  return progress_->is_writing &&
         history_->find_tail_start(kMaxUnspooledHistoryBytes) > progress_->end;
}

void ReplicaEvents::remove_spool() {
  if (progress_->end > 1 || progress_->is_writing || progress_->retry_time != TimePoint::min()) {
    context_.archive.submit(
        [spool = spool_](ArchiveStore& /*store*/) {
          spool->remove_files();
          return true;
        },
        [](bool /*is_removed*/) {});
  }
}

}  // namespace tickwire
