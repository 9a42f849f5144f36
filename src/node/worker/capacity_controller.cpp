#include "node/worker/capacity_controller.h"

#include <algorithm>

#include "node/worker/successor_assignment.h"

namespace tickwire {
namespace {

// The minimum time from a reported decrease of the rate to the next increase, in which the costs at
// the lower rate are measured.
constexpr Duration kRaiseDelay = 500ms;
// A worker that has refused new work expects further refusals for this long.
constexpr Duration kRefusalPeriod = 30s;
// The one-time work of a match, for its record, its initial checkpoints and its first code tables,
// and that of a join, for its token, its handshake and its first snapshots.
constexpr Duration kCreationCost = 10ms;
constexpr Duration kJoinCost = 1500us;
// A creation is delayed while the pending one-time work of earlier ones exceeds kMaxCreationBurst.
constexpr Duration kMaxCreationBurst = 200ms;
constexpr Duration kMaxCreationDelay = 3500ms;
// A smaller change of the rate limit is an event only if it is to or from an end of the range.
constexpr int kMinReportedRateChange = 10;
// A worker with this much headroom refuses nothing for a cost that it no longer measures.
constexpr double kMinRemeasurementHeadroom = 0.5;
// By this age of a primary, its worker has timed its ticks and has probed its peers.
constexpr Duration kMinMeasuredMatchAge = 500ms;
constexpr std::size_t kMaxRecentSettingsCount = 16;

Demand get_primary_demand(const MatchSpec& spec) {
  Demand demand;
  demand.add_primary(spec.tick_rate, spec.player_capacity);
  // On average, this worker will host as many standbys as its own primaries need elsewhere.
  demand.standby_ticks = std::clamp(spec.standby_count, 0, kMaxStandbyCount) * demand.primary_ticks;
  return demand;
}

double Headroom::* select_headroom(const ReplicaDescription& replica) {
  if (replica.is_new_match()) {
    return replica.is_primary ? &Headroom::new_work : &Headroom::new_standby;
  }
  return replica.purpose == ReplicaPurpose::kStalledMatch || replica.spec.standby_count == 1
             ? &Headroom::only_standby
             : &Headroom::replacement_standby;
}

}  // namespace

CapacityController::CapacityController(WorkerContext& context, const HostedMatches& matches,
                                       DirectoryClient& directory, ClientGateway& gateway)
    : context_(context),
      matches_(matches),
      directory_(directory),
      gateway_(gateway),
      costs_(context.get_now()),
      plan_(plan_capacity(input_)),
      prober_(context, matches, costs_),
      balancer_(context, matches, costs_, plan_),
      match_demand_(get_primary_demand(MatchSpec())) {}

void CapacityController::update() {
  const TimePoint now = context_.get_now();
  costs_.update(sum_demand(matches_, SeatCounting::kOccupied), now);
  input_.recent_costs = costs_.get_recent_costs();
  input_.steady_costs = costs_.get_steady_costs();
  input_.flood_load = costs_.get_flood_load();
  input_.tick_backlog = backlog_meter_.finish_interval();
  context_.peer_delay.update(now);
  update_demand();
  balancer_.update();
  const StandbyRank rank = get_rank();
  const bool has_idle_time = std::exchange(has_idle_time_, false) && !rank.is_behind;
  context_.seeding_budget.set_idle_share(has_idle_time ? 1 - rank.get_load() : 0);
  for (const auto& match : matches_) {
    match->set_rank(rank);
  }
  assign_successors(matches_, input_.recent_costs, now);
  directory_.set_load_level(get_load_level());
}

void CapacityController::set_accepting(bool is_accepting) {
  is_accepting_ = is_accepting;
  balancer_.set_accepting(is_accepting);
  directory_.set_load_level(get_load_level());
}

LoadLevel CapacityController::get_load_level() const {
  if (!is_accepting_) {
    return LoadLevel::kUnavailable;
  }
  if (!matches_.empty() &&
      !can_fit(get_primary_demand(matches_.back()->get_spec()), &Headroom::new_work)) {
    return LoadLevel::kFull;
  }
  return plan_.admitted_load > kMaxIgnoredLoad ? LoadLevel::kHigh : LoadLevel::kLow;
}

void CapacityController::update_demand() {
  const std::size_t machine_count =
      context_.nodes->get_build_counts(context_.game.build).machine_count;
  input_.current = sum_workload(matches_, SeatCounting::kOccupied, machine_count);
  input_.admitted = sum_workload(matches_, SeatCounting::kAdmitted, machine_count);
  update_plan();
}

void CapacityController::prepare_tick(TimePoint scheduled_time) {
  const TimePoint now = context_.get_now();
  backlog_meter_.record_tick(now - scheduled_time);
  if (context_.peer_delay.is_congested(now)) {
    update_plan();
  }
}

void CapacityController::update_plan() {
  const TimePoint now = context_.get_now();
  input_.has_creation_burst = now < creation_end_time_;
  input_.expects_refusals = now < refusal_period_end_time_;
  input_.queue_delay = context_.peer_delay.get_queue_delay(now);
  input_.is_congested = context_.peer_delay.is_congested(now);
  input_.is_slow = context_.peer_delay.is_slow();
  input_.was_highly_loaded = plan_.is_highly_loaded;
  input_.max_rate_limit =
      now < earliest_raise_time_ ? plan_.load_rate_limit : kMaxSnapshotRateLimit;
  const CapacityPlan previous = std::exchange(plan_, plan_capacity(input_));
  if (plan_.is_behind) {
    earliest_raise_time_ = now + kRaiseDelay;
  }
  context_.commit_pacer.set_highly_loaded(plan_.is_highly_loaded);
  gateway_.set_highly_loaded(plan_.coalesces_events);
  gateway_.set_congested(input_.is_congested);
  if (plan_.snapshot_rate_limit != previous.snapshot_rate_limit) {
    for (const auto& match : matches_) {
      match->set_snapshot_rate_limit(plan_.snapshot_rate_limit);
    }
  }
  report_rate_change();
}

void CapacityController::report_rate_change() {
  const int limit = plan_.load_rate_limit;
  const auto [low, high] = std::minmax(reported_rate_limit_, limit);
  if (high - low >= kMinReportedRateChange ||
      (low != high && (low == kMinSnapshotRate || high == kMaxSnapshotRateLimit))) {
    context_.io.report_event(
        {.kind = NodeEventKind::kSnapshotRateChanged,
         .time = context_.get_now(),
         .detail = fmt::format("{} snapshots/s at load {:.2f}, was {}", limit,
                               costs_.get_measured_load(), reported_rate_limit_),
         .snapshot_rate_limit = limit,
         .previous_snapshot_rate_limit = reported_rate_limit_});
    if (limit < std::exchange(reported_rate_limit_, limit)) {
      earliest_raise_time_ = context_.get_now() + kRaiseDelay;
    }
  }
}

// Returns no demand for a standby that is already counted: one of a new match for which the
// admitted demand has an estimate, or a second learner of a match, of which only one will be
// listed. The first may be a spare whose seeder has died, which counts until it is discarded.
Demand CapacityController::get_demand(const ReplicaDescription& replica) const {
  const auto is_same_match = [&](const auto& match) {
    return match->is_active() && match->get_spec().match_id == replica.spec.match_id;
  };
  const bool is_counted = replica.is_new_match() ? input_.admitted.hosted.standby_ticks >
                                                       input_.current.hosted.standby_ticks
                                                 : std::ranges::any_of(matches_, is_same_match);
  Demand demand;
  if (replica.is_primary) {
    demand = get_primary_demand(replica.spec);
  } else if (!is_counted) {
    demand.add_standby(replica.spec.tick_rate);
  }
  return demand;
}

bool CapacityController::can_fit(const Demand& demand, double Headroom::* headroom) const {
  return input_.steady_costs.project_load(demand, kMinSnapshotRate) <=
         std::max(plan_.headroom.*headroom, 0.0);
}

double CapacityController::project_load(const ReplicaDescription& replica) const {
  return input_.recent_costs.project_load(get_demand(replica), kMaxSnapshotRateLimit);
}

std::size_t CapacityController::count_cpu_slots() const {
  constexpr double kMinMatchLoad = 1e-4;
  if (!is_accepting_ || context_.options.is_witness_only) {
    return 0;
  }
  const double load = input_.steady_costs.project_load(match_demand_, kMaxSnapshotRateLimit);
  return static_cast<std::size_t>(plan_.spare_capacity / std::max(load, kMinMatchLoad));
}

bool CapacityController::has_admitted_seats() const {
  return input_.admitted.hosted.count_session_ticks() > 0;
}

// A worker's first match ignores the peers' cost, so that the worker can measure its own.
double CapacityController::get_peer_snapshot_cost() const {
  return has_admitted_seats() ? prober_.get_peer_snapshot_cost() : 0;
}

// Only work corrects an estimate, so one that refuses all work would last for ever. Sessions are
// such work, but empty seats are not.
bool CapacityController::can_fit_without_expired_costs(const Demand& demand,
                                                       double Headroom::* headroom) const {
  const auto is_measured = [](const auto& match) {
    return match->is_primary() && match->get_age() >= kMinMeasuredMatchAge;
  };
  // Until the first match of a burst is measured, only the expired costs limit that burst.
  if (input_.current.hosted.count_session_ticks() > 0 ||
      (has_admitted_seats() && std::ranges::none_of(matches_, is_measured))) {
    return false;
  }
  CapacityInput input = input_;
  input.steady_costs = costs_.get_unexpired_costs(context_.get_now(), get_peer_snapshot_cost());
  if (input.steady_costs.project_load(demand, kMinSnapshotRate) >
      plan_capacity(input).headroom.*headroom) {
    return false;
  }
  input.admitted = input.current;
  return plan_capacity(input).headroom.*headroom >= kMinRemeasurementHeadroom;
}

bool CapacityController::has_capacity(const ReplicaDescription& replica) const {
  const Demand demand = get_demand(replica);
  const auto headroom = select_headroom(replica);
  return can_fit(demand, headroom) || can_fit_without_expired_costs(demand, headroom);
}

bool CapacityController::admit_demand(const Demand& demand, double Headroom::* headroom) {
  if (can_fit(demand, headroom)) {
    return true;
  }
  if (can_fit_without_expired_costs(demand, headroom)) {
    discard_expired_costs(get_peer_snapshot_cost());
    return true;
  }
  if (headroom == &Headroom::new_work) {
    refusal_period_end_time_ = context_.get_now() + kRefusalPeriod;
  }
  hold_minimum_rate();
  return false;
}

bool CapacityController::admit_replica(const ReplicaDescription& replica) {
  if (!admit_demand(get_demand(replica), select_headroom(replica))) {
    return false;
  }
  if (replica.is_primary) {
    discard_costs_of_other_settings(replica.spec);
    match_demand_ = get_primary_demand(replica.spec);
  }
  return true;
}

// An expired cost is the best estimate for a burst of the matches that it was measured for, and
// says nothing about others. For those the worker calibrates again, as after its start.
void CapacityController::discard_costs_of_other_settings(const MatchSpec& spec) {
  Bytes settings;
  ByteWriter writer(settings);
  write_values(writer, spec.tick_rate, spec.player_capacity, spec.parameters);
  if (!recent_settings_.empty() && std::erase(recent_settings_, settings) == 0 &&
      !has_admitted_seats()) {
    discard_expired_costs(prober_.get_peer_snapshot_cost());
  }
  recent_settings_.push_front(std::move(settings));
  recent_settings_.resize(std::min(recent_settings_.size(), kMaxRecentSettingsCount));
}

void CapacityController::discard_expired_costs(double peer_snapshot_cost) {
  costs_.discard_expired_samples(context_.get_now(), peer_snapshot_cost);
  input_.recent_costs = costs_.get_recent_costs();
  input_.steady_costs = costs_.get_steady_costs();
}

// The session counts from now, because it appears in its match only with the next tick.
bool CapacityController::admit_join(bool is_spectator) {
  Demand session;
  session.add_sessions(input_.admitted.hosted.get_max_tick_rate(), 1);
  if (!admit_demand(session, is_spectator ? &Headroom::new_work : &Headroom::seat)) {
    return false;
  }
  input_.current.hosted.add_demand(session);
  input_.admitted.hosted.add_demand(session, is_spectator ? 1 : 0);
  update_plan();
  return true;
}

// The one-time work of a match must fit in the time that it and the earlier matches leave unused at
// the minimum rate.
TimePoint CapacityController::schedule_creation(const MatchSpec& spec) {
  const TimePoint now = context_.get_now();
  const TimePoint start_time = std::clamp(creation_end_time_, now + kMaxCreationBurst,
                                          now + kMaxCreationBurst + kMaxCreationDelay) -
                               kMaxCreationBurst;
  const Duration cost = kCreationCost + kJoinCost * static_cast<int>(spec.player_capacity);
  const double load = input_.steady_costs.project_load(input_.admitted.hosted, kMinSnapshotRate);
  creation_end_time_ = std::clamp(creation_end_time_, now, start_time + kMaxCreationBurst) +
                       from_seconds(to_seconds(cost) / (1 - std::min(load, kMaxLoad)));
  return start_time;
}

// A worker must lower its rate before it refuses work, also if the cause is empty seats, or a
// request that alone exceeds its free capacity.
void CapacityController::hold_minimum_rate() {
  earliest_raise_time_ = context_.get_now() + kRaiseDelay;
  plan_.load_rate_limit = kMinSnapshotRate;
  update_plan();
}

StandbyRank CapacityController::make_rank(double load) const {
  return StandbyRank::of_load(load, context_.peer_delay.was_slow_recently(context_.get_now()),
                              plan_.is_behind || backlog_meter_.is_saturated());
}

StandbyRank CapacityController::get_takeover_rank() const {
  return make_rank(input_.recent_costs.project_load(sum_demand(matches_, SeatCounting::kAdmitted),
                                                    kMaxSnapshotRateLimit));
}

bool CapacityController::is_idle() const {
  return matches_.empty() && plan_.snapshot_rate_limit == kMaxSnapshotRateLimit &&
         !input_.is_congested && costs_.get_measured_load() < 0.01;
}

}  // namespace tickwire
