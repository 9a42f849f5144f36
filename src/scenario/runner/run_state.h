// What the director knows of a run. Its parts share it.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "scenario/runner/control_caller.h"
#include "scenario/runner/director.h"
#include "scenario/runner/run_schedule.h"

namespace tickwire {

struct PlacedReplica {
  ReplicaId id = 0;
  int node_index = 0;
  TimePoint first_seen_time;
  bool is_time_exact = false;  // Its node reported its initial checkpoint at `first_seen_time`.
};

// Returns the standbys whose acknowledgement each release needs: the only one, or with a
// `failure_tolerance` of 2 all. `replicas` starts with the primary.
inline std::span<const PlacedReplica> get_required_standbys(
    const Scenario& scenario, std::span<const PlacedReplica> replicas) {
  return replicas.size() == 2 || (!replicas.empty() && scenario.match.failure_tolerance > 1)
             ? replicas.subspan(1)
             : replicas.first(0);
}

struct ObservedConfiguration {
  TimePoint time;
  std::vector<PlacedReplica> replicas;
  WorkerId primary_worker_id = 0;
};

// It may commit at any time in `interval`, and until it is decided it restricts which standbys'
// acknowledgements count.
struct PendingConfiguration {
  TimeInterval interval;
  std::vector<PlacedReplica> replicas;
};

struct ObservedVoters {
  TimePoint time;
  std::vector<PlacedReplica> voters;  // The witnesses are last.
  std::size_t witness_count = 0;
};

struct TrackedMatch {
  enum class State : std::uint8_t { kRequested, kRunning, kRefused, kEnded, kAborted };

  std::string id;  // A generated one replaces it after the creation.
  Incarnation incarnation = 0;
  std::size_t number = 0;  // Over all shards of the run.
  int generation = 0;      // How many matches of this number have ended before.
  State state = State::kRequested;
  TimePoint request_time;  // Of its creation.
  TimePoint start_time;
  TimePoint end_time = kNever;
  std::string abort_reason{};
  Term term = 0;
  std::optional<int> primary_node{};
  std::vector<ObservedConfiguration> configurations{};
  std::vector<PendingConfiguration> proposals{};
  std::map<ReplicaId, PlacedReplica> seeded_replicas{};
  bool is_status_requested = false;
  bool is_status_stale = false;  // The configuration changed while a request was pending.
  TimePoint end_request_time = kNever;
  bool has_ended_early = false;           // By the rules of the game.
  std::vector<TimePoint> outage_times{};  // Of the faults that disabled a working primary.
  // Of the faults of the only standby, and of those that can make the primary hand over.
  std::vector<TimePoint> stall_fault_times{};
  std::optional<TimePoint> replica_loss_time{};
  // Every member that a later observation names existed at this time.
  std::optional<TimePoint> last_proposal_time;
  std::optional<TimeInterval> start_time_bounds{};  // With a foreign clock.
  Duration schedule_shift{};  // With a foreign clock: the sum of the schedule's resets.
  std::vector<TimeInterval> exclusions{};
  std::vector<ClientIndex> clients{};
  std::size_t player_count = 0;  // Including those who have left.
  std::size_t spectator_count = 0;
};

struct TrackedClient {
  enum class State : std::uint8_t { kAwaitingToken, kConnecting, kPlaying, kDrained, kGone };

  TrackedMatch* match = nullptr;
  StartClient start;
  State state = State::kAwaitingToken;
  std::vector<PlayerCommand> queued_commands{};  // Sent once the client has started.
  std::vector<TimeInterval> blackouts{};
  TimeInterval play_interval{kNever, kNever};  // From its first view until it disconnects.
  std::vector<TimeInterval> minimum_rate_intervals{};
  TimePoint resume_deadline = TimePoint::min();   // After a rebind or restart.
  TimePoint renewed_deadline = TimePoint::min();  // Follows a deadline that it has missed.
  bool is_leaving = false;
  bool crashes_game = false;

  [[nodiscard]] bool is_blacked_out(TimePoint time) const {
    return TimeInterval::of_instant(time).overlaps_any(blackouts);
  }
};

// Something that fails the run unless the faults or the load excuse it.
struct Incident {
  enum class Kind : std::uint8_t {
    kOverloadRefusal,
    kOtherRefusal,
    kDisconnect,
    kResumeMissed,
    kRateMissed,
    kUnanswered,  // A request or a join had no outcome by the end of the drain.
    kNotDrained,
    kStandbyDiverged,
    kUnresolved,
    kUndecodable,
    kAcknowledgementMissed,
  };

  Kind kind = Kind::kOverloadRefusal;
  const TrackedMatch* match = nullptr;
  TimeInterval interval;
  std::string description;
  std::optional<TimePoint> last_play_time{};  // Of a client that did not resume.
};

// A node's own report that it has refused a replica or a join because of its load.
struct NodeRefusal {
  std::string match_id;
  int node_index = 0;
  TimePoint time;
  bool had_lowest_rate = false;
};

struct RunState {
  RunState(const Scenario& run_scenario, ScenarioHost& run_host, TimePoint run_start_time,
           DirectorOptions run_options)
      : scenario(run_scenario),
        options(std::move(run_options)),
        host(run_host),
        start_time(run_start_time),
        measured_interval(get_measured_interval(scenario, start_time)),
        random(Random(scenario.seed + options.shard_index).draw_bits()),
        timers(start_time),
        faults(scenario.cluster, host, timers, ~scenario.seed),
        control(scenario.cluster.node_count, static_cast<int>(options.shard_index), host, timers,
                faults, from_milliseconds(scenario.match.extra_load_cost_ms)) {}

  [[nodiscard]] TimePoint get_now() const { return timers.get_now(); }
  [[nodiscard]] bool is_draining() const { return get_now() >= measured_interval.end; }

  // Returns the oldest match that its game has not ended, which the faults aim at, or null.
  [[nodiscard]] TrackedMatch* find_first_match() {
    const auto match = std::ranges::find(matches, false, &TrackedMatch::has_ended_early);
    return match == matches.end() ? nullptr : &*match;
  }

  [[nodiscard]] std::span<const ObservedVoters> get_voter_history(const TrackedMatch& match) const {
    // A match can abort before any answer has named its incarnation.
    const auto entry = voter_histories.lower_bound({match.id, match.incarnation});
    const bool is_found = entry != voter_histories.end() && entry->first.first == match.id &&
                          (match.incarnation == 0 || entry->first.second == match.incarnation);
    return is_found ? entry->second : std::span<const ObservedVoters>();
  }

  void add_incident(Incident::Kind kind, const TrackedMatch& match, std::string description) {
    incidents.push_back(
        {kind, &match, TimeInterval::of_instant(get_now()), std::move(description)});
  }

  const Scenario& scenario;
  DirectorOptions options;
  ScenarioHost& host;
  TimePoint start_time;
  TimeInterval measured_interval;
  Random random;
  Scheduler timers;
  ClusterFaults faults;
  ControlCaller control;

  // Deques, so that references stay valid.
  std::deque<TrackedMatch> matches;
  std::deque<TrackedClient> clients;  // By ClientIndex.
  std::vector<Incident> incidents;
  std::vector<NodeRefusal> node_refusals;
  std::map<std::pair<std::string, Incarnation>, std::vector<ObservedVoters>> voter_histories;
  DirectorRecord record;
};

}  // namespace tickwire
