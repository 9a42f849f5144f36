#include "replication/replica.h"

#include <algorithm>

#include "common/prefetch.h"
#include "replication/role_machine.h"

namespace tickwire {

using replication::Primary;
using replication::ReplicaState;
using replication::RoleMachine;
using replication::Standby;

class Replica::Implementation : public RoleMachine {
 public:
  using RoleMachine::RoleMachine;

  Primary& require_primary() {
    check(get_primary() != nullptr, "the call requires the role kPrimary");
    return *get_primary();
  }

  // Lets the primary act on a change at once, instead of after its next frame.
  void report_and_update(TimePoint now) {
    if (Standby* const standby = get_standby()) {
      standby->send_report(now);
    }
    update(now);
  }

  void record_divergence(std::string_view detail, bool awaits_full_state, TimePoint now,
                         bool reports_event = true) {
    ReplicaState& state = get_state();
    state.awaits_full_state = awaits_full_state;
    if (!std::exchange(state.is_diverged, true)) {
      state.divergence_detail = detail;
      if (reports_event && state.game_readiness != GameReadiness::kLost) {
        state.host.report_event(ReplicaEventKind::kStandbyDiverged, detail);
      }
    }
    report_and_update(now);
  }
};

Replica::Replica(ReplicaOptions options, ReplicaHost& host, Voter& voter, TimePoint now)
    : implementation_(std::make_unique<Implementation>(std::move(options), host, voter, now)) {}

Replica::~Replica() = default;

void Replica::create_match(const RecordIdentity& identity, TimePoint now, const Bytes& extension) {
  implementation_->start_creation(identity, extension, now);
  implementation_->update(now);
}

void Replica::record_game_load_start(TimePoint now) {
  implementation_->get_state().game_load_start_time = now;
}

void Replica::finish_game_load(Status status, TimePoint now) {
  implementation_->finish_game_load(std::move(status), now);
  implementation_->update(now);
}

void Replica::provide_initial_checkpoint(ReplicaId learner_id, Bytes checkpoint, TimePoint now) {
  implementation_->provide_initial_checkpoint(learner_id, std::move(checkpoint));
  implementation_->update(now);
}

void Replica::finish_checkpoint_load(Status status, TimePoint now) {
  implementation_->finish_checkpoint_load(std::move(status), now);
  implementation_->update(now);
}

bool Replica::is_loading_game() const { return implementation_->is_loading_game(); }

bool Replica::is_registering() const { return implementation_->get_state().is_registering(); }

bool Replica::handle_message(const WorkerEndpoint& sender, ByteSpan message, TimePoint now) {
  replication::ReplicaMessage decoded;
  if (!decode_message(message, decoded)) {
    return false;
  }
  implementation_->handle_message(sender, decoded, now);
  implementation_->update(now);
  return true;
}

void Replica::handle_replica_gone(ReplicaId id, TimePoint now) {
  implementation_->handle_gone([id](const ReplicaEndpoint& replica) { return replica.id == id; });
  implementation_->update(now);
}

void Replica::handle_worker_gone(WorkerId id, TimePoint now) {
  implementation_->handle_worker_gone(id, nullptr);
  implementation_->update(now);
}

void Replica::handle_worker_successor(WorkerId id, const WorkerEndpoint& successor, TimePoint now) {
  implementation_->handle_worker_gone(id, &successor);
  implementation_->update(now);
}

void Replica::start_quorum_read(TimePoint now) {
  implementation_->get_state().channel.start_confirmation(now);
  implementation_->update(now);
}

bool Replica::is_confirmed_since(TimePoint time) const {
  return implementation_->get_state().channel.is_confirmed_since(time);
}

void Replica::handle_timeout(TimePoint now) { implementation_->update(now); }

TimePoint Replica::get_next_deadline() const { return implementation_->get_next_deadline(); }

bool Replica::can_append_frame() const {
  const Primary* const primary = implementation_->get_primary();
  return primary != nullptr && primary->can_append_frame();
}

void Replica::append_frame(ByteSpan frame, FrameFlags flags, ByteSpan hints, TimePoint now) {
  implementation_->require_primary().append_frame(frame, flags, hints, now);
  implementation_->update(now);
}

Tick Replica::get_last_tick() const { return implementation_->get_state().log.get_last_tick(); }

ByteSpan Replica::get_frame(Tick tick) const {
  return implementation_->get_state().log.get_frame(tick);
}

const replication::FrameLog& Replica::get_log() const { return implementation_->get_state().log; }

void Replica::set_simulated_tick(Tick tick, TimePoint now) {
  check(tick <= get_last_tick(), "the simulated tick is past the end of the log");
  ReplicaState& state = implementation_->get_state();
  if (state.awaits_full_state && tick > state.simulated_tick) {
    state.is_diverged = state.awaits_full_state = false;
  }
  state.simulated_tick = tick;
  implementation_->update(now);
}

void Replica::prefetch_state() const { prefetch_object(*implementation_); }

// The saved tick follows a later durable tick with the next frame or heartbeat.
bool Replica::set_durable_tick(Tick tick, TimePoint now) {
  ReplicaState& state = implementation_->get_state();
  const bool is_awaited = state.durable_tick < std::min(tick, state.get_last_event_tick());
  state.durable_tick = std::max(state.durable_tick, tick);
  if (is_awaited) {
    const Standby* const standby = implementation_->get_standby();
    standby != nullptr && standby->is_durable_report_useful()
        ? implementation_->report_and_update(now)
        : implementation_->update(now);
  }
  return is_awaited;
}

void Replica::set_diverged(std::string_view detail, TimePoint now) {
  implementation_->record_divergence(detail, /*awaits_full_state=*/false, now);
}

void Replica::set_game_failed(std::string_view detail, TimePoint now) {
  implementation_->get_state().has_load_failed = true;
  implementation_->record_divergence(detail, /*awaits_full_state=*/false, now,
                                     /*reports_event=*/false);
}

void Replica::clear_game_failure(TimePoint now) {
  ReplicaState& state = implementation_->get_state();
  state.has_load_failed = state.is_diverged = false;
  implementation_->report_and_update(now);
}

void Replica::request_full_state(std::string_view detail, TimePoint now) {
  implementation_->record_divergence(detail, /*awaits_full_state=*/true, now);
}

FullStateRequest Replica::get_full_state_request() const {
  const Primary* const primary = implementation_->get_primary();
  return primary == nullptr ? FullStateRequest() : primary->get_full_state_request();
}

void Replica::refuse_full_state(TimePoint now) {
  implementation_->get_state().unrecoverable_tick = get_last_tick();
  implementation_->update(now);
}

void Replica::set_first_event(EventSequence first_event, TimePoint now) {
  if (std::exchange(implementation_->get_state().first_event, first_event) != first_event) {
    implementation_->report_and_update(now);
  }
}

void Replica::set_game_readiness(GameReadiness readiness) {
  implementation_->get_state().game_readiness = readiness;
}

void Replica::set_probing_share(double share) {
  implementation_->get_state().probing_percent = static_cast<std::uint8_t>(100 * share);
}

void Replica::set_missing_clients(bool is_missing) {
  implementation_->get_state().is_missing_clients = is_missing;
}

void Replica::set_rank(StandbyRank rank) { implementation_->get_state().rank = rank; }

void Replica::assign_successor(SuccessorAssignment assignment) {
  implementation_->get_state().successor = assignment;
}

Tick Replica::get_acknowledged_tick(ReplicaId standby_id) const {
  const Primary* const primary = implementation_->get_primary();
  return primary == nullptr ? 0 : primary->get_acknowledged_tick(standby_id);
}

Tick Replica::get_common_tick() const {
  const ReplicaState& state = implementation_->get_state();
  Tick tick = get_last_tick();
  for (const MatchConfig* const config : {&state.config, state.channel.get_proposal()}) {
    if (config != nullptr) {
      for (const ReplicaEndpoint& standby : config->standbys) {
        tick =
            standby.id == state.get_id() ? tick : std::min(tick, get_acknowledged_tick(standby.id));
      }
    }
  }
  return tick;
}

void Replica::set_draining(bool is_draining, TimePoint now) {
  if (std::exchange(implementation_->get_state().is_draining, is_draining) != is_draining) {
    implementation_->report_and_update(now);
  }
}

void Replica::request_handover(const HandoverRequest& request, TimePoint now) {
  if (Primary* const primary = implementation_->get_primary()) {
    primary->get_handover().set_request(request);
    implementation_->update(now);
  }
}

bool Replica::search_lighter_worker(double max_load, TimePoint now) {
  Primary* const primary = implementation_->get_primary();
  return primary != nullptr && primary->get_reconfiguration().search_lighter_worker(max_load, now);
}

std::vector<Successor> Replica::list_successors(TimePoint now) const {
  Primary* const primary = implementation_->get_primary();
  return primary == nullptr ? std::vector<Successor>()
                            : primary->get_handover().list_successors(now);
}

void Replica::abort_match(AbortCause cause, std::string reason, TimePoint now) {
  if (Primary* const primary = implementation_->get_primary()) {
    primary->request_abort({cause, std::move(reason)});
  } else if (Standby* const standby = implementation_->get_standby()) {
    standby->request_abort({cause, std::move(reason)});
  }
  implementation_->update(now);
}

void Replica::announce_transfer(TimePoint now) {
  if (Primary* const primary = implementation_->get_primary()) {
    primary->announce_transfer(now + replication::kMaxLag, now);
  }
}

void Replica::set_needs_restore(bool needs_restore) {
  implementation_->get_state().needs_restore = needs_restore;
}

void Replica::set_tick_running(bool is_running) {
  implementation_->get_state().is_tick_running = is_running;
}

void Replica::request_crash_handover(std::vector<GameCrash> crashes, TimePoint now) {
  if (Primary* const primary = implementation_->get_primary()) {
    primary->get_handover().record_crashes(std::move(crashes));
    implementation_->update(now);
  }
}

void Replica::send_stall_notice() { implementation_->send_stall_notice(); }

// Only one standby is asked, because the slower of the two instances must be loaded again. A
// former primary's game is current without a restore, and it would get its match back each time.
void Replica::set_restore_overdue(bool is_overdue) {
  ReplicaState& state = implementation_->get_state();
  if (!is_overdue) {
    state.restoring_standby_id = 0;
  } else if (state.config.find_standby(state.restoring_standby_id) == nullptr) {
    const Primary* const primary = implementation_->get_primary();
    state.restoring_standby_id = primary == nullptr ? 0 : primary->find_unused_standby();
  }
}

bool Replica::is_restore_requested() const {
  const ReplicaState& state = implementation_->get_state();
  return state.restore_request == std::pair(state.config.term, state.simulated_tick) &&
         state.config.term != 0 && state.simulated_tick == state.log.get_last_tick();
}

TimePoint Replica::get_start_time() const { return implementation_->get_state().start_time; }

TimePoint Replica::get_tick_time(Tick tick) const {
  return get_start_time() + get_tick_offset(tick, implementation_->get_state().options.tick_rate);
}

void Replica::set_start_time(TimePoint start_time) {
  implementation_->require_primary();
  ReplicaState& state = implementation_->get_state();
  state.start_time = start_time;
  ++state.schedule_version;
}

Tick Replica::get_replicated_tick() const { return implementation_->get_state().replicated_tick; }

Tick Replica::get_saved_tick() const { return implementation_->get_state().saved_tick; }

TimePoint Replica::get_release_time() const { return implementation_->get_state().release_time; }

ReplicaRole Replica::get_role() const { return implementation_->get_role(); }

bool Replica::is_candidate() const {
  const Standby* const standby = implementation_->get_standby();
  return standby != nullptr && standby->is_candidate();
}

bool Replica::may_resume_match(Duration max_stall, TimePoint now) const {
  const ReplicaState& state = implementation_->get_state();
  const Standby* const standby = implementation_->get_standby();
  return (standby != nullptr ? standby->is_taking_over() : get_role() == ReplicaRole::kPrimary) &&
         !state.log.get_last_position().is_final && now - state.release_time <= max_stall;
}

bool Replica::may_lack_frames() const {
  const Standby* const standby = implementation_->get_standby();
  return standby != nullptr && standby->may_lack_frames();
}

Term Replica::get_term() const { return get_config().term; }

const MatchConfig& Replica::get_config() const { return implementation_->get_state().config; }

Revision Replica::get_revision() const { return implementation_->get_state().revision; }

const Status& Replica::get_discard_reason() const { return implementation_->get_discard_reason(); }

bool Replica::has_durable_standby(EventSequence first_event) const {
  const Primary* const primary = implementation_->get_primary();
  return primary != nullptr && primary->has_durable_standby(first_event);
}

bool Replica::is_stepping_down() const {
  const Primary* const primary = implementation_->get_primary();
  return primary != nullptr && primary->is_stepping_down();
}

bool Replica::is_diverged_standby() const {
  return get_role() == ReplicaRole::kStandby && implementation_->get_state().is_diverged;
}

bool Replica::has_promotable_standby() const {
  const Primary* const primary = implementation_->get_primary();
  return primary != nullptr && primary->has_ready_standby();
}

std::vector<ReplicaEndpoint> Replica::list_promotable_standbys() const {
  const Primary* const primary = implementation_->get_primary();
  return primary == nullptr ? std::vector<ReplicaEndpoint>() : primary->list_ready_standbys();
}

bool Replica::has_possible_successor() const {
  const Primary* const primary = implementation_->get_primary();
  return primary == nullptr || primary->has_possible_successor();
}

bool Replica::is_unresolved() const { return implementation_->is_unresolved(); }

int Replica::count_live_voters() const {
  const Primary* const primary = implementation_->get_primary();
  return primary == nullptr ? 0 : primary->count_live_voters();
}

bool Replica::is_degraded() const {
  const int tolerance = implementation_->get_state().options.failure_tolerance;
  return get_role() == ReplicaRole::kPrimary &&
         (std::ssize(list_promotable_standbys()) < tolerance ||
          count_live_voters() <= 2 * tolerance ||
          implementation_->get_primary()->has_layout_deficit());
}

int Replica::get_desired_voter_count() const {
  const Primary* const primary = implementation_->get_primary();
  return primary == nullptr ? 0 : primary->get_desired_voter_count();
}

}  // namespace tickwire
