#include "node/capacity/load_balancer.h"

#include <algorithm>
#include <limits>

namespace tickwire {
namespace {

// Above this load at the full rate, a worker is close to lowering its rate.
constexpr double kHighLoad = 0.9;
// The receiver's load after a handover must be this much below the sender's before it.
constexpr double kMinGain = 0.03;
// A stall raises the projected load for about a second.
constexpr Duration kHighLoadDelay = 1500ms;
constexpr Duration kLoweredRateDelay = 300ms;
constexpr Duration kOfferTimeout = 200ms;
constexpr Duration kHandoverTimeout = 3s;
constexpr Duration kRetryInterval = 2s;
constexpr Duration kFullClusterTime = 30s;
// A worker that has handed a primary over takes none for this long.
constexpr Duration kAcceptCooldown = 10s;
// One that has taken a primary measures its cost for this long before it takes another.
constexpr Duration kMeasurementTime = 1s;

int get_rate_limit(bool is_at_min_rate) {
  return is_at_min_rate ? kMinSnapshotRate : kMaxSnapshotRateLimit;
}

}  // namespace

LoadBalancer::LoadBalancer(WorkerContext& context, const HostedMatches& matches,
                           const LoadController& load, LatencyMonitor& latency)
    : context_(context), matches_(matches), load_(load), latency_(latency) {
  context_.rpc.serve<OfferPrimaryRequest>(
      [this](const OfferPrimaryRequest& offer, const Callback<bool>& respond) {
        // The answer to the previous offer may have been lost.
        const bool is_accepted = (has_open_transfer() && transfer_.replica_id == offer.standby_id &&
                                  transfer_.initial_role == ReplicaRole::kStandby) ||
                                 can_accept_offer(offer);
        if (is_accepted) {
          earliest_accept_time_ = context_.get_now() + kMeasurementTime;
          transfer_ = {offer.standby_id, ReplicaRole::kStandby,
                       context_.get_now() + kOfferTimeout + kHandoverTimeout};
        }
        respond(is_accepted);
      });
}

// A full worker is asked for a replica only if no other has room. What room appears in such a
// cluster goes to the matches that are waiting.
void LoadBalancer::record_refusal() {
  full_cluster_end_time_ = context_.get_now() + kFullClusterTime;
}

void LoadBalancer::update(const Demand& current) {
  const TimePoint now = context_.get_now();
  latency_.sample_queue();
  std::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= now; });
  if (has_open_transfer()) {
    earliest_accept_time_ = std::max(earliest_accept_time_, now + kMeasurementTime);
  }
  const std::optional<Trigger> trigger = find_trigger(current);
  trigger_start_time_ = trigger ? std::min(trigger_start_time_, now) : kNever;
  if (!trigger || now - trigger_start_time_ < trigger->delay || has_open_transfer()) {
    return;
  }
  if (const std::optional<Candidate> candidate = select_candidate(*trigger)) {
    send_offer(*trigger, *candidate, current);
  }
}

std::optional<LoadBalancer::Trigger> LoadBalancer::find_trigger(const Demand& current) const {
  const double load = load_.get_full_rate_load(current);
  // The one-time work of a wave of joins ends by itself.
  const bool is_settled = load_.is_settled();
  if (is_settled && load_.project_load(current, kMinSnapshotRate) > kMaxSustainedLoad) {
    return Trigger{"the worker cannot keep the minimum snapshot rate", kLoweredRateDelay,
                   /*is_at_min_rate=*/true, load};
  }
  if (latency_.is_slow()) {
    return Trigger{.reason = "the machine is slower than its peers",
                   .worker_load = std::numeric_limits<double>::infinity(),
                   .is_optional = false};
  }
  if (is_settled && load > kHighLoad && context_.get_now() >= full_cluster_end_time_) {
    const bool is_lowered = load_.get_snapshot_rate_limit() < kMaxSnapshotRateLimit;
    return Trigger{"the worker's load is high", is_lowered ? kLoweredRateDelay : kHighLoadDelay,
                   /*is_at_min_rate=*/false, load};
  }
  return std::nullopt;
}

// Returns the handover after which the higher of the two loads is lowest.
std::optional<LoadBalancer::Candidate> LoadBalancer::select_candidate(
    const Trigger& trigger) const {
  double max_load = trigger.worker_load - kMinGain;
  max_load = trigger.is_at_min_rate ? max_load : std::min(max_load, kMaxLoadAfterRaise);
  std::optional<Candidate> best;
  std::pair<double, double> best_rank;
  for (const auto& match : matches_) {
    if (match->get_replica().get_role() != ReplicaRole::kPrimary || match->count_sessions() == 0) {
      continue;
    }
    Demand sessions;
    sessions.add_sessions(match->get_spec().tick_rate, match->count_sessions());
    const double session_load = load_.get_full_rate_load(sessions);
    for (const Successor& successor : match->get_replica().list_successors(context_.get_now())) {
      const double load = successor.load + session_load;
      const std::pair rank(std::max(load, trigger.worker_load - session_load), load);
      if (load <= max_load && !retry_times_.contains(successor.endpoint.worker.id) &&
          (!best || rank < best_rank)) {
        best = {match->get_id(), successor.endpoint, sessions};
        best_rank = rank;
      }
    }
  }
  return best;
}

void LoadBalancer::send_offer(const Trigger& trigger, const Candidate& candidate,
                              const Demand& current) {
  const int rate_limit = get_rate_limit(trigger.is_at_min_rate);
  const OfferPrimaryRequest offer{
      .standby_id = candidate.standby.id,
      .is_at_min_rate = trigger.is_at_min_rate,
      .worker_load =
          trigger.is_at_min_rate ? load_.project_load(current, rate_limit) : trigger.worker_load,
      .session_load = load_.project_load(candidate.sessions, rate_limit)};
  transfer_ = {candidate.primary_id, ReplicaRole::kPrimary,
               context_.get_now() + kOfferTimeout + kHandoverTimeout};
  context_.rpc.call(candidate.standby.worker, offer, {kOfferTimeout, /*is_idempotent=*/false},
                    [this, primary_id = candidate.primary_id, standby = candidate.standby,
                     trigger](const Result<bool>& is_accepted) {
                      const TimePoint now = context_.get_now();
                      HostedMatch* const match = find_replica(matches_, primary_id);
                      if (match != nullptr && is_accepted.is_ok() && *is_accepted) {
                        earliest_accept_time_ = now + kAcceptCooldown;
                        latency_.record_handover();
                        match->request_handover({standby.id, trigger.reason, now + kHandoverTimeout,
                                                 trigger.is_optional});
                      } else {
                        // An offer without an answer may have been lost in this machine's own
                        // queue.
                        if (is_accepted.is_ok()) {
                          retry_times_[standby.worker.id] =
                              now + context_.draw_delay(kRetryInterval);
                        }
                        transfer_ = {};
                      }
                    });
}

// Moving clients from one lowered rate to another gains little, so the receiver must have room for
// all its promised work at the offer's rate.
bool LoadBalancer::can_accept_offer(const OfferPrimaryRequest& offer) const {
  const HostedMatch* const match = find_replica(matches_, offer.standby_id);
  if (!is_accepting_ || context_.get_now() < earliest_accept_time_ || has_open_transfer() ||
      match == nullptr || match->get_replica().get_role() != ReplicaRole::kStandby ||
      latency_.was_slow_recently()) {
    return false;
  }
  const int rate_limit = get_rate_limit(offer.is_at_min_rate);
  Demand sessions;
  sessions.add_sessions(match->get_spec().tick_rate, match->count_replicated_sessions());
  // A worker without primaries has not measured what a session costs, and a slow one pays more.
  const double load = load_.project_load(sum_demand(matches_).promised, rate_limit) +
                      std::max(load_.project_load(sessions, rate_limit), offer.session_load);
  return load_.get_snapshot_rate_limit() >= rate_limit &&
         load <= std::min(offer.worker_load - kMinGain, kMaxLoadAfterRaise);
}

bool LoadBalancer::has_open_transfer() const {
  const HostedMatch* const match = find_replica(matches_, transfer_.replica_id);
  return context_.get_now() < transfer_.deadline && match != nullptr &&
         match->get_replica().get_role() == transfer_.initial_role;
}

}  // namespace tickwire
