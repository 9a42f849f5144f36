#include "node/worker/match_table.h"

#include <algorithm>

#include "node/capacity/takeover_load.h"
#include "node/worker/tick_schedule.h"

namespace tickwire {
namespace {

constexpr Duration kReferralPeriod = 1s;
// Until the cost of the game has been measured, a worker creates only this many matches.
constexpr std::ptrdiff_t kMaxUncalibratedPrimaryCount = 2;
// A cordoned worker, or one whose game fails to load, gets a replica only if no other has room.
constexpr double kLastResortScore = 1e6;
constexpr Duration kCalibrationPollInterval = 10ms;
constexpr Duration kCalibrationTimeout = 1500ms;
// A smaller change of the rate limit is an event only if it is to or from an end of the range.
constexpr int kMinReportedRateChange = 10;

}  // namespace

MatchTable::MatchTable(WorkerContext& context, WorkerDirectory& directory, ArchiveManager& archives,
                       MachineTraffic& machine_traffic)
    : context_(context),
      directory_(directory),
      archives_(archives),
      machine_traffic_(machine_traffic),
      gateway_(context.game, context.options.keyring, context.io),
      load_(context.get_now()),
      latency_(context, matches_),
      balancer_(context, matches_, load_, latency_) {
  gateway_.set_join_filter(std::bind_front(&MatchTable::admit_join, this));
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
    balancer_.set_accepting(policy == HostingPolicy::kAll);
    for (const auto& match : matches_) {
      match->set_leaving(policy == HostingPolicy::kNone);
    }
  }
}

bool MatchTable::is_eligible(const ReplicaDescription& replica) const {
  const bool is_allowed = policy_ == HostingPolicy::kAll ||
                          (policy_ == HostingPolicy::kRunningMatchesOnly && !replica.is_new_match);
  const HostedMatch* const existing = find_match(replica.spec.match_id);
  // The creation of a match that is already running has lost a race, and may not know it yet.
  const bool is_free =
      existing == nullptr ||
      (!replica.is_new_match && existing->get_replica().get_role() == ReplicaRole::kCreating);
  return is_allowed && replica.spec.build == context_.game.build && is_free;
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
      promotions.add_sessions(spec.tick_rate, spec.player_capacity);
      correlated_traffic += is_correlated ? estimate_traffic(spec, spec.player_capacity) : 0;
    }
  }
  return compute_placement_score(replica, machine_traffic_, correlated_traffic,
                                 load_.get_promised_load() +
                                     load_.get_full_rate_load(promotions) / kMaxStandbyCount +
                                     latency_.get_load_penalty()) +
         (policy_ == HostingPolicy::kAll && context_.get_now() >= context_.load_failure_end_time
              ? 0
              : kLastResortScore);
}

// Unlike the load of the last update, this includes the takeovers that have just been claimed.
double MatchTable::get_takeover_load() const {
  return load_.get_full_rate_load(sum_demand(matches_).promised) + latency_.get_load_penalty();
}

// A spare whose seeder has died counts as load until it is discarded. Only one spare of a match
// will be listed, so another one adds nothing.
Demand MatchTable::get_demand(const ReplicaDescription& replica) const {
  const auto is_same_match = [&](const auto& match) {
    return match->is_active() && match->get_spec().match_id == replica.spec.match_id;
  };
  Demand demand;
  if (replica.is_new_match || std::ranges::none_of(matches_, is_same_match)) {
    demand.add_replica(replica.spec.tick_rate,
                       replica.is_primary ? replica.spec.player_capacity : 0);
  }
  return demand;
}

// In a burst, every worker is about to be asked for the standbys of the others' new primaries. If
// all were full of primaries by then, every creation would fail.
int MatchTable::count_expected_standbys(const ReplicaDescription& replica) const {
  int unplaced_count = std::clamp(replica.spec.standby_count, 0, kMaxStandbyCount);
  int deficit = unplaced_count;
  for (const auto& match : matches_) {
    if (match->is_primary()) {
      const bool is_creating = match->get_replica().get_role() == ReplicaRole::kCreating;
      unplaced_count += is_creating ? match->get_spec().standby_count : 0;
      deficit += match->get_spec().standby_count;
    } else if (match->is_active()) {
      --deficit;
    }
  }
  return replica.is_primary ? std::max(std::min(deficit, unplaced_count), 0) : 0;
}

// A standby cannot wait for the costs to settle, so it then relies on its primary's admission.
WorkPriority MatchTable::get_priority(const ReplicaDescription& replica) const {
  if (!replica.is_new_match) {
    return replica.spec.standby_count == 1 ? WorkPriority::kEssentialWork
                                           : WorkPriority::kPromisedWork;
  }
  return replica.is_primary || load_.is_settled() ? WorkPriority::kNewWork
                                                  : WorkPriority::kPromisedWork;
}

// The replacement of a standby may use the slack, because a match without it has none at all.
LoadReserve MatchTable::get_reserve(const ReplicaDescription& replica) const {
  if (get_priority(replica) != WorkPriority::kNewWork) {
    return {};
  }
  TakeoverLoad takeovers(matches_, load_, directory_, TakeoverLoad::Seats::kPromised);
  if (!replica.is_primary) {
    takeovers.add_standby(replica);
  }
  const int expected_count = count_expected_standbys(replica);
  takeovers.add_expected_standbys(replica.spec, expected_count);
  return {
      .standbys = {.replica_ticks = static_cast<double>(expected_count) * replica.spec.tick_rate},
      .takeover_load = takeovers.get_max_load()};
}

bool MatchTable::has_capacity(const ReplicaDescription& replica) const {
  return load_.has_capacity(get_demand(replica), get_priority(replica), get_reserve(replica));
}

LoadReport MatchTable::report_load(const ReplicaDescription& replica) const {
  // A repeated create request waits for the same load instead of starting another.
  if (const HostedMatch* const creator = find_creator(replica);
      creator != nullptr && creator->get_replica().is_loading_game()) {
    return {.is_eligible = true, .has_capacity = true, .score = kCreatorScore};
  }
  return {.is_eligible = is_eligible(replica),
          .has_capacity = has_capacity(replica),
          .score = get_placement_score(replica)};
}

// Declining instead would send a whole burst of requests to the first worker that is calibrated,
// and refusing would trust costs that a wave of joins has inflated.
void MatchTable::host_after_calibration(const HostReplicaRequest& request,
                                        const Callback<HostReplicaResponse>& respond,
                                        TimePoint deadline) {
  const ReplicaDescription& replica = request.replica;
  const bool is_late = context_.get_now() >= deadline;
  const bool lacks_calibration =
      !load_.is_calibrated() &&
      std::ranges::count_if(matches_, &HostedMatch::is_primary) >= kMaxUncalibratedPrimaryCount;
  if (HostedMatch* const creator = find_creator(replica)) {
    await_creation(*creator, respond);
  } else if (!replica.is_primary ||
             (!lacks_calibration && (is_late || load_.is_settled() || has_capacity(replica)))) {
    host_replica(request, respond);
  } else if (is_late) {
    // The cost of the game is measured once the first matches have loaded.
    const bool is_loading = std::ranges::any_of(
        matches_, [](const auto& match) { return match->get_replica().is_loading_game(); });
    respond({.outcome = is_loading ? HostReplicaResponse::Outcome::kLoading
                                   : HostReplicaResponse::Outcome::kDeclined});
  } else {
    context_.scheduler.run_after(kCalibrationPollInterval,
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
    latency_.restart_schedule();
  }
  HostedMatch& match = *matches_.emplace_back(
      std::make_unique<HostedMatch>(context_, gateway_, directory_, archives_, replica.spec,
                                    [this] { return get_takeover_load(); }));
  match.set_snapshot_rate_limit(applied_rate_limit_);
  match.set_seeder_machine(replica.primary_machine);
  next_load_update_time_ =
      std::min(next_load_update_time_, context_.get_now() + LoadController::kUpdateInterval);
  if (replica.is_primary) {
    match.create_match(replica.spec_hash,
                       [this, &match] { return choose_match_start_time(match); });
    await_creation(match, respond);
  } else {
    match.load_game();
    respond({.outcome = Outcome::kHosted, .replica_id = match.get_id()});
  }
  update_traffic();
}

HostedMatch* MatchTable::find_creator(const ReplicaDescription& replica) const {
  HostedMatch* const match = replica.is_primary ? find_match(replica.spec.match_id) : nullptr;
  return match != nullptr && match->is_creator(replica.spec_hash) ? match : nullptr;
}

void MatchTable::await_creation(HostedMatch& match, const Callback<HostReplicaResponse>& respond) {
  const auto pending = std::make_shared<Callback<HostReplicaResponse>>(respond);
  match.await_creation([pending](const HostReplicaResponse& response) {
    if (*pending) {
      std::exchange(*pending, nullptr)(response);
    }
  });
  schedule_load_progress(match.get_id(), pending);
}

void MatchTable::schedule_load_progress(
    ReplicaId id, const std::shared_ptr<Callback<HostReplicaResponse>>& pending) {
  context_.scheduler.run_after(kLoadProgressInterval, [this, id, pending] {
    if (*pending && find_replica(id)->get_replica().is_loading_game()) {
      std::exchange(*pending, nullptr)({.outcome = HostReplicaResponse::Outcome::kLoading});
    } else if (*pending) {
      schedule_load_progress(id, pending);
    }
  });
}

void MatchTable::update_traffic() {
  HostedTraffic traffic;
  for (const auto& match : matches_) {
    const MatchSpec& spec = match->get_spec();
    if (match->is_primary()) {
      traffic.as_primary += estimate_traffic(spec, count_promised_seats(*match));
    } else if (match->is_active()) {
      traffic.as_standby += estimate_traffic(spec, spec.player_capacity);
    }
  }
  machine_traffic_.set_own_traffic(traffic);
}

Status MatchTable::admit_replica(const ReplicaDescription& replica) {
  const bool is_admitted = load_.admit(get_demand(replica), get_priority(replica),
                                       context_.get_now(), get_reserve(replica));
  apply_snapshot_rate_limit();
  if (is_admitted) {
    return {};
  }
  balancer_.record_refusal();
  Status refusal =
      make_error(StatusCode::kResourceExhausted,
                 R"(node "{}" is overloaded: its {} replicas leave no room for )"
                 "another at {} snapshots/s",
                 context_.options.endpoint.node, matches_.size(), snapshot_rate_limit_);
  context_.io.report_event({.kind = NodeEventKind::kMatchRefused,
                            .time = context_.get_now(),
                            .match_id = replica.spec.match_id,
                            .detail = refusal.get_message()});
  return refusal;
}

DisconnectReason MatchTable::admit_join(bool is_spectator) {
  const TimePoint now = context_.get_now();
  const auto seats = is_spectator ? TakeoverLoad::Seats::kPromised : TakeoverLoad::Seats::kOccupied;
  const double takeover_load = TakeoverLoad(matches_, load_, directory_, seats).get_max_load();
  bool is_admitted = false;
  if (is_spectator) {
    Demand spectator;
    spectator.add_sessions(max_tick_rate_, 1);
    is_admitted =
        load_.admit(spectator, WorkPriority::kNewWork, now, {.takeover_load = takeover_load});
  } else {
    is_admitted = load_.admit_player(max_tick_rate_, now, takeover_load);
  }
  apply_snapshot_rate_limit();
  return is_admitted ? DisconnectReason::kNone : DisconnectReason::kOverloaded;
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
  max_tick_rate_ = kMinTickRate;
  for (const auto& match : matches_) {
    if (match->is_active()) {
      max_tick_rate_ = std::max(max_tick_rate_, match->get_spec().tick_rate);
    }
  }
  const WorkerDemand demand = sum_demand(matches_);
  load_.update(demand.current, demand.promised, context_.get_now());
  balancer_.update(demand.current);
  context_.commit_pacer.set_busy(load_.is_busy());
  context_.congestion.update(context_.get_now());
  for (const auto& match : matches_) {
    match->set_load(load_.get_promised_load() + latency_.get_load_penalty());
  }
  apply_snapshot_rate_limit();
  update_traffic();
  if (std::erase_if(matches_, [](const auto& match) { return match->is_done(); }) > 0) {
    vacated_time_ = context_.get_now() + kReferralPeriod;
  }
  const bool is_idle = is_vacated() && snapshot_rate_limit_ == kMaxSnapshotRateLimit &&
                       load_.get_measured_load() < 0.01 && load_.get_promised_load() == 0;
  next_load_update_time_ = is_idle ? kNever : context_.get_now() + LoadController::kUpdateInterval;
}

void MatchTable::apply_snapshot_rate_limit() {
  const int previous_limit = std::exchange(snapshot_rate_limit_, load_.get_snapshot_rate_limit());
  apply_send_limits();
  if (snapshot_rate_limit_ == previous_limit) {
    return;
  }
  const auto [low, high] = std::minmax(reported_rate_limit_, snapshot_rate_limit_);
  if (high - low >= kMinReportedRateChange || low == kMinSnapshotRate ||
      high == kMaxSnapshotRateLimit) {
    context_.io.report_event(
        {.kind = NodeEventKind::kSnapshotRateChanged,
         .time = context_.get_now(),
         .detail = fmt::format("{} snapshots/s at load {:.2f}, was {}", snapshot_rate_limit_,
                               load_.get_measured_load(), reported_rate_limit_),
         .snapshot_rate_limit = snapshot_rate_limit_,
         .previous_snapshot_rate_limit = reported_rate_limit_});
    reported_rate_limit_ = snapshot_rate_limit_;
  }
}

void MatchTable::apply_send_limits() {
  const CongestionController& congestion = context_.congestion;
  const bool is_congested = congestion.is_congested(context_.get_now());
  gateway_.set_busy(load_.is_busy() || is_congested);
  gateway_.set_congested(is_congested);
  int limit = snapshot_rate_limit_;
  if (congestion.get_rate_share() < 1) {
    limit = std::clamp(static_cast<int>(congestion.get_rate_share() * max_tick_rate_),
                       kMinSnapshotRate, limit);
  }
  if (std::exchange(applied_rate_limit_, limit) != limit) {
    for (const auto& match : matches_) {
      match->set_snapshot_rate_limit(limit);
    }
  }
}

bool MatchTable::run_next_task() {
  const TimePoint now = context_.get_now();
  if (next_load_update_time_ <= now) {
    update_load();
    return true;
  }
  if (latency_.get_next_round_time() <= now) {
    latency_.start_round();
    return true;
  }
  HostedMatch* next = nullptr;
  for (const auto& match : matches_) {
    const MatchTask& task = match->get_next_task();
    if (task.due_time <= now &&
        (next == nullptr || task.priority_time < next->get_next_task().priority_time)) {
      next = match.get();
    }
  }
  if (next == nullptr) {
    return false;
  }
  if (next->get_next_task().kind == MatchTask::Kind::kTick) {
    ++primary_tick_count_;
    apply_send_limits();
  }
  task_start_time_ = now;
  task_match_ = next;
  unmeasured_work_ = next->run_next_task();
  if (unmeasured_work_ && unmeasured_work_->activity == LoadController::Activity::kSnapshots &&
      next->count_sessions() == 0) {
    unmeasured_work_.reset();  // It says nothing about the cost of a snapshot.
  }
  return true;
}

void MatchTable::finish_task_measurement() {
  if (const std::optional<TaskWork> work = std::exchange(unmeasured_work_, std::nullopt)) {
    load_.record_activity(work->activity, context_.get_now() - task_start_time_, work->unit_count);
    if (work->activity == LoadController::Activity::kSimulation) {
      latency_.record_simulation(context_.get_now() - task_start_time_);
      task_match_->record_simulation_end();
    }
  }
}

TimePoint MatchTable::get_next_deadline() const {
  // The driver must call again before it waits, or the wait would count as the task's cost.
  TimePoint deadline = unmeasured_work_ ? task_start_time_ : next_load_update_time_;
  deadline = std::min(deadline, latency_.get_next_round_time());
  for (const auto& match : matches_) {
    deadline = std::min(deadline, match->get_next_task().due_time);
  }
  return deadline;
}

bool MatchTable::is_tick_due(TimePoint now) const {
  return std::ranges::any_of(matches_, [&](const auto& match) {
    const MatchTask& task = match->get_next_task();
    return task.kind == MatchTask::Kind::kTick && task.due_time <= now;
  });
}

bool MatchTable::is_vacated() const {
  return matches_.empty() && context_.get_now() >= vacated_time_;
}

HostedMatch* MatchTable::find_match(std::string_view match_id) const {
  const auto match = std::ranges::find_if(matches_, [&](const auto& hosted) {
    return hosted->is_active() && hosted->get_spec().match_id == match_id &&
           (hosted->is_primary() ||
            hosted->get_replica().get_config().has_member(hosted->get_id()));
  });
  return match == matches_.end() ? nullptr : match->get();
}

WorkerStats MatchTable::get_stats() const {
  const GatewayStats& gateway = gateway_.get_stats();
  WorkerStats stats{
      .load = load_.get_measured_load(),
      .spare_capacity = policy_ == HostingPolicy::kAll ? load_.get_spare_capacity() : 0,
      .snapshot_rate_limit = snapshot_rate_limit_,
      .peer_latency = latency_.get_mean_latency(),
      .is_slow = latency_.was_slow_recently(),
      .network_queue_count = context_.congestion.get_queue_count(),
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
      stats.session_count += match->count_sessions();
      stats.unprotected_match_count +=
          match->get_spec().standby_count > 0 && !replica.has_promotable_standby() ? 1 : 0;
    } else if (replica.get_role() == ReplicaRole::kStandby) {
      ++stats.standby_count;
    }
  }
  return stats;
}

}  // namespace tickwire
