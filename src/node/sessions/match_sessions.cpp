#include "node/sessions/match_sessions.h"

#include <algorithm>

#include "node/sessions/save_history.h"
#include "node/sessions/session_hints.h"
#include "node/sessions/snapshot_credit.h"
#include "node/sessions/update_queue.h"

namespace tickwire {
namespace {

constexpr Duration kClosingInterval = 50ms;
// No later snapshot makes up for the loss of a match's last, so it is sent this many more times.
constexpr int kFinalSnapshotRepeatCount = 3;

// Returns the cap per client in bytes per second, or a rate above any budget if `spec` has none.
double get_max_rate(const MatchSpec& spec) {
  constexpr double kBytesPerKbit = 1000.0 / 8;
  return kBytesPerKbit *
         (spec.max_downlink_kbit_s != 0 ? spec.max_downlink_kbit_s : 2 * kMaxDownlinkCapKbitS);
}

}  // namespace

class MatchSessions::Implementation {
 public:
  Implementation(GatewayState& gateway, const Match& match, ReplicaId replica_id, TimePoint now)
      : context{.gateway = gateway,
                .match = match,
                .seats = match.get_seat_table(),
                .event_log = match.get_event_log(),
                .event_blocks = event_blocks,
                .replica_id = replica_id,
                .tick_rate = match.get_spec().tick_rate,
                .snapshot_rate_limit = match.get_spec().tick_rate,
                .max_rate = get_max_rate(match.get_spec()),
                .replica_list_hash = hash_replica_list({})},
        history(match.get_world().share_layout(), match.get_relevance_rule()),
        table(context, now) {
    history.finish_step(match.get_world());
  }

  void repeat_recent_events(TimePoint now) {
    context.event_repeat_time = kNever;
    for (const std::unique_ptr<Session>& session : table.get_sessions()) {
      if (session && context.is_primary()) {
        session->repeat_recent_events(now);
      }
    }
  }

  // Returns false if all repeats have been sent.
  bool repeat_final_snapshot(TimePoint now) {
    if (final_snapshot_count == kFinalSnapshotRepeatCount) {
      return false;
    }
    ++final_snapshot_count;
    if (is_encoding_paused) {
      return true;
    }
    for (const std::unique_ptr<Session>& session : table.get_sessions()) {
      if (session) {
        session->allow_repeated_snapshot();
      }
    }
    std::ignore = updates->encode_tick(now);
    updates->release_ticks(now);
    return true;
  }

  // No tick repeats lost datagrams between the last frame and `close`, which waits for the voters.
  void repeat_final_output(TimePoint now) {
    if (!context.is_primary()) {
      closing_time = kNever;
      return;
    }
    closing_time = now + kClosingInterval;
    if (repeat_final_snapshot(now)) {
      return;
    }
    for (const std::unique_ptr<Session>& session : table.get_sessions()) {
      if (session) {
        session->repeat_saved_events(now);
      }
    }
    table.serve_ended_sessions(now);
  }

  void continue_closing(TimePoint now) {
    closing_time = now + kClosingInterval;
    const bool is_complete = closing_reason == DisconnectReason::kMatchEnded;
    if (is_complete && (context.replicated_tick < context.match.get_tick() ||
                        context.saved_event_end < context.event_log.get_next_sequence())) {
      closing_time = kNever;  // The last events cannot be sent, so another replica has to.
      return;
    }
    if (is_complete && context.is_primary() && repeat_final_snapshot(now)) {
      return;
    }
    table.end_sessions(closing_reason, !is_complete, now);
    table.serve_ended_sessions(now);
    if (!table.has_ended_sessions()) {
      closing_time = kNever;
    }
  }

  EventBlockCache event_blocks;
  SessionContext context;
  TickHistory history;
  SessionTable table;
  std::optional<UpdateQueue> updates;  // On a primary.
  SnapshotCredit snapshot_credit;
  SaveHistory save_history{context.count_ticks(kMaxEventBacklogAge)};
  Tick next_save_record_tick = 0;  // On a standby.
  Bytes hints;                     // A standby reads them only when it is promoted.
  DisconnectReason closing_reason = DisconnectReason::kNone;
  TimePoint closing_time = kNever;
  int final_snapshot_count = 0;
  bool is_encoding_paused = false;
};

MatchSessions::MatchSessions(ClientGateway& gateway, const Match& match, ReplicaId replica_id,
                             TimePoint now)
    : implementation_(std::make_unique<Implementation>(*gateway.state_, match, replica_id, now)) {}

MatchSessions::~MatchSessions() = default;

void MatchSessions::become_primary(Term term, TimePoint start_time, TimePoint now) {
  check(term != 0, "a primary's term must be at least 1");
  Implementation& self = *implementation_;
  self.context.start_time = start_time;
  if (std::exchange(self.context.term, term) == 0) {
    self.table.start_leading(now);
    apply_session_hints(self.hints, self.table);
    // The game may be a new instance.
    self.history.set_rule(self.context.match.get_relevance_rule());
    self.updates.emplace(self.context, self.table, self.history, read_hinted_division(self.hints));
    self.hints.clear();
    const Duration tick_period = get_tick_offset(1, self.context.tick_rate);
    self.context.rate_phase = static_cast<Tick>(start_time.time_since_epoch() / tick_period) +
                              self.context.gateway.next_rate_phase++;
  }
}

void MatchSessions::become_standby() {
  implementation_->context.term = 0;
  implementation_->updates.reset();
}

void MatchSessions::set_replicas(std::span<const ReplicaEndpoint> replicas) {
  SessionContext& context = implementation_->context;
  context.replicas = to_replica_list(replicas);
  context.replica_list_hash = hash_replica_list(context.replicas);
}

void MatchSessions::fill_frame(Frame& frame, TimePoint now) {
  Implementation& self = *implementation_;
  self.save_history.record_saved_end(self.context.saved_event_end, frame.tick);
  self.context.overdue_event_end = self.save_history.get_delayed_end();
  self.table.fill_frame(frame, now);
}

void MatchSessions::prepare_tick() {
  implementation_->history.begin_step(implementation_->context.match.get_world());
}

TickHistory& MatchSessions::get_history() { return implementation_->history; }

void MatchSessions::set_encoding_paused(bool is_paused) {
  implementation_->is_encoding_paused = is_paused;
}

void MatchSessions::record_tick(TimePoint now) {
  Implementation& self = *implementation_;
  self.history.finish_step(self.context.match.get_world());
  self.table.follow_seats(now);
  self.table.serve_ended_sessions(now);
}

Result<std::size_t> MatchSessions::encode_snapshots(TimePoint now) {
  if (const SessionContext& context = implementation_->context;
      context.unselected_tick != context.match.get_tick()) {
    implementation_->snapshot_credit.record_encode();
  }
  std::optional<UpdateQueue>& updates = implementation_->updates;
  return updates ? updates->encode_tick(now) : Result<std::size_t>(0);
}

void MatchSessions::release(Tick replicated_tick, Tick saved_tick, TimePoint now) {
  Implementation& self = *implementation_;
  SessionContext& context = self.context;
  context.replicated_tick = std::max(context.replicated_tick, replicated_tick);
  const EventSequence previous_end = context.saved_event_end;
  saved_tick = std::min(saved_tick, context.match.get_tick());
  if (saved_tick > context.saved_tick) {
    context.saved_tick = saved_tick;
    context.saved_event_end = context.event_log.count_events_through(saved_tick) + 1;
  }
  if (context.is_primary() && context.match.is_over() &&
      context.replicated_tick >= context.match.get_tick() &&
      self.closing_reason == DisconnectReason::kNone) {
    self.closing_time = std::min(self.closing_time, now + kClosingInterval);
  }
  if (!context.is_primary() || self.updates->release_ticks(now) ||
      context.saved_event_end == previous_end || context.gateway.is_highly_loaded) {
    return;
  }
  for (const std::unique_ptr<Session>& session : self.table.get_sessions()) {
    if (session) {
      session->send_new_events(now);
    }
  }
}

void MatchSessions::record_saved_tick(Tick saved_tick) {
  Implementation& self = *implementation_;
  const SessionContext& context = self.context;
  // Each search of the event log misses the cache.
  if (const Tick tick = context.match.get_tick();
      !context.is_primary() && tick >= self.next_save_record_tick) {
    self.next_save_record_tick = tick + SaveHistory::kResolutionTicks;
    self.save_history.record_saved_end(
        context.event_log.count_events_through(std::min(saved_tick, tick)) + 1, tick);
  }
}

void MatchSessions::write_hints(Bytes& output) const {
  const Implementation& self = *implementation_;
  write_session_hints(self.context, self.table,
                      self.updates ? self.updates->get_division() : ByteSpan(), output);
}

void MatchSessions::apply_hints(ByteSpan hints) {
  if (!hints.empty()) {
    implementation_->hints.assign(hints.begin(), hints.end());
  }
}

void MatchSessions::assume_hinted_progress() {
  if (const Implementation& self = *implementation_; self.context.term == 0) {
    apply_session_hints(self.hints, self.table);
  }
}

TimePoint MatchSessions::get_next_deadline() const {
  return std::min(implementation_->closing_time, implementation_->context.event_repeat_time);
}

void MatchSessions::handle_timeout(TimePoint now) {
  Implementation& self = *implementation_;
  if (now >= self.context.event_repeat_time) {
    self.repeat_recent_events(now);
  }
  if (now < self.closing_time) {
    return;
  }
  if (self.closing_reason == DisconnectReason::kNone) {
    self.repeat_final_output(now);
  } else {
    self.continue_closing(now);
  }
}

void MatchSessions::set_snapshot_rate_limit(int snapshots_per_second) {
  SessionContext& context = implementation_->context;
  context.snapshot_rate_limit =
      std::clamp(snapshots_per_second, kMinSnapshotRate, context.tick_rate);
}

bool MatchSessions::may_next_tick_have_snapshots(TimePoint now) {
  return implementation_->snapshot_credit.poll_next_tick(implementation_->context, now);
}

void MatchSessions::skip_snapshots() {
  implementation_->context.unselected_tick = implementation_->context.match.get_tick();
}

void MatchSessions::refuse_join(const SessionIdentity& identity, DisconnectReason reason) {
  implementation_->table.refuse_join(identity, reason);
}

void MatchSessions::close(DisconnectReason reason, TimePoint now) {
  Implementation& self = *implementation_;
  if (self.closing_reason == DisconnectReason::kNone) {
    self.closing_reason = reason;
    self.closing_time = now + kClosingInterval;
    self.table.refuse_joins(reason);
  }
}

void MatchSessions::close_without_notice(DisconnectReason reason) {
  implementation_->closing_reason = reason;
  implementation_->closing_time = kNever;
  implementation_->table.refuse_joins(reason);
}

bool MatchSessions::is_closed() const {
  return implementation_->closing_reason != DisconnectReason::kNone &&
         implementation_->closing_time == kNever;
}

double MatchSessions::get_probing_share(TimePoint now) const {
  return implementation_->table.get_probing_share(now);
}

bool MatchSessions::is_missing_clients(TimePoint now) const {
  return implementation_->table.is_missing_clients(now);
}

bool MatchSessions::reaches_most_clients(TimePoint now) const {
  return implementation_->table.reaches_most_clients(now);
}

EventSequence MatchSessions::find_acknowledged_end() const {
  return implementation_->table.find_acknowledged_end(TimePoint::min());
}

EventSequence MatchSessions::find_live_acknowledged_end(TimePoint now) const {
  return implementation_->table.find_acknowledged_end(now - kMaxKeepAliveSilence);
}

bool MatchSessions::has_had_sessions() const {
  return !implementation_->table.get_sessions().empty();
}

std::size_t MatchSessions::get_session_count() const {
  const auto sessions = implementation_->table.get_sessions();
  return sessions.size() -
         static_cast<std::size_t>(std::count(sessions.begin(), sessions.end(), nullptr));
}

std::optional<PlayerLink> MatchSessions::describe_link(PlayerIndex player, TimePoint now) const {
  const auto sessions = implementation_->table.get_sessions();
  return player < sessions.size() && sessions[player]
             ? std::optional(sessions[player]->describe_link(now))
             : std::nullopt;
}

std::size_t MatchSessions::count_spectator_sessions() const {
  const auto sessions = implementation_->table.get_sessions();
  std::size_t count = 0;
  for (std::size_t index = implementation_->context.match.get_spec().player_capacity;
       index < sessions.size(); ++index) {
    count += sessions[index] ? 1 : 0;
  }
  return count;
}

}  // namespace tickwire
