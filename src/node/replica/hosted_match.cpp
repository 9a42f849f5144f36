#include "node/replica/hosted_match.h"

#include <algorithm>
#include <array>

#include "common/prefetch.h"

namespace tickwire {
namespace {

// If the first load of a match with one standby takes longer, the reserve instance loads beside it,
// although only its result tells whether the game needs one. The standby's load starts as late.
constexpr Duration kReserveLoadDelay = 250ms;

NodeEventKind to_node_event_kind(ReplicaEventKind kind) {
  constexpr std::array kKinds{
      NodeEventKind::kTakeoverStarted, NodeEventKind::kReconfigurationStarted,
      NodeEventKind::kHandoverStarted, NodeEventKind::kPrimaryChanged,
      NodeEventKind::kStandbyRemoved,  NodeEventKind::kStandbySetComplete,
      NodeEventKind::kStandbyDiverged, NodeEventKind::kNoPromotableStandby,
      NodeEventKind::kMatchEnded,      NodeEventKind::kMatchAborted};
  static_assert(kKinds.size() == static_cast<std::size_t>(ReplicaEventKind::kMatchAborted) + 1);
  return kKinds.at(static_cast<std::size_t>(kind));
}

}  // namespace

HostedMatch::HostedMatch(const ReplicaServices& services, const ReplicaDescription& description)
    : WorkerReplicaHost(services, description),
      seeder_machine_(description.primary_machine),
      voter_(services.voters.create_voter(spec_.match_id, spec_.identity.incarnation, id_)),
      replica_({.match_id = spec_.match_id,
                .endpoint = {id_, worker_.options.endpoint},
                .tick_rate = spec_.tick_rate,
                .failure_timeout = worker_.options.failure_timeout,
                .failure_tolerance = spec_.failure_tolerance},
               *this, *voter_, worker_.get_now()) {
  select_next_task();
}

void HostedMatch::load_game() {
  loader_.start_load([this](LoadedGame game) {
    replica_.finish_game_load(game.get_status(), worker_.get_now());
    pass_loaded_game(std::move(game));
  });
}

void HostedMatch::load_reserve_game() {
  reserve_load_time_ = kNever;
  loader_.start_load([this](LoadedGame game) { pass_loaded_game(std::move(game)); });
}

void HostedMatch::pass_loaded_game(LoadedGame game) {
  if (ActiveStage* const active = find_active_stage()) {
    active->get_follower().handle_loaded_game(std::move(game));
  } else if (game.is_ok()) {
    std::get<LoadingStage>(stage_).unused_game = *std::move(game);
  }
  poll_replica();
}

void HostedMatch::create_match(std::function<TimePoint()> choose_start_time) {
  creation_.emplace(context_, std::move(choose_start_time));
  poll_replica();
}

void HostedMatch::load_match() {
  if (is_closed()) {
    return;
  }
  replica_.record_game_load_start(worker_.get_now());
  reserve_load_time_ = spec_.standby_count == 1 ? worker_.get_now() + kReserveLoadDelay : kNever;
  start_loader_.start_match([this](Result<LoadedMatch> loaded, std::unique_ptr<GameInstance> game) {
    reserve_load_time_ = kNever;
    std::unique_ptr<GameInstance> reserve_game =
        std::move(std::get<LoadingStage>(stage_).unused_game);
    if (loaded.is_ok()) {
      start_active_stage(std::move(*loaded), std::move(game));
      if (runner_->get_match().is_deterministic()) {
        loader_.cancel();
      } else if (reserve_game) {
        find_active_stage()->get_follower().handle_loaded_game(std::move(reserve_game));
      }
    } else {
      creation_->record_load_failure();
    }
    replica_.finish_game_load(loaded.get_status(), worker_.get_now());
    poll_replica();
  });
}

void HostedMatch::await_creation(Callback<HostReplicaResponse> callback) {
  if (creation_) {
    creation_->add_callback(std::move(callback));
  } else {
    callback(make_creation_response(get_spec().match_id, id_, get_replica()));
  }
}

void HostedMatch::load_initial_checkpoint(Bytes checkpoint, Tick tick) {
  checkpoint_loader_.load_initial_checkpoint(
      std::move(checkpoint), tick, [this](Result<LoadedMatch> loaded) {
        std::unique_ptr<GameInstance> game;
        if (loaded.is_ok()) {
          game = std::move(std::get<LoadingStage>(stage_).unused_game);
          start_active_stage(std::move(*loaded));
          context_.report_event(NodeEventKind::kStandbySeeded, {}, {id_});
        } else {
          context_.report_event(NodeEventKind::kStandbyDiverged, loaded.get_status().get_message());
        }
        replica_.set_game_readiness(GameReadiness::kOutdated);
        replica_.finish_checkpoint_load(loaded.get_status(), worker_.get_now());
        if (game) {
          find_active_stage()->get_follower().handle_loaded_game(std::move(game));
        }
        if (runner_ && !runner_->get_events().has_history()) {
          find_active_stage()->start_history_fetch(seeder_machine_);
        }
        poll_replica();
      });
}

void HostedMatch::start_active_stage(LoadedMatch loaded,
                                     std::unique_ptr<GameInstance> started_game) {
  runner_ = std::make_unique<MatchRunner>(worker_, services_.gateway, id_, std::move(loaded.match),
                                          std::move(loaded.checkpoint), context_.poll_replica);
  if (started_game) {
    runner_->get_game().set_instance(std::move(started_game), /*is_started=*/true);
  }
  runner_->get_sessions().set_snapshot_rate_limit(snapshot_rate_limit_);
  stage_.emplace<ActiveStage>(context_, services_.gateway, *runner_, loader_);
  worker_.io.record_work(WorkKind::kCheckpoint, 1);
}

void HostedMatch::close() {
  reserve_load_time_ = kNever;
  loader_.cancel();
  start_loader_.cancel();
  checkpoint_loader_.cancel();
  ActiveStage* const active = find_active_stage();
  if (active == nullptr) {
    stage_.emplace<DiscardedStage>();
  } else if (replica_.get_role() == ReplicaRole::kDiscarded) {
    if (active->get_pipeline().is_leading() && !replica_.get_config().has_member(id_)) {
      worker_.peer_delay.record_takeover(worker_.get_now());
    }
    runner_->get_backend_queue().cancel_requests();
    write_outbox_file(*active);
    stage_.emplace<DiscardedStage>();
    runner_.reset();
  } else {
    active->get_pipeline().release_output();
    runner_->get_backend_queue().finish_requests(replica_.get_config());
    write_outbox_file(*active);
    const bool can_apply_frames = !active->get_follower().has_failed();
    stage_.emplace<ClosingStage>(context_, *runner_, can_apply_frames);
  }
}

// Even a discarded replica's disk may be one of only two that have an event: another member's fsync
// may be late, and the standby that replaces this one may still be fetching the older events.
void HostedMatch::write_outbox_file(ActiveStage& active) {
  ReplicaEvents& events = runner_->get_events();
  std::optional<std::string> discard_reason;
  if (replica_.get_role() == ReplicaRole::kDiscarded) {
    discard_reason = replica_.get_discard_reason().get_message();
  }
  if (discard_reason && replica_.get_revision() == 0) {
    events.remove_spool();
    runner_->get_journal().append_close(CloseKind::kDiscarded, *discard_reason);
    return;
  }
  services_.outbox.archive_replica(
      id_, runner_->get_match(), events.get_spool(), events.get_missing_history_term(),
      active.get_follower().copy_unapplied_frames(), replica_.get_saved_tick(), get_age(),
      {replica_.get_config(), replica_.get_revision()}, discard_reason);
}

void HostedMatch::prefetch_state() const {
  prefetch_object(*this);
  replica_.prefetch_state();
  prefetch_object(*voter_);
  if (runner_) {
    prefetch_object(*runner_);
    runner_->get_match().prefetch_state();
  }
}

void HostedMatch::poll_replica() {
  if (creation_ && worker_.get_now() >= reserve_load_time_) {
    load_reserve_game();
  }
  if (creation_ && creation_->poll_outcome(voter_->get_durable_revision() > 0)) {
    creation_.reset();
  }
  ActiveStage* const active = find_active_stage();
  if (active != nullptr) {
    active->poll();
  } else if (auto* const closing = std::get_if<ClosingStage>(&stage_)) {
    closing->poll();
  }
  // The copy of a finished match is made from the state after its last frame. The clients need that
  // state too if the primary fails now, even if it takes the rest of a load.
  const bool is_catching_up =
      replica_.get_role() == ReplicaRole::kFinished && active != nullptr &&
      (active->has_unsimulated_frame() || active->is_simulating_frame() ||
       ((loader_.is_loading() || runner_->get_game().is_busy()) &&
        runner_->get_tick() < replica_.get_saved_tick() && count_replicated_sessions() > 0));
  if (!is_closed() && !is_active() && !is_catching_up) {
    close();
  }
  if (runner_) {
    runner_->publish_broadcast(replica_.get_saved_tick(),
                               replica_.get_config().phase == MatchPhase::kAborted);
  }
  quorum_reads_.finish_reads(worker_.get_now());
  select_next_task();
}

void HostedMatch::select_next_task() {
  const TimePoint replica_deadline = is_closed() ? kNever : replica_.get_next_deadline();
  heartbeat_time_ = is_primary() ? replica_deadline : kNever;
  const TimePoint deadline =
      std::min({replica_deadline, quorum_reads_.get_next_deadline(),
                runner_ ? runner_->get_sessions().get_next_deadline() : kNever});
  ActiveStage* const active = find_active_stage();
  next_task_ = active != nullptr ? active->select_next_task(deadline)
                                 : MatchTask{MatchTask::Kind::kTimeout, deadline, deadline};
}

std::optional<TaskWork> HostedMatch::run_next_task() {
  const TimePoint now = worker_.get_now();
  if (next_task_.kind == MatchTask::Kind::kTick) {
    prefetch_state();
  }
  std::optional<TaskWork> work;
  if (next_task_.kind == MatchTask::Kind::kTimeout) {
    if (!is_closed() && replica_.get_next_deadline() <= now) {
      replica_.handle_timeout(now);
    }
    if (runner_ && runner_->get_sessions().get_next_deadline() <= now) {
      runner_->get_sessions().handle_timeout(now);
    }
  } else if (ActiveStage* const active = find_active_stage()) {
    work = active->run_task(next_task_.kind);
  }
  poll_replica();
  return work;
}

void HostedMatch::send_heartbeat() {
  replica_.handle_timeout(worker_.get_now());
  poll_replica();
}

void HostedMatch::record_simulation_end() {
  if (ActiveStage* const active = find_active_stage()) {
    active->record_simulation_end();
  }
  select_next_task();
}

bool HostedMatch::handle_message(const Peer& source, ByteSpan message) {
  prefetch_state();
  const Tick previous_tick = replica_.get_last_tick();
  const bool is_valid = replica_.handle_message({.id = source.id, .peer_address = source.address},
                                                message, worker_.get_now());
  if (ActiveStage* const active = find_active_stage()) {
    active->record_message(replica_.get_last_tick() > previous_tick);
  }
  poll_replica();
  return is_valid;
}

void HostedMatch::handle_replica_gone(ReplicaId id) {
  replica_.handle_replica_gone(id, worker_.get_now());
  poll_replica();
}

void HostedMatch::handle_worker_gone(WorkerId id, WorkerId successor_id) {
  replica_.handle_worker_gone(id, worker_.get_now());
  for (VoterEndpoint& voter : voter_->get_record().config.list_voters()) {
    if (voter.worker.id == id && worker_.link.is_proven_gone(voter.worker)) {
      voter.worker.id = successor_id;
      replica_.handle_worker_successor(id, voter.worker, worker_.get_now());
    }
  }
  poll_replica();
}

void HostedMatch::handle_durable_records(std::uint64_t durable_record_count) {
  if (ActiveStage* const active = find_active_stage();
      active != nullptr && active->handle_durable_records(durable_record_count)) {
    poll_replica();
  }
}

void HostedMatch::set_draining(bool is_draining) {
  replica_.set_draining(is_draining, worker_.get_now());
  poll_replica();
}

void HostedMatch::request_handover(const HandoverRequest& request) {
  replica_.request_handover(request, worker_.get_now());
  poll_replica();
}

void HostedMatch::abort_match(std::string reason) {
  if (ActiveStage* const active = find_active_stage()) {
    active->abort_match({MatchAbort::Cause::kRequested, std::move(reason)});
    poll_replica();
  }
}

void HostedMatch::confirm_record(Callback<bool> callback) {
  quorum_reads_.start_read(std::move(callback), worker_.get_now());
  poll_replica();
}

void HostedMatch::set_snapshot_rate_limit(int snapshots_per_second) {
  snapshot_rate_limit_ = snapshots_per_second;
  if (runner_) {
    runner_->get_sessions().set_snapshot_rate_limit(snapshots_per_second);
  }
}

void HostedMatch::add_history_source(const WorkerEndpoint& worker) {
  if (ActiveStage* const active = find_active_stage()) {
    active->add_history_source(worker);
  }
}

void HostedMatch::create_initial_checkpoint(ReplicaId learner_id) {
  find_active_stage()->create_initial_checkpoint(learner_id);
}

Term HostedMatch::get_last_frame_term() {
  const ActiveStage* const active = find_active_stage();
  return active == nullptr ? 0 : active->get_last_frame_term();
}

bool HostedMatch::is_abandoned() {
  return runner_ && runner_->get_match().is_over() &&
         is_match_unused(runner_->get_match(), runner_->get_tick());
}

bool HostedMatch::reaches_most_clients() {
  return runner_ && runner_->get_sessions().reaches_most_clients(worker_.get_now());
}

Connectivity HostedMatch::get_connectivity() {
  return {.snapshot_time = worker_.snapshot_time,
          .has_sessions = count_replicated_sessions() > 0,
          .zone_count = worker_.nodes->get_build_counts(spec_.build).zone_count};
}

void HostedMatch::handle_hints(ByteSpan hints, Tick /*tick*/) {
  runner_->get_sessions().apply_hints(hints);
}

void HostedMatch::schedule_poll() {
  next_task_ = {MatchTask::Kind::kPoll, worker_.get_now(), TimePoint::min()};
}

void HostedMatch::report_event(ReplicaEventKind kind, std::string_view detail) {
  context_.report_event(to_node_event_kind(kind), std::string(detail));
}

void HostedMatch::report_proposal(const MatchConfig& proposal, std::string_view detail) {
  std::vector<ReplicaId> member_ids;
  std::ranges::transform(get_members(proposal), std::back_inserter(member_ids),
                         &ReplicaEndpoint::id);
  context_.report_event(NodeEventKind::kReconfigurationStarted, std::string(detail),
                        std::move(member_ids));
}

MatchRunner* HostedMatch::find_leading_runner() {
  const ActiveStage* const active = find_active_stage();
  return active != nullptr && active->is_replicating() ? runner_.get() : nullptr;
}

ReplicaEvents* HostedMatch::find_events() {
  return find_active_stage() != nullptr ? &runner_->get_events() : nullptr;
}

bool HostedMatch::is_done() const {
  return is_closed() && (!runner_ || runner_->get_sessions().is_closed());
}

bool HostedMatch::is_closed() const {
  return std::holds_alternative<ClosingStage>(stage_) ||
         std::holds_alternative<DiscardedStage>(stage_);
}

bool HostedMatch::is_primary() const {
  return replica_.get_role() == ReplicaRole::kPrimary ||
         replica_.get_role() == ReplicaRole::kCreating;
}

bool HostedMatch::is_standby_with_all_clients() const {
  return runner_ && replica_.get_role() == ReplicaRole::kStandby &&
         !runner_->get_sessions().is_missing_clients(worker_.get_now());
}

bool HostedMatch::is_active() const {
  return replica_.get_role() != ReplicaRole::kFinished &&
         replica_.get_role() != ReplicaRole::kDiscarded;
}

std::size_t HostedMatch::count_replicated_sessions() const {
  return runner_ ? runner_->get_sessions().get_session_count() : 0;
}

std::size_t HostedMatch::count_spectator_sessions() const {
  return runner_ ? runner_->get_sessions().count_spectator_sessions() : 0;
}

Duration HostedMatch::get_age() const {
  return creation_ && !creation_->has_match_started()
             ? Duration()
             : worker_.get_now() - replica_.get_start_time();
}

}  // namespace tickwire
