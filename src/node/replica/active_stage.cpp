#include "node/replica/active_stage.h"

#include <algorithm>

#include "replication/frame_log.h"

namespace tickwire {
namespace {

// A standby's simulation yields to the ticks of primaries for this long.
constexpr Duration kStandbySlack = 30ms;
// A replica that is catching up delays the due tasks of other matches by at most this.
constexpr Duration kMaxCatchUpLead = 10ms;
// Without a standby or a working disk, an abort frame is never saved.
constexpr Duration kAbortSaveTimeout = 1s;
constexpr int kStallNoticeCount = 10;  // Per failure timeout, at most.

AbortCause to_abort_cause(MatchAbort::Cause cause) {
  switch (cause) {
    case MatchAbort::Cause::kGameError:
      return AbortCause::kGameError;
    case MatchAbort::Cause::kGameCrash:
      return AbortCause::kGameCrash;
    case MatchAbort::Cause::kRequested:
      break;
  }
  return AbortCause::kRequested;
}

}  // namespace

ActiveStage::ActiveStage(const ReplicaContext& context, const ClientGateway& gateway,
                         MatchRunner& runner, GameLoader& loader)
    : context_(context),
      runner_(runner),
      pipeline_(context.worker, gateway, replica_, runner),
      follower_(context.worker, replica_, runner, loader, [this] {
        batch_.start();  // Frames may have waited for the game.
        context_.poll_replica();
      }) {}

// The replica may wait for the saved state to seed a learner, and frames may wait for a restore.
void ActiveStage::poll_game() {
  const bool was_busy = game_.is_busy();
  const std::optional<GameCrashReport> crash = game_.poll();
  const Match& match = runner_.get_match();
  replica_.set_tick_running(pipeline_.is_leading() && game_.is_tick_started());
  replica_.set_restore_overdue(game_.is_restore_overdue());
  if (crash && pipeline_.is_leading() && !match.is_over() && !match.get_abort()) {
    if (std::optional<MatchAbort> abort = crash_handler_.handle_crash(*crash)) {
      abort_match(*std::move(abort));
    }
  } else if (crash) {
    context_.report_event(NodeEventKind::kGameCrashed, crash->cause.get_message());
    follower_.handle_crash(crash->cause);
  } else if (was_busy && !game_.is_busy()) {
    batch_.start();
    follower_.report_readiness();
    replica_.handle_timeout(context_.get_now());
  }
}

void ActiveStage::poll() {
  poll_game();
  journal_new_frames();
  trimmer_.poll(replica_.get_saved_tick());
  if (trimmer_.awaits_simulation()) {
    batch_.start();
  }
  MatchSessions& sessions = runner_.get_sessions();
  if (std::exchange(known_revision_, replica_.get_revision()) != replica_.get_revision()) {
    sessions.set_replicas(get_members(replica_.get_config()));
  }
  sessions.record_saved_tick(replica_.get_saved_tick());
  if (sessions.has_had_sessions()) {
    context_.worker.commit_pacer.request_periodic_commit();  // Input acknowledgements wait for it.
  }
  if (ReplicaEvents& events = runner_.get_events(); events.is_move_due()) {
    events.move_to_spool(replica_.get_saved_tick(), sessions.find_acknowledged_end());
  }
  if (runner_.get_events().is_damaged()) {
    // The replacement fetches the events from another member.
    replica_.set_draining(true, context_.get_now());
  }
  follower_.poll();
  if (replica_.get_role() < ReplicaRole::kFinished) {
    update_leadership();
  }
}

// A standby journals a frame before it simulates it, because an event may be waiting for the fsync.
void ActiveStage::journal_new_frames() {
  ReplicaJournal& journal = runner_.get_journal();
  while (!follower_.has_failed() && replica_.get_role() != ReplicaRole::kDiscarded &&
         journal.get_last_tick() < replica_.get_last_tick()) {
    const ByteSpan frame = replica_.get_frame(journal.get_last_tick() + 1);
    const FrameHeader header = peek_frame(frame).value_or(FrameHeader());
    journal.append_frame(frame, header.is_urgent());
    if (header.has_seat_changes || header.is_last || header.kind == FrameKind::kAbort) {
      batch_.start();  // A client that has joined is about to connect to this replica.
    }
  }
  journal.record_saved_tick(replica_.get_saved_tick());
}

void ActiveStage::update_leadership() {
  const Match& match = runner_.get_match();
  const bool may_lead = pipeline_.is_leading() || !game_.is_outdated() || match.get_abort() ||
                        (match.is_over() && game_.is_lost());
  const bool is_new_term = may_lead && pipeline_.update_leadership();
  if (!pipeline_.is_leading()) {
    abort_deadline_ = kNever;
  } else if (match.get_abort()) {
    abort_deadline_ = is_new_term ? context_.get_now() + kAbortSaveTimeout : abort_deadline_;
    poll_abort_frame();
  } else if (match.has_failed()) {
    abort_on_error(match.get_error());
  } else if (game_.is_unused() && !game_.is_busy() && replica_.can_append_frame() &&
             crash_handler_.may_restore_game() && game_.confirm_liveness()) {
    game_.start_restore(/*requires_equal_bytes=*/false);
    follower_.report_readiness();
  }
  if (!match.has_failed() && !match.is_over() && !match.get_abort()) {
    if (std::optional<MatchAbort> abort = crash_handler_.poll_lost_game()) {
      abort_match(*std::move(abort));
    }
  }
  report_stall();
}

// A successor would have to restore its game too, or would stall in the same tick.
void ActiveStage::report_stall() {
  const TimePoint now = context_.get_now();
  const Duration interval = context_.worker.options.failure_timeout / kStallNoticeCount;
  const bool is_stalled =
      game_.is_restoring() ||
      (pipeline_.is_leading() && !game_.is_ready() && !game_.has_tick_outputs() &&
       !runner_.get_match().get_abort() && !runner_.get_match().is_over());
  if (!is_stalled) {
    stall_notice_time_ = kNever;
  } else if (stall_notice_time_ == kNever) {
    stall_notice_time_ = now + interval;
  } else if (now >= stall_notice_time_) {
    stall_notice_time_ = now + interval;
    replica_.send_stall_notice();
  }
}

void ActiveStage::abort_match(MatchAbort abort) {
  const Match& match = runner_.get_match();
  if (pipeline_.is_leading() && match.get_abort()) {
    return;
  }
  if (pipeline_.is_leading() && replica_.can_append_frame()) {
    abort.reason.resize(std::min(abort.reason.size(), kMaxEndReasonBytes));
    pipeline_.append_abort_frame(std::move(abort));
    abort_deadline_ = context_.get_now() + kAbortSaveTimeout;
  } else {
    propose_abort(match.get_abort().value_or(abort));
  }
}

void ActiveStage::poll_abort_frame() {
  if (abort_deadline_ != kNever &&
      (replica_.get_saved_tick() >= runner_.get_tick() || context_.get_now() >= abort_deadline_)) {
    abort_deadline_ = kNever;
    propose_abort(*runner_.get_match().get_abort());
  }
}

void ActiveStage::propose_abort(const MatchAbort& abort) {
  replica_.abort_match(to_abort_cause(abort.cause), abort.reason, context_.get_now());
}

MatchTask ActiveStage::select_next_task(TimePoint timer_deadline) {
  using Kind = MatchTask::Kind;
  const TimePoint now = context_.get_now();
  const TimePoint tick_time = pipeline_.get_next_tick_time();
  if (pipeline_.is_encode_pending()) {
    // A frame that is due to be repeated must not wait for the encode.
    return {replica_.get_next_deadline() <= now ? Kind::kTimeout : Kind::kEncode,
            std::min(replica_.get_tick_time(runner_.get_tick()), now), tick_time,
            pipeline_.get_encode_urgency()};
  }
  const TimePoint deadline = std::min(timer_deadline, abort_deadline_);
  const MatchTask timeout{Kind::kTimeout, deadline, deadline};
  if (const TimePoint release_time = pipeline_.poll_release_time(); release_time != kNever) {
    return release_time <= std::max(deadline, now)
               ? MatchTask{Kind::kRelease, release_time, TimePoint::min()}
               : timeout;
  }
  if (deadline <= now) {
    return timeout;
  }
  if (game_.has_due_request()) {
    return {Kind::kGameRequest, now, tick_time};
  }
  const TimePoint batch_time = batch_.poll_simulation_time(
      has_unsimulated_frame() ? replica_.get_last_tick() - runner_.get_tick() : 0, now);
  const auto limit_lead = [&](TimePoint time) {
    return std::max(time, simulation_time_ - kMaxCatchUpLead);
  };
  if (has_unsimulated_frame()) {
    const ReplicaRole role = replica_.get_role();
    const TimePoint priority_time = role == ReplicaRole::kPrimary
                                        ? tick_time
                                        : tick_time + StandbyBatch::kMaxDelay + kStandbySlack;
    if (const TimePoint due_time = role == ReplicaRole::kStandby && !game_.has_tick_outputs()
                                       ? std::max(batch_time, now)
                                       : now;
        due_time < deadline) {
      return {Kind::kSimulate, due_time, std::min(deadline, limit_lead(priority_time))};
    }
  } else if (pipeline_.is_leading() && !runner_.get_match().get_abort() &&
             replica_.can_append_frame()) {
    if (game_.has_tick_outputs()) {
      return {Kind::kFinishTick, now, tick_time};
    }
    if (game_.is_ready() && !runner_.get_match().has_failed() && tick_time < deadline) {
      return {Kind::kTick, tick_time, limit_lead(tick_time)};
    }
  }
  return timeout;
}

std::optional<TaskWork> ActiveStage::run_task(MatchTask::Kind kind) {
  switch (kind) {
    case MatchTask::Kind::kTick:
      runner_.get_frame_kind_policy().record_request(replica_.get_full_state_request());
      runner_.set_level_outcome(level_change_.poll_outcome());
      pipeline_.start_tick(crash_handler_.get_crashes());
      return game_.has_tick_outputs() ? finish_tick() : TaskWork{Activity::kPrimaryTick, 0};
    case MatchTask::Kind::kFinishTick:
      return finish_tick();
    case MatchTask::Kind::kGameRequest:
      game_.start_request();
      return std::nullopt;
    case MatchTask::Kind::kSimulate: {
      const Duration concurrent_time = game_.has_tick_outputs() ? game_.get_concurrent_time() : 0s;
      follower_.apply_next_frame();
      return TaskWork{Activity::kStandbyTick, game_.is_tick_started() ? 0U : 1U, concurrent_time};
    }
    case MatchTask::Kind::kEncode: {
      if (pipeline_.drop_expired_encode()) {
        return std::nullopt;
      }
      const Result<std::size_t> snapshot_count = pipeline_.encode_snapshots();
      abort_on_error(snapshot_count.get_status());
      if (snapshot_count.is_ok() && *snapshot_count > 0) {
        context_.worker.snapshot_time = context_.get_now();
      }
      return TaskWork{Activity::kSnapshots, snapshot_count.is_ok() ? *snapshot_count : 0};
    }
    case MatchTask::Kind::kRelease:
      pipeline_.release_output();
      return TaskWork{Activity::kSnapshots, 0};
    default:
      return std::nullopt;
  }
}

TaskWork ActiveStage::finish_tick() {
  const Duration concurrent_time = game_.get_concurrent_time();
  replica_.set_tick_running(false);
  abort_on_error(pipeline_.finish_tick());
  return {Activity::kPrimaryTick, 1, concurrent_time, game_.get_selection_time()};
}

void ActiveStage::abort_on_error(const Status& status) {
  if (!status.is_ok()) {
    follower_.set_failed();
    abort_match({MatchAbort::Cause::kGameError, status.get_message()});
  }
}

void ActiveStage::record_simulation_end() {
  simulation_time_ = context_.get_now();
  pipeline_.record_tick_end();
}

void ActiveStage::record_message(bool has_new_frame) {
  batch_.record_message(has_new_frame, context_.get_now());
  // Not with the simulation, which waits for a batch of frames.
  if (replica_.get_role() == ReplicaRole::kStandby && context_.get_now() >= probe_check_time_) {
    probe_check_time_ = context_.get_now() + context_.worker.options.failure_timeout / 4;
    replica_.set_probing_share(runner_.get_sessions().get_probing_share(context_.get_now()));
  }
}

bool ActiveStage::handle_durable_records(std::uint64_t durable_record_count) {
  const auto tick = runner_.get_journal().take_durable_tick(durable_record_count);
  const bool completes_history = history_fetcher_ && runner_.get_journal().has_durable_history();
  if (completes_history) {
    history_fetcher_.reset();
    replica_.set_first_event(1, context_.get_now());
  }
  return (tick && replica_.set_durable_tick(*tick, context_.get_now())) || completes_history;
}

// An empty initial checkpoint is refused by the standby, and reported there.
void ActiveStage::create_initial_checkpoint(ReplicaId learner_id) {
  const Match& match = runner_.get_match();
  // A candidate's initial checkpoint would otherwise include every event that it has in memory.
  runner_.get_sessions().assume_hinted_progress();
  context_.worker.io.record_work(WorkKind::kCheckpoint, 1);
  checkpoint_tasks_[learner_id] = context_.worker.background.submit(
      BackgroundWork::kCheckpoint,
      [capacities = match.get_capacities(), event_terms = match.get_event_terms(),
       abort = match.get_abort(),
       content = runner_.get_events().capture_initial_checkpoint(
           replica_.get_saved_tick(),
           runner_.get_sessions().find_live_acknowledged_end(context_.get_now()))] {
        return content.is_ok() ? encode_initial_checkpoint(*content, capacities, event_terms, abort)
                               : Bytes();
      },
      [this, learner_id](Bytes checkpoint) {
        checkpoint_tasks_.erase(learner_id);
        replica_.provide_initial_checkpoint(learner_id, std::move(checkpoint), context_.get_now());
        context_.poll_replica();
      });
}

Term ActiveStage::get_last_frame_term() const {
  const Tick last_tick = replica_.get_last_tick();
  const Match& match = runner_.get_match();
  if (runner_.get_tick() == last_tick && (!follower_.has_failed() || match.get_abort())) {
    return match.get_term();
  }
  // The log of a diverged replica drops frames that were not applied.
  return replica_.get_log().get_start().tick < last_tick
             ? peek_frame(replica_.get_frame(last_tick)).value_or(FrameHeader()).term
             : 0;
}

void ActiveStage::start_history_fetch(std::string seeder_machine) {
  const auto list_sources = [this, seeder_machine = std::move(seeder_machine)] {
    std::vector<ReplicaEndpoint> sources = get_members(replica_.get_config());
    std::erase_if(sources,
                  [&](const auto& source) { return source.id == 0 || source.id == context_.id; });
    // Prefer the seeder, which is known to be alive.
    std::ranges::stable_partition(
        sources, [&](const auto& source) { return source.worker.machine == seeder_machine; });
    return sources;
  };
  replica_.set_first_event(runner_.get_events().get_missing_range().second, context_.get_now());
  history_fetcher_.emplace(context_.worker, runner_.get_events(), runner_.get_journal(),
                           context_.spec,
                           HistoryFetcher::Handlers{list_sources, context_.poll_replica});
}

void ActiveStage::add_history_source(const WorkerEndpoint& worker) {
  if (history_fetcher_) {
    history_fetcher_->add_archive_source(worker);
  }
}

}  // namespace tickwire
