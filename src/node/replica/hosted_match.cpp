#include "node/replica/hosted_match.h"

#include <algorithm>
#include <array>
#include <set>

#include "node/control/crash_report.h"
#include "node/control/spec_comparison.h"

namespace tickwire {
namespace {

// A standby's simulation yields to the ticks of primaries for this long.
constexpr Duration kStandbySlack = 30ms;
// A replica that is catching up delays the due tasks of other matches by at most this.
constexpr Duration kMaxCatchUpLead = 10ms;

NodeEventKind to_node_event_kind(ReplicaEventKind kind) {
  constexpr std::array kKinds{
      NodeEventKind::kTakeoverStarted, NodeEventKind::kReconfigurationStarted,
      NodeEventKind::kHandoverStarted, NodeEventKind::kPrimaryChanged,
      NodeEventKind::kStandbyRemoved,  NodeEventKind::kStandbySetComplete,
      NodeEventKind::kStandbyDiverged, NodeEventKind::kNoPromotableStandby,
      NodeEventKind::kRecordLost,      NodeEventKind::kMatchEnded,
      NodeEventKind::kMatchAborted};
  static_assert(kKinds.size() == static_cast<std::size_t>(ReplicaEventKind::kMatchAborted) + 1);
  return kKinds.at(static_cast<std::size_t>(kind));
}

}  // namespace

HostedMatch::HostedMatch(WorkerContext& context, ClientGateway& gateway, WorkerDirectory& directory,
                         ArchiveManager& archives, MatchSpec spec,
                         std::function<StandbyRank()> get_worker_rank)
    : context_(context),
      gateway_(gateway),
      directory_(directory),
      archives_(archives),
      get_worker_rank_(std::move(get_worker_rank)),
      id_(context.io.get_entropy().draw_id()),
      spec_(std::move(spec)),
      replica_({.match_id = spec_.match_id,
                .endpoint = {id_, context.options.endpoint},
                .tick_rate = spec_.tick_rate,
                .failure_timeout = context.options.failure_timeout},
               *this, context.store, context.get_now()),
      batch_(spec_.tick_rate) {
  select_next_task();
}

void HostedMatch::load_game() {
  loader_.start_load([this](Result<MatchSetup> setup) {
    replica_.finish_game_load(setup.get_status(), context_.get_now());
    if (follower_) {
      follower_->handle_loaded_game(std::move(setup));
    } else if (setup.is_ok()) {
      unused_game_ = std::move(*setup);
    } else {
      seed_loader_.cancel();
    }
    poll_replica();
  });
}

void HostedMatch::create_match(std::uint64_t spec_hash,
                               std::function<TimePoint()> choose_start_time) {
  spec_.identity = {.incarnation = id_, .spec_hash = spec_hash};
  choose_start_time_ = std::move(choose_start_time);
  replica_.create_match({.build = spec_.build,
                         .spec_hash = spec_hash,
                         .standby_count = spec_.standby_count,
                         .incarnation = spec_.identity.incarnation,
                         .stated_defaults = encode_stated_defaults(spec_, context_.game)},
                        context_.get_now());
  poll_replica();
}

void HostedMatch::load_match() {
  if (is_closed_) {
    return;
  }
  loader_.start_match([this](Result<LoadedMatch> loaded) {
    has_load_failed_ = !loaded.is_ok();
    if (loaded.is_ok()) {
      start_runner(std::move(*loaded));
    }
    replica_.finish_game_load(loaded.get_status(), context_.get_now());
    poll_replica();
  });
}

void HostedMatch::await_creation(Callback<HostReplicaResponse> callback) {
  if (choose_start_time_) {
    creation_callbacks_.push_back(std::move(callback));
  } else {
    callback({.outcome = HostReplicaResponse::Outcome::kHosted, .replica_id = id_});
  }
}

void HostedMatch::handle_background_crash(std::uint64_t task_id) {
  if (!loader_.is_running_task(task_id)) {
    return;
  }
  const Status error = make_error(
      StatusCode::kInternal, R"(the game crashed node "{}" in {})", context_.options.endpoint.node,
      follower_ && follower_->is_restoring_game() ? "restore" : "create_match or start");
  report_node_event(NodeEventKind::kGameCrashed, error.get_message());
  // This process exits before its counter is scraped, so another node must report the crash too.
  // The match does not need a primary's reserve instance, so a crash in its load aborts nothing.
  if (replica_.get_role() == ReplicaRole::kPrimary && follower_->is_restoring_game()) {
    has_restore_crashed_ = true;
  } else if (is_primary()) {
    send_crash_report(context_, directory_, spec_.match_id, error.get_message());
  } else {
    replica_.set_load_crashed();
  }
  // kFailed ends the placement. After kLoadFailed it would continue, and crash the next node.
  for (const auto& callback : std::exchange(creation_callbacks_, {})) {
    callback({.outcome = HostReplicaResponse::Outcome::kFailed, .status = error});
  }
}

void HostedMatch::start_runner(LoadedMatch loaded) {
  runner_ = std::make_unique<MatchRunner>(context_, gateway_, id_, std::move(loaded.match),
                                          loaded.checkpoint);
  runner_->get_sessions().set_snapshot_rate_limit(snapshot_rate_limit_);
  trimmer_.emplace(context_, *runner_);
  pipeline_.emplace(context_, gateway_, replica_, *runner_);
  follower_.emplace(context_, replica_, *runner_, loader_, [this] {
    batch_.start();  // Frames may have waited for the game.
    poll_replica();
  });
  context_.io.record_work(WorkKind::kCheckpoint, 1);
}

bool HostedMatch::handle_message(const Peer& source, ByteSpan message) {
  const Tick previous_tick = replica_.get_last_tick();
  const bool is_valid = replica_.handle_message({.id = source.id, .peer_address = source.address},
                                                message, context_.get_now());
  batch_.record_message(replica_.get_last_tick() > previous_tick, context_.get_now());
  poll_replica();
  return is_valid;
}

void HostedMatch::handle_replica_gone(ReplicaId id) {
  replica_.handle_replica_gone(id, context_.get_now());
  poll_replica();
}

void HostedMatch::handle_worker_gone(WorkerId id) {
  replica_.handle_worker_gone(id, context_.get_now());
  poll_replica();
}

void HostedMatch::handle_durable_records(std::uint64_t durable_record_count) {
  if (!runner_ || is_closed_) {
    return;
  }
  const auto tick = runner_->get_journal().take_durable_tick(durable_record_count);
  const bool completes_history = history_fetcher_ && runner_->get_journal().has_durable_history();
  if (completes_history) {
    history_fetcher_.reset();
    replica_.set_first_event(1, context_.get_now());
  }
  if (tick) {
    replica_.set_durable_tick(*tick, context_.get_now());
  }
  if (tick || completes_history) {
    poll_replica();
  }
}

void HostedMatch::set_leaving(bool is_leaving) {
  replica_.set_leaving(is_leaving, context_.get_now());
  poll_replica();
}

void HostedMatch::request_handover(const HandoverRequest& request) {
  replica_.request_handover(request, context_.get_now());
  poll_replica();
}

void HostedMatch::set_snapshot_rate_limit(int snapshots_per_second) {
  snapshot_rate_limit_ = snapshots_per_second;
  if (runner_) {
    runner_->get_sessions().set_snapshot_rate_limit(snapshots_per_second);
  }
}

void HostedMatch::send_crash_notice() {
  if (runner_) {
    const Match& match = runner_->get_match();
    replica_.send_crash_notice(crash_history_.make_notice(
        make_crash_notice(match, has_restore_crashed_), match, replica_.get_replicated_tick()));
  }
}

// The notice must leave the process before the game continues.
void HostedMatch::send_execution_notice() {
  if (const auto notice =
          input_tracer_.make_notice(runner_->get_match(), runner_->get_tick() + 1, crash_history_,
                                    replica_.get_replicated_tick())) {
    replica_.send_execution_notice(*notice);
    context_.link.flush(context_.io.get_peer_sink());
    context_.io.flush_peer_output();
  }
}

Status HostedMatch::run_primary_tick() {
  if (!replica_.is_next_tick_traced()) {
    return pipeline_->run_tick();
  }
  runner_->set_execution_observer([this] { send_execution_notice(); });
  Status status = pipeline_->run_tick();
  runner_->set_execution_observer({});
  return status;
}

void HostedMatch::send_stall_notice() {
  if (runner_ && runner_->get_match().is_executing()) {
    replica_.send_stall_notice();
  }
}

void HostedMatch::handle_former_primary_notices(bool is_new_term) {
  const auto presumed_notice = is_new_term
                                   ? input_tracer_.start_term(replica_.take_last_execution_notice(),
                                                              runner_->get_match().get_seat_table())
                                   : std::nullopt;
  if (const auto notice = replica_.take_crash_notice()) {
    handle_crash_notice(*notice, /*is_late=*/!is_new_term);
  } else if (presumed_notice) {
    handle_crash_notice(*presumed_notice, /*is_late=*/false);
  }
}

// A notice that `is_late` comes from a primary that had been replaced. It may have crashed on ticks
// that never became part of the match, so the match goes on.
void HostedMatch::handle_crash_notice(ByteSpan notice, bool is_late) {
  const SeatTable& seats = runner_->get_match().get_seat_table();
  const CrashHistory::Verdict verdict = crash_history_.handle_notice(notice, runner_->get_match());
  for (const PlayerIndex player : verdict.evicted_players) {
    runner_->evict_player(player);
  }
  const auto [kind, player] = verdict.cause;
  if (verdict.is_budget_exhausted && !is_late) {
    const std::string reason =
        fmt::format("the game crashed {} primaries in a row in players' inputs",
                    CrashHistory::kMaxEvictionCount + 1);
    report_node_event(NodeEventKind::kGameCrashed, reason);
    replica_.abort_match(reason, context_.get_now());
  } else if (kind == CrashCause::Kind::kPlayer) {
    report_node_event(NodeEventKind::kGameCrashed,
                      fmt::format(R"(evicting player "{}")", seats.get_seat(player).player_id));
  } else if (kind == CrashCause::Kind::kUnknown && !is_late) {
    report_node_event(NodeEventKind::kGameCrashed, "no seated player was executing");
    replica_.abort_match("the game crashed its primary", context_.get_now());
  }
}

void HostedMatch::send_message(const ReplicaEndpoint& destination, ByteSpan message) {
  context_.sender.send(to_peer(destination.worker), ReplicaMessage{id_, destination.id, message});
}

void HostedMatch::find_standby(const StandbyRequest& request, StandbyCallback callback) {
  place_replica(
      context_, directory_,
      {.spec = spec_,
       .is_new_match = request.is_new_match,
       .primary_machine = context_.options.endpoint.machine},
      request,
      [&context = context_, callback = std::move(callback)](
          const Result<ReplicaEndpoint>& standby) { callback(standby, context.get_now()); });
}

Term HostedMatch::get_last_frame_term() {
  const Tick last_tick = replica_.get_last_tick();
  if (runner_->get_tick() == last_tick && !follower_->has_failed()) {
    return runner_->get_match().get_term();
  }
  // The log of a diverged replica drops frames that were not applied.
  return replica_.get_log().get_start().tick < last_tick
             ? peek_frame(replica_.get_frame(last_tick)).value_or(FrameHeader()).term
             : 0;
}

Duration HostedMatch::get_zone_search_interval() {
  constexpr Duration kIntervalPerWorker = 10ms;
  return kIntervalPerWorker * static_cast<int>(directory_.estimate_cached_worker_count());
}

Connectivity HostedMatch::get_connectivity() {
  std::set<std::string> zones;
  for (WorkerEndpoint& worker : directory_.list_cached_workers(spec_.build)) {
    zones.insert(std::move(worker.zone));
  }
  return {.client_receive_time = gateway_.get_session_receive_time(),
          .snapshot_time = context_.snapshot_time,
          .has_sessions = count_replicated_sessions() > 0,
          .zone_count = zones.size()};
}

// An empty seed is refused by the standby, and reported there.
void HostedMatch::create_seed(ReplicaId spare_id) {
  if (runner_->get_match().has_failed()) {
    return;  // The match is about to be aborted or handed over.
  }
  // A candidate's seed would otherwise include every event that it has in memory.
  runner_->get_sessions().assume_hinted_progress();
  context_.io.record_work(WorkKind::kCheckpoint, 1);
  seed_tasks_[spare_id] = context_.background.submit(
      BackgroundWork::kCheckpoint,
      [capacities = runner_->get_match().get_capacities(),
       event_terms = runner_->get_match().get_event_terms(),
       content = runner_->get_events().capture_seed(
           replica_.get_saved_tick(),
           runner_->get_sessions().find_live_acknowledged_end(context_.get_now()))] {
        return content.is_ok() ? encode_seed(*content, capacities, event_terms) : Bytes();
      },
      [this, spare_id](Bytes seed) {
        seed_tasks_.erase(spare_id);
        replica_.provide_seed(spare_id, std::move(seed), context_.get_now());
        poll_replica();
      });
}

void HostedMatch::load_seed(Bytes seed, Tick tick) {
  seed_loader_.load_seed(std::move(seed), tick, [this](Result<LoadedMatch> loaded) {
    if (loaded.is_ok()) {
      start_runner(std::move(*loaded));
      report_node_event(NodeEventKind::kStandbySeeded, {}, {id_});
    } else {
      report_node_event(NodeEventKind::kStandbyDiverged, loaded.get_status().get_message());
    }
    replica_.set_game_outdated(true);
    replica_.finish_seed_load(loaded.get_status(), context_.get_now());
    if (runner_ && unused_game_) {
      follower_->handle_loaded_game(*std::exchange(unused_game_, std::nullopt));
    }
    if (runner_ && !runner_->get_events().has_history()) {
      start_history_fetch();
    }
    poll_replica();
  });
}

void HostedMatch::start_history_fetch() {
  const auto list_sources = [this] {
    std::vector<ReplicaEndpoint> sources = get_members(replica_.get_config());
    std::erase_if(sources, [&](const auto& source) { return source.id == 0 || source.id == id_; });
    // Prefer the seeder, which is known to be alive.
    std::ranges::stable_partition(
        sources, [&](const auto& source) { return source.worker.machine == seeder_machine_; });
    return sources;
  };
  replica_.set_first_event(runner_->get_events().get_missing_range().second, context_.get_now());
  history_fetcher_.emplace(context_, runner_->get_events(), runner_->get_journal(), spec_,
                           HistoryFetcher::Handlers{list_sources, [this] { poll_replica(); }});
}

void HostedMatch::add_history_source(const WorkerEndpoint& worker) {
  if (history_fetcher_) {
    history_fetcher_->add_archive_source(worker);
  }
}

void HostedMatch::handle_hints(ByteSpan hints, Tick /*tick*/) {
  runner_->get_sessions().apply_hints(hints);
}

void HostedMatch::schedule_poll() {
  next_task_ = {MatchTask::Kind::kPoll, context_.get_now(), TimePoint::min()};
}

void HostedMatch::report_event(ReplicaEventKind kind, std::string_view detail) {
  report_node_event(to_node_event_kind(kind), std::string(detail));
}

void HostedMatch::report_proposal(const MatchConfig& proposal, std::string_view detail) {
  std::vector<ReplicaId> member_ids;
  std::ranges::transform(get_members(proposal), std::back_inserter(member_ids),
                         &ReplicaEndpoint::id);
  report_node_event(NodeEventKind::kReconfigurationStarted, std::string(detail),
                    std::move(member_ids));
}

void HostedMatch::report_node_event(NodeEventKind kind, std::string detail,
                                    std::vector<ReplicaId> replica_ids) {
  context_.io.report_event({kind, context_.get_now(), spec_.match_id, replica_.get_term(),
                            replica_.get_last_tick(), std::move(detail), std::move(replica_ids)});
}

void HostedMatch::poll_replica() {
  for (std::string& detail : replica_.take_load_crash_reports()) {
    report_node_event(NodeEventKind::kGameCrashed, std::move(detail));
  }
  if (choose_start_time_ && replica_.get_role() != ReplicaRole::kCreating) {
    finish_creation();
  }
  if (runner_ && !is_closed_) {
    journal_new_frames();
    trimmer_->poll(replica_.get_saved_tick());
    if (trimmer_->awaits_simulation()) {
      batch_.start();
    }
    update_replica_list();
    runner_->get_sessions().record_saved_tick(replica_.get_saved_tick());
    if (ReplicaEvents& events = runner_->get_events(); events.is_move_due()) {
      events.move_to_spool(replica_.get_saved_tick(),
                           runner_->get_sessions().find_acknowledged_end());
    }
    if (runner_->get_events().is_damaged()) {
      // The replacement fetches the events from another member.
      replica_.set_leaving(true, context_.get_now());
    }
    follower_->poll();
    const bool may_lead = pipeline_->is_leading() || !runner_->get_match().is_game_outdated();
    const bool is_new_term = is_active() && may_lead && pipeline_->update_leadership();
    if (pipeline_->is_leading()) {
      handle_former_primary_notices(is_new_term);
    }
    if (pipeline_->is_leading() && runner_->get_match().is_game_unused() &&
        replica_.can_append_frame()) {
      follower_->restore_game(/*requires_equal_bytes=*/false);
    }
    if (follower_->is_restoring_game()) {
      replica_.send_stall_notice();  // A successor would have to restore its game too.
    }
  }
  // The copy of a finished match is made from the state after its last frame.
  const bool is_catching_up =
      replica_.get_role() == ReplicaRole::kFinished && has_unsimulated_frame();
  if (!is_closed_ && !is_active() && !is_catching_up) {
    close();
  }
  select_next_task();
}

void HostedMatch::finish_creation() {
  using Outcome = HostReplicaResponse::Outcome;
  HostReplicaResponse response{
      .outcome = has_load_failed_ ? Outcome::kLoadFailed : Outcome::kFailed,
      .replica_id = id_,
      .status = replica_.get_discard_reason()};
  const auto choose_start_time = std::exchange(choose_start_time_, nullptr);
  if (replica_.get_role() == ReplicaRole::kPrimary) {
    response.outcome = Outcome::kHosted;
    replica_.set_start_time(choose_start_time());
    report_node_event(NodeEventKind::kMatchStarted, {});
  } else if (response.status.is_ok()) {
    response.status = {StatusCode::kUnavailable,
                       "the match changed its primary during its creation"};
  }
  for (const auto& callback : std::exchange(creation_callbacks_, {})) {
    callback(response);
  }
}

// A standby journals a frame before it simulates it, because an event may be waiting for the fsync.
void HostedMatch::journal_new_frames() {
  ReplicaJournal& journal = runner_->get_journal();
  while (!follower_->has_failed() && replica_.get_role() != ReplicaRole::kDiscarded &&
         journal.get_last_tick() < replica_.get_last_tick()) {
    const ByteSpan frame = replica_.get_frame(journal.get_last_tick() + 1);
    const FrameHeader header = peek_frame(frame).value_or(FrameHeader());
    journal.append_frame(frame, header.has_events || header.is_last);
    if (header.has_seat_changes || header.is_last) {
      batch_.start();  // A client that has joined is about to connect to this replica.
    }
  }
  journal.record_saved_tick(replica_.get_saved_tick());
}

void HostedMatch::update_replica_list() {
  if (std::exchange(known_revision_, replica_.get_revision()) != replica_.get_revision()) {
    runner_->get_sessions().set_replicas(get_members(replica_.get_config()));
  }
}

// This disk may be one of only two that have an event: another member's fsync may be late, and the
// standby that replaces this one may still be fetching the older events.
void HostedMatch::close_discarded_log() {
  ReplicaEvents& events = runner_->get_events();
  const std::string& reason = replica_.get_discard_reason().get_message();
  if (replica_.get_revision() != 0 && replica_.get_last_tick() > 0) {
    archives_.archive_replica(id_, runner_->get_match(), events.get_spool(),
                              events.get_missing_history_term(), follower_->copy_unapplied_frames(),
                              replica_.get_saved_tick(), get_age(),
                              {replica_.get_config(), replica_.get_revision()}, reason);
  } else {
    events.remove_spool();
    runner_->get_journal().append_close(CloseKind::kDiscarded, reason);
  }
}

void HostedMatch::close() {
  is_closed_ = true;
  loader_.cancel();
  seed_loader_.cancel();
  seed_tasks_.clear();
  if (unused_game_) {
    context_.background.destroy(std::exchange(unused_game_, std::nullopt));
  }
  if (!runner_) {
    return;
  }
  pipeline_->cancel();
  history_fetcher_.reset();
  trimmer_.reset();
  if (replica_.get_role() == ReplicaRole::kDiscarded) {
    runner_->get_backend_queue().cancel_requests();
    close_discarded_log();
    follower_.reset();
    pipeline_.reset();
    runner_.reset();
    return;
  }
  pipeline_->release_output();
  runner_->get_backend_queue().cancel_requests();
  const MatchConfig& config = replica_.get_config();
  const bool has_ended = config.phase == MatchPhase::kEnded;
  archives_.archive_replica(id_, runner_->get_match(), runner_->get_events().get_spool(),
                            runner_->get_events().get_missing_history_term(),
                            follower_->copy_unapplied_frames(), replica_.get_saved_tick(),
                            get_age(), {config, replica_.get_revision()});
  if (has_ended && !runner_->get_match().is_over()) {
    // kMatchEnded tells a client that it has every event, and this replica lacks the last frames.
    if (runner_->get_sessions().get_session_count() > 0 && !follower_->has_failed() &&
        runner_->get_tick() == replica_.get_last_tick()) {
      final_frame_fetcher_.emplace(context_, replica_, *runner_, [this] { poll_replica(); });
    } else {
      runner_->get_sessions().close_without_notice();
    }
    return;
  }
  if (is_abort_uncertain(context_, replica_)) {
    abort_verifier_.emplace(context_, config, *runner_, [this] { poll_replica(); });
    return;
  }
  runner_->get_sessions().close(
      has_ended ? DisconnectReason::kMatchEnded : DisconnectReason::kMatchAborted,
      context_.get_now());
}

bool HostedMatch::has_unsimulated_frame() const {
  return runner_ && !is_closed_ && follower_->has_applicable_frame();
}

void HostedMatch::select_next_task() {
  using Kind = MatchTask::Kind;
  const TimePoint now = context_.get_now();
  const TimePoint replica_deadline = is_closed_ ? kNever : replica_.get_next_deadline();
  heartbeat_time_ = is_primary() ? replica_deadline : kNever;
  if (pipeline_ && pipeline_->is_encode_pending()) {
    next_task_ = {Kind::kEncode, std::min(replica_.get_tick_time(runner_->get_tick()), now),
                  pipeline_->get_next_tick_time()};
    return;
  }
  const TimePoint deadline =
      std::min(replica_deadline, runner_ ? runner_->get_sessions().get_next_deadline() : kNever);
  next_task_ = {Kind::kTimeout, deadline, deadline};
  if (const TimePoint release_time = pipeline_ ? pipeline_->poll_release_time() : kNever;
      release_time != kNever) {
    if (release_time <= std::max(deadline, now)) {
      next_task_ = {Kind::kRelease, release_time, TimePoint::min()};
    }
    return;
  }
  if (deadline <= now) {
    return;
  }
  const TimePoint batch_time = batch_.poll_simulation_time(
      has_unsimulated_frame() ? replica_.get_last_tick() - runner_->get_tick() : 0, now);
  const auto limit_lead = [&](TimePoint time) {
    return std::max(time, simulation_time_ - kMaxCatchUpLead);
  };
  if (has_unsimulated_frame()) {
    const TimePoint tick_time = pipeline_->get_next_tick_time();
    const TimePoint standby_time = tick_time + StandbyBatch::kMaxDelay + kStandbySlack;
    const bool is_standby = replica_.get_role() == ReplicaRole::kStandby;
    if (const TimePoint due_time = is_standby ? std::max(batch_time, now) : now;
        due_time < deadline) {
      next_task_ = {Kind::kSimulate, due_time,
                    std::min(deadline, limit_lead(is_primary() ? tick_time : standby_time))};
    }
  } else if (pipeline_ && pipeline_->is_leading() && !follower_->is_restoring_game() &&
             replica_.can_append_frame()) {
    if (const TimePoint tick_time = pipeline_->get_next_tick_time(); tick_time < deadline) {
      next_task_ = {Kind::kTick, tick_time, limit_lead(tick_time)};
    }
  }
}

std::optional<TaskWork> HostedMatch::run_next_task() {
  std::optional<TaskWork> work;
  switch (next_task_.kind) {
    case MatchTask::Kind::kTick:
      runner_->get_frame_kind_policy().record_divergence(replica_.get_diverged_tick());
      abort_on_error(run_primary_tick());
      work = {Activity::kPrimaryTick, 1};
      break;
    case MatchTask::Kind::kSimulate:
      follower_->apply_next_frame();
      work = {Activity::kStandbyTick, 1};
      break;
    case MatchTask::Kind::kEncode: {
      const Result<std::size_t> snapshot_count = pipeline_->encode_snapshots();
      abort_on_error(snapshot_count.get_status());
      work = {Activity::kSnapshots, snapshot_count.is_ok() ? *snapshot_count : 0};
      if (snapshot_count.is_ok() && *snapshot_count > 0) {
        context_.snapshot_time = context_.get_now();
      }
      break;
    }
    case MatchTask::Kind::kRelease:
      pipeline_->release_output();
      work = {Activity::kSnapshots, 0};
      break;
    case MatchTask::Kind::kTimeout:
      if (!is_closed_ && replica_.get_next_deadline() <= context_.get_now()) {
        replica_.handle_timeout(context_.get_now());
      }
      if (runner_ && runner_->get_sessions().get_next_deadline() <= context_.get_now()) {
        runner_->get_sessions().handle_timeout(context_.get_now());
      }
      break;
    case MatchTask::Kind::kNone:
    case MatchTask::Kind::kPoll:
      break;
  }
  poll_replica();
  return work;
}

void HostedMatch::send_heartbeat() {
  replica_.handle_timeout(context_.get_now());
  poll_replica();
}

void HostedMatch::record_simulation_end() {
  simulation_time_ = context_.get_now();
  if (pipeline_) {
    pipeline_->record_tick_end();
  }
  select_next_task();
}

void HostedMatch::abort_on_error(const Status& status) {
  if (!status.is_ok()) {
    follower_->set_failed();
    replica_.abort_match(status.get_message(), context_.get_now());
  }
}

MatchRunner* HostedMatch::find_leading_runner() {
  const bool is_leading =
      pipeline_ && pipeline_->is_replicating() && !is_closed_ && !follower_->has_failed();
  return is_leading ? runner_.get() : nullptr;
}

bool HostedMatch::is_done() const {
  return is_closed_ && (!runner_ || runner_->get_sessions().is_closed());
}

bool HostedMatch::is_primary() const {
  return replica_.get_role() == ReplicaRole::kPrimary ||
         replica_.get_role() == ReplicaRole::kCreating;
}

bool HostedMatch::is_standby_with_all_clients() const {
  return runner_ && replica_.get_role() == ReplicaRole::kStandby &&
         !runner_->get_sessions().is_missing_clients(context_.get_now());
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
  return choose_start_time_ ? Duration() : context_.get_now() - replica_.get_start_time();
}

}  // namespace tickwire
