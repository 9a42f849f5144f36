#include "node/worker/match_table.h"

#include <algorithm>

#include "match/match_id.h"
#include "node/worker/task_selector.h"
#include "node/worker/tick_schedule.h"

namespace tickwire {
namespace {

constexpr Duration kReferralPeriod = 1s;
// Until the cost of the game has been measured, a worker creates only this many matches.
constexpr std::ptrdiff_t kMaxUncalibratedPrimaryCount = 2;
// A slow machine ranks behind every worker that is not overloaded, and behind those too if it stays
// slow.
constexpr double kSlowMachineScore = 100;
constexpr double kPersistentlySlowMachineScore = 1000;
constexpr Duration kCalibrationTimeout = 1500ms;
// A new standby's fork, checkpoint and catch-up compete with the worker for about this long.
constexpr Duration kStandbyStartDuration = 250ms;
// A task that has waited for this and one tick of another match runs before pending encodes.
constexpr Duration kMaxTaskLateness = 2ms;
// A due load update waits this long for a tick or a frame to wake the worker.
constexpr Duration kLoadUpdateSlack = 20ms;
// A replica that is behind simulates for this long before another one runs. Only its first tick
// then misses the cache, so a worker's throughput rises with its backlog. A slice also ends after
// the ticks between two snapshots at the minimum rate, or a round of all slices would take longer
// than that.
constexpr Duration kSimulationSliceDuration = 1ms;
// After heartbeats, the other tasks run for this multiple of their time. Otherwise the heartbeats
// of many late matches would leave no time for the ticks that make them unnecessary.
constexpr int kHeartbeatPauseFactor = 9;

bool is_simulation(const MatchTask& task) {
  return task.kind == MatchTask::Kind::kTick || task.kind == MatchTask::Kind::kSimulate;
}

bool is_draining(HostingPolicy policy) { return policy >= HostingPolicy::kStalledMatchesOnly; }

// Answers a request that has waited for a creation with another spec hash, whose `outcome` is not
// its own. The router then reads the record, and compares the settings if the match exists.
void request_retry(const Callback<HostReplicaResponse>& respond,
                   const HostReplicaResponse& outcome) {
  using Outcome = HostReplicaResponse::Outcome;
  if (outcome.outcome == Outcome::kLoading || outcome.outcome == Outcome::kRegistering) {
    respond(outcome);
  } else {
    respond({.outcome = Outcome::kFailed,
             .status = {StatusCode::kUnavailable, "another request was creating this match_id"}});
  }
}

}  // namespace

MatchTable::MatchTable(WorkerContext& context, DirectoryClient& directory, VoterTable& voters,
                       OutboxWriter& outbox)
    : context_(context),
      directory_(directory),
      gateway_(context.game, context.options.keyring, context.io),
      replica_services_{context,
                        gateway_,
                        voters,
                        outbox,
                        replica_placer_,
                        witness_placer_,
                        [this] { return capacity_.get_takeover_rank(); }},
      capacity_(context, matches_, directory, gateway_) {
  gateway_.set_join_filter([this](bool is_spectator) {
    return capacity_.admit_join(is_spectator) ? DisconnectReason::kNone
                                              : DisconnectReason::kOverloaded;
  });
  context_.rpc.serve<ProbeLoadRequest>(
      [this](const ProbeLoadRequest& request, const Callback<LoadReport>& respond) {
        respond(report_load(request.replica));
      });
  context_.rpc.serve<HostReplicaRequest>(
      [this](const HostReplicaRequest& request, const Callback<HostReplicaResponse>& respond) {
        host_after_calibration(request, respond, context_.get_now() + kCalibrationTimeout);
      });
}

void MatchTable::set_hosting_policy(HostingPolicy policy) {
  if (std::exchange(policy_, policy) != policy) {
    capacity_.set_accepting(policy == HostingPolicy::kAll);
    for (const auto& match : matches_) {
      match->set_draining(is_draining(policy));
    }
  }
}

bool MatchTable::is_eligible(const ReplicaDescription& replica) const {
  const HostedMatch* const existing = find_match(
      replica.spec.match_id, replica.is_new_match() ? 0 : replica.spec.identity.incarnation);
  // The takeover from a yielding primary may have no other worker for its spare.
  const bool is_stepping_down = existing != nullptr && existing->get_replica().is_stepping_down();
  const bool is_allowed =
      policy_ == HostingPolicy::kAll ||
      (!replica.is_new_match() && (policy_ != HostingPolicy::kNone || is_stepping_down));
  // The creation of a match that is already running has lost a race, and may not know it yet.
  const bool is_free =
      existing == nullptr || (!replica.is_new_match() &&
                              (is_stepping_down || existing->get_replica().is_diverged_standby()));
  return is_allowed && !context_.options.is_witness_only &&
         replica.spec.build == context_.game.build && is_free;
}

// A standby costs little until it is promoted. Ranked by load alone, standbys would gather on the
// worker with the fewest primaries, and one failure would promote them all.
double MatchTable::get_placement_score(const ReplicaDescription& replica) const {
  Demand promotions;
  double correlated_traffic = 0;
  for (const auto& match : matches_) {
    if (!replica.is_primary && match->is_active() && !match->is_primary()) {
      const MatchSpec& spec = match->get_spec();
      const bool is_correlated = match->get_primary_machine() == replica.primary_machine;
      promotions.add_primary(spec.tick_rate, spec.player_capacity);
      correlated_traffic += is_correlated ? estimate_traffic(spec, spec.player_capacity) : 0;
    }
  }
  const TimePoint now = context_.get_now();
  const double load = capacity_.get_plan().admitted_load + capacity_.project_load(replica) +
                      capacity_.get_cost_model().get_recent_costs().project_load(
                          promotions, kMaxSnapshotRateLimit) /
                          kMaxStandbyCount;
  const bool is_last_resort =
      policy_ != HostingPolicy::kAll || now < context_.load_failure_end_time;
  return compute_placement_score(replica, directory_, correlated_traffic, load) +
         (context_.peer_delay.was_slow_recently(now) ? kSlowMachineScore : 0) +
         (context_.peer_delay.is_persistently_slow(now) ? kPersistentlySlowMachineScore : 0) +
         (is_last_resort ? kLastResortScore : 0) + (is_draining(policy_) ? kLeavingScore : 0);
}

LoadReport MatchTable::report_load(const ReplicaDescription& replica) const {
  // A repeated create request waits for the same load instead of starting another.
  if (const HostedMatch* const creator = find_creator(replica);
      creator != nullptr && creator->get_replica().is_loading_game()) {
    return {.is_eligible = true, .has_capacity = true, .score = kCreatorScore};
  }
  return {.is_eligible = is_eligible(replica),
          .has_capacity = !is_draining(policy_) && capacity_.has_capacity(replica),
          .score = get_placement_score(replica),
          .rank = capacity_.get_rank()};
}

// Queues the request for a primary until the cost model is calibrated, or until `deadline`.
// Declining it would send a whole burst of requests to the first calibrated worker.
void MatchTable::host_after_calibration(const HostReplicaRequest& request,
                                        const Callback<HostReplicaResponse>& respond,
                                        TimePoint deadline) {
  const ReplicaDescription& replica = request.replica;
  // A creation that waits for the store runs no tick, so it cannot calibrate the model.
  const auto can_calibrate = [](const auto& match) {
    return match->is_primary() && !match->is_registration_overdue();
  };
  const bool lacks_calibration =
      !capacity_.get_cost_model().is_calibrated() &&
      std::ranges::count_if(matches_, can_calibrate) >= kMaxUncalibratedPrimaryCount;
  if (HostedMatch* const creator = find_creator(replica)) {
    const bool is_same_request = creator->get_spec().identity.spec_hash == replica.spec_hash;
    await_creation(*creator, is_same_request ? respond : std::bind_front(request_retry, respond));
  } else if (replica.is_primary && !is_generated_match_id(replica.spec.match_id) &&
             std::ranges::any_of(matches_, &HostedMatch::is_registration_overdue)) {
    // A registration is never cancelled, so further ones would take all of the capacity.
    respond({.outcome = HostReplicaResponse::Outcome::kRegistering});
  } else if (!replica.is_primary || !lacks_calibration) {
    host_replica(request, respond);
  } else if (context_.get_now() >= deadline) {
    // The cost of the game is measured once the first matches have loaded.
    const bool is_loading = std::ranges::any_of(
        matches_, [](const auto& match) { return match->get_replica().is_loading_game(); });
    respond({.outcome = is_loading ? HostReplicaResponse::Outcome::kLoading
                                   : HostReplicaResponse::Outcome::kDeclined});
  } else {
    calibration_waiters_.emplace_back(
        [=, this] { host_after_calibration(request, respond, deadline); });
  }
}

void MatchTable::host_replica(const HostReplicaRequest& request,
                              const Callback<HostReplicaResponse>& respond) {
  using Outcome = HostReplicaResponse::Outcome;
  const ReplicaDescription& replica = request.replica;
  if (!is_eligible(replica)) {
    respond({.outcome = Outcome::kDeclined});
    return;
  }
  Status status = validate_match_spec(replica.spec, context_.game);
  if (replica.spec.allows_fault_injection && !context_.options.allows_fault_injection) {
    status = {StatusCode::kInvalidArgument,
              "allows_fault_injection requires nodes that run with --enable-fault-injection"};
  }
  if (!status.is_ok()) {
    respond({.outcome = Outcome::kFailed, .status = status});
    return;
  }
  if (const double score = get_placement_score(replica); score > request.score_limit) {
    respond({.outcome = Outcome::kScoreChanged, .score = score});
    return;
  }
  if (status = admit_replica(replica); !status.is_ok()) {
    respond({.outcome = Outcome::kOverloaded, .status = status});
    return;
  }

  if (matches_.empty()) {
    capacity_.get_prober().restart_schedule();
  }
  HostedMatch& match =
      *matches_.emplace_back(std::make_unique<HostedMatch>(replica_services_, replica));
  match.set_snapshot_rate_limit(capacity_.get_plan().snapshot_rate_limit);
  match.set_draining(is_draining(policy_));
  has_all_clients_ = false;
  next_load_update_time_ =
      std::min(next_load_update_time_, context_.get_now() + CostModel::kUpdateInterval);
  if (replica.is_primary) {
    match.create_match([this, &match] { return choose_match_start_time(match); });
    capacity_.update_demand();
    // The record does not exist before the load, so a repeated request has to wait for it too.
    context_.scheduler.run_at(capacity_.schedule_creation(replica.spec),
                              [this, id = match.get_id()] {
                                if (HostedMatch* const creator = find_replica(id)) {
                                  creator->load_match();
                                }
                              });
    await_creation(match, respond);
  } else {
    match.load_game();
    if (!replica.is_new_match()) {
      context_.standby_start_end_time = context_.get_now() + kStandbyStartDuration;
    }
    capacity_.update_demand();
    respond({.outcome = Outcome::kHosted, .replica_id = match.get_id()});
  }
  update_traffic();
}

HostedMatch* MatchTable::find_creator(const ReplicaDescription& replica) const {
  HostedMatch* const match = replica.is_primary ? find_match(replica.spec.match_id) : nullptr;
  return match != nullptr && match->is_creator() ? match : nullptr;
}

void MatchTable::await_creation(HostedMatch& match, const Callback<HostReplicaResponse>& respond) {
  const auto pending = std::make_shared<Callback<HostReplicaResponse>>(respond);
  match.await_creation([pending](const HostReplicaResponse& response) {
    if (*pending) {
      std::exchange(*pending, nullptr)(response);
    }
  });
  schedule_load_progress(match.get_id(), pending, context_.get_now() + kRegistrationReportDelay);
}

void MatchTable::schedule_load_progress(
    ReplicaId id, const std::shared_ptr<Callback<HostReplicaResponse>>& pending,
    TimePoint store_deadline) {
  context_.scheduler.run_after(kLoadProgressInterval, [this, id, pending, store_deadline] {
    if (*pending && find_replica(id)->get_replica().is_loading_game()) {
      std::exchange(*pending, nullptr)({.outcome = HostReplicaResponse::Outcome::kLoading});
    } else if (*pending && context_.get_now() >= store_deadline &&
               find_replica(id)->get_replica().is_registering()) {
      std::exchange(*pending, nullptr)({.outcome = HostReplicaResponse::Outcome::kRegistering});
    } else if (*pending) {
      schedule_load_progress(id, pending, store_deadline);
    }
  });
}

void MatchTable::update_traffic() {
  HostedTraffic traffic;
  for (const auto& match : matches_) {
    const MatchSpec& spec = match->get_spec();
    if (match->is_primary()) {
      traffic.as_primary += estimate_traffic(spec, count_seats(*match, SeatCounting::kAdmitted));
    } else if (match->is_active()) {
      traffic.as_standby += estimate_traffic(spec, spec.player_capacity);
    }
  }
  directory_.set_own_traffic(traffic);
}

Status MatchTable::admit_replica(const ReplicaDescription& replica) {
  if (capacity_.admit_replica(replica)) {
    return {};
  }
  Status refusal = make_error(StatusCode::kResourceExhausted,
                              R"(node "{}" is overloaded: its {} replicas leave no room for )"
                              "another at {} snapshots/s",
                              context_.options.endpoint.node, matches_.size(), kMinSnapshotRate);
  context_.io.report_event({.kind = NodeEventKind::kMatchRefused,
                            .time = context_.get_now(),
                            .match_id = replica.spec.match_id,
                            .detail = refusal.get_message()});
  return refusal;
}

TimePoint MatchTable::choose_match_start_time(const HostedMatch& new_match) const {
  std::vector<TimePoint> tick_times;
  for (const auto& match : matches_) {
    if (match.get() != &new_match && match->get_replica().get_role() == ReplicaRole::kPrimary) {
      const Replica& replica = match->get_replica();
      tick_times.push_back(replica.get_tick_time(replica.get_last_tick()));
    }
  }
  if (tick_times.empty()) {
    // A random phase keeps the first matches of different workers apart.
    tick_times.push_back(TimePoint(Duration(context_.io.get_entropy().draw_id() >> 32)));
  }
  return choose_start_time(tick_times, new_match.get_spec().tick_rate, context_.get_now());
}

void MatchTable::update_load() {
  capacity_.update();
  for (const std::function<void()>& retry : std::exchange(calibration_waiters_, {})) {
    retry();
  }
  update_traffic();
  report_free_seats();
  has_all_clients_ = !matches_.empty() && std::ranges::all_of(matches_, [](const auto& match) {
    return match->is_standby_with_all_clients();
  });
  if (std::erase_if(matches_, [](const auto& match) { return match->is_done(); }) > 0) {
    referral_end_time_ = context_.get_now() + kReferralPeriod;
  }
  const bool is_idle = is_empty_past_referral_period() && capacity_.is_idle();
  next_load_update_time_ = is_idle ? kNever : context_.get_now() + CostModel::kUpdateInterval;
}

// Standbys report too, because the primary's node may lack the store.
void MatchTable::report_free_seats() {
  constexpr Duration kMaxStandbyLag = 500ms;
  std::map<Incarnation, std::size_t> counts;
  for (const auto& match : matches_) {
    const Replica& replica = match->get_replica();
    const Match* const state = match->find_match();
    if (state != nullptr &&
        (match->is_primary() ||
         (replica.get_role() == ReplicaRole::kStandby &&
          context_.get_now() - replica.get_tick_time(state->get_tick()) < kMaxStandbyLag))) {
      counts[match->get_spec().identity.incarnation] = state->count_free_seats();
    }
  }
  if (counts != free_seat_counts_) {
    free_seat_counts_ = counts;
    context_.messages.send_to_control_plane(
        FreeSeatCounts{context_.options.worker_index, std::move(counts)});
  }
}

bool MatchTable::run_next_task() {
  const TimePoint now = context_.get_now();
  has_just_updated_load_ = next_load_update_time_ <= now;
  if (has_just_updated_load_) {
    update_load();
    return true;
  }
  if (capacity_.get_prober().get_next_round_time() <= now) {
    capacity_.get_prober().start_round();
    return true;
  }
  TaskSelector<HostedMatch> selector(
      now, kMaxTaskLateness + from_seconds(get_cost_model().get_recent_costs().primary_tick));
  for (const auto& match : matches_) {
    // On a worker that is behind, a round of all matches can outlast the standbys' timeout.
    if (match->get_heartbeat_time() < now && now >= next_heartbeat_time_) {
      send_heartbeats();
      return true;
    }
    MatchTask task = match->get_next_task();
    if (match.get() == slice_.match && is_simulation(task)) {
      task.priority_time = slice_.priority_time;
    }
    selector.add_task(task, match.get());
  }
  HostedMatch* const next = selector.get_next_owner();
  if (next == nullptr) {
    capacity_.record_idle_time();
    return false;
  }
  if (next->get_next_task().kind == MatchTask::Kind::kTick) {
    ++primary_tick_count_;
    capacity_.prepare_tick(next->get_next_task().due_time);
  } else if (next->get_next_task().is_optional_encode() && !next->get_next_task().is_expired(now)) {
    capacity_.record_spare_time();
  }
  if (const MatchTask& task = next->get_next_task(); is_simulation(task) && next != slice_.match) {
    slice_ = {next, task.priority_time, now + kSimulationSliceDuration,
              next->get_spec().tick_rate / kMinSnapshotRate};
  }
  task_start_time_ = now;
  task_match_ = next;
  unmeasured_work_ = next->run_next_task();
  if (unmeasured_work_ && unmeasured_work_->activity == Activity::kSnapshots &&
      next->count_replicated_sessions() == 0) {
    unmeasured_work_.reset();  // It says nothing about the cost of a snapshot.
  }
  return true;
}

// The heartbeats of one task share their datagrams, and so do the answers.
void MatchTable::send_heartbeats() {
  task_start_time_ = context_.get_now();
  is_sending_heartbeats_ = true;
  for (const auto& match : matches_) {
    if (match->get_heartbeat_time() < task_start_time_) {
      match->send_heartbeat();
    }
  }
}

void MatchTable::finish_task_measurement() {
  if (std::exchange(is_sending_heartbeats_, false)) {
    const TimePoint now = context_.get_now();
    next_heartbeat_time_ = now + std::min(kHeartbeatPauseFactor * (now - task_start_time_),
                                          context_.options.failure_timeout / 10);
  }
  if (const std::optional<TaskWork> work = std::exchange(unmeasured_work_, std::nullopt)) {
    const Duration duration = context_.get_now() - task_start_time_;
    context_.last_task_duration = duration;
    const Duration cost = duration + work->concurrent_time;
    // The game's process reports this time, so it is not trusted.
    const Duration selection_cost = std::clamp(work->selection_time, Duration::zero(), cost);
    get_cost_model().record_activity(work->activity, cost - selection_cost, work->unit_count);
    get_cost_model().record_activity(Activity::kSnapshots, selection_cost, 0);
    get_cost_model().record_busy_time(work->concurrent_time);
    capacity_.get_prober().record_match_work(duration);
    if (work->activity != Activity::kSnapshots) {
      context_.is_simulation_slice_open =
          --slice_.remaining_tick_count > 0 && context_.get_now() < slice_.end_time;
      task_match_->record_simulation_end();
      if (const MatchTask& task = task_match_->get_next_task();
          !context_.is_simulation_slice_open || task.kind == MatchTask::Kind::kEncode ||
          task.due_time > context_.get_now()) {
        slice_ = {};
      }
    }
  }
}

TimePoint MatchTable::get_next_deadline() const {
  // A worker that has no other task would otherwise never record its idle time.
  if (has_just_updated_load_) {
    return context_.get_now();
  }
  // The driver must call again before it waits, or the wait would count as the task's cost.
  TimePoint deadline = unmeasured_work_ ? task_start_time_ : next_load_update_time_;
  if (deadline > context_.get_now() && deadline != kNever) {
    deadline += kLoadUpdateSlack;
  }
  deadline = std::min(deadline, capacity_.get_prober().get_next_round_time());
  for (const auto& match : matches_) {
    deadline = std::min(deadline, match->get_next_task().due_time);
  }
  return deadline;
}

bool MatchTable::can_defer_client_input() const {
  return has_all_clients_ && std::ranges::all_of(matches_, [](const auto& match) {
           return match->get_replica().get_role() == ReplicaRole::kStandby;
         });
}

bool MatchTable::has_running_match() const {
  return std::ranges::any_of(matches_, [](const auto& match) {
    return match->is_active() && match->get_replica().get_revision() != 0;
  });
}

bool MatchTable::is_tick_due(TimePoint now) const {
  return std::ranges::any_of(matches_, [&](const auto& match) {
    const MatchTask& task = match->get_next_task();
    return task.kind == MatchTask::Kind::kTick && task.due_time <= now;
  });
}

bool MatchTable::is_empty_past_referral_period() const {
  return matches_.empty() && context_.get_now() >= referral_end_time_;
}

HostedMatch* MatchTable::find_match(std::string_view match_id, Incarnation incarnation) const {
  const auto match = std::ranges::find_if(matches_, [&](const auto& hosted) {
    return hosted->is_active() && hosted->is_replica_of(match_id, incarnation) &&
           (hosted->is_primary() ||
            hosted->get_replica().get_config().has_member(hosted->get_id()));
  });
  return match == matches_.end() ? nullptr : match->get();
}

WorkerStats MatchTable::get_stats() const {
  const GatewayStats& gateway = gateway_.get_stats();
  WorkerStats stats{
      .load = capacity_.get_cost_model().get_measured_load(),
      .spare_capacity = policy_ == HostingPolicy::kAll && !context_.options.is_witness_only
                            ? capacity_.get_plan().spare_capacity
                            : 0,
      .snapshot_rate_limit = capacity_.get_plan().load_rate_limit,
      .cpu_slot_count = capacity_.count_cpu_slots(),
      .peer_latency = capacity_.get_prober().get_mean_latency(),
      .is_slow = context_.peer_delay.was_slow_recently(context_.get_now()),
      .network_queue_count = context_.peer_delay.get_queue_count(),
      .primary_tick_count = primary_tick_count_,
      .snapshot_count = gateway.snapshot_count,
      .empty_baseline_count = gateway.empty_baseline_count,
      .malformed_datagram_count = gateway.malformed_datagram_count,
      .forged_datagram_count = gateway.forged_datagram_count,
      .replayed_datagram_count = gateway.replayed_datagram_count};
  for (const auto& match : matches_) {
    const Replica& replica = match->get_replica();
    if (replica.get_role() == ReplicaRole::kPrimary) {
      ++stats.primary_count;
      stats.unstarted_match_count +=
          replica.get_last_tick() == 0 && match->is_creator() && replica.can_append_frame() ? 1 : 0;
      stats.session_count += match->count_replicated_sessions();
      stats.unprotected_match_count +=
          match->get_spec().standby_count > 0 && !replica.has_promotable_standby() ? 1 : 0;
      stats.missing_voter_match_count +=
          replica.count_live_voters() < replica.get_desired_voter_count() ? 1 : 0;
    } else if (replica.get_role() == ReplicaRole::kStandby) {
      ++stats.standby_count;
    }
  }
  return stats;
}

}  // namespace tickwire
