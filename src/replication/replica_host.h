// Everything that a Replica asks of the worker that hosts it.
#pragma once

#include <functional>
#include <map>
#include <string_view>
#include <vector>

#include "common/endpoints.h"
#include "common/entropy.h"
#include "replication/cluster_layout.h"
#include "replication/match_config.h"
#include "replication/standby_rank.h"

namespace tickwire {

enum class ReplicaEventKind : std::uint8_t {
  kTakeoverStarted,         // This standby starts to seal the standbys.
  kReconfigurationStarted,  // This primary starts to seed, add or remove a standby.
  kHandoverStarted,         // This primary has stopped ticking for its successor.
  kPrimaryChanged,          // This replica has replaced another one as primary.
  kStandbyRemoved,          // Reported by the primary, once for each standby.
  kStandbySetComplete,      // The configuration lists `standby_count` standbys again.
  kStandbyDiverged,         // Reported by the diverged replica.
  kNoPromotableStandby,     // Reported by the primary, when the condition begins.
  kMatchEnded,              // This replica's proposal has ended the match.
  kMatchAborted,            // This replica's proposal has aborted the match.
};

// Starts the discard reason of a replica that has diverged, which its journal records.
inline constexpr std::string_view kDivergenceReasonPrefix = "diverged: ";

struct StandbyRequest {
  // The new replica must be on another machine than these, and in another zone where possible.
  // The first is the requester's, whose zone is the last choice.
  std::vector<WorkerEndpoint> retained_workers;
  // Workers that have just failed or are being replaced. The new replica must not be on them.
  std::vector<WorkerId> excluded_workers;
  // Nodes on which the game has recently failed to load.
  std::vector<std::string> excluded_nodes{};
  // Machines on which a standby has just been silent or has lagged.
  std::vector<std::string> excluded_machines{};
  bool is_new_match = false;  // False if the replica restores the redundancy of a running match.
  bool is_urgent = false;     // The match is stalled until it has the new replica.
  // False if the match has never had this many standbys. A cordoned node would otherwise get one of
  // every new match in a small cluster, and never stop.
  bool allows_cordoned_workers = true;
  // The search fails unless a worker has room whose zone would spread the retained ones better.
  bool requires_better_zone = false;
  // If set, the search fails unless a worker has at most this load at the full snapshot rate. That
  // worker is in `replaced_zone`, or in a zone without a retained worker.
  std::optional<double> max_load{};
  std::string replaced_zone{};

  // True if the match has all its standbys, and only looks for a better one.
  [[nodiscard]] bool is_optional() const { return requires_better_zone || max_load; }
};

struct WitnessRequest {
  // The witness adopts it. During a creation, its revision is 0 and only its identity is set.
  MatchRecord record;
  // Those of the other voters, and of witnesses that have just failed.
  std::vector<std::string> excluded_machines;
  // Zones that have their share of the voters. After a failure the replica may ask without them.
  std::vector<std::string> excluded_zones;
};

// What a worker knows about its side of a possible partition.
struct Connectivity {
  // When the worker last encoded a snapshot of any match.
  TimePoint snapshot_time = TimePoint::min();
  bool has_sessions = false;   // Of this match.
  std::size_t zone_count = 0;  // In the worker's last sample of the match's build.
};

// No function blocks, or calls a function of the Replica that is not const.
class ReplicaHost {
 public:
  // On failure: kResourceExhausted if eligible workers refused because of their load, and any other
  // code if there is no eligible worker or none answered.
  using StandbyCallback = std::function<void(const Result<ReplicaEndpoint>&, TimePoint now)>;
  using WitnessCallback = std::function<void(const Result<VoterEndpoint>&, TimePoint now)>;
  using RegistrationCallback = std::function<void(const Status&, TimePoint now)>;

  virtual ~ReplicaHost() = default;

  // Sends `message` to Replica::handle_message of `destination`. It may be lost or reordered. If
  // the destination's worker does not know the replica, or has restarted, the host calls
  // Replica::handle_replica_gone or Replica::handle_worker_gone.
  virtual void send_message(const ReplicaEndpoint& destination, ByteSpan message) = 0;

  // Has another worker construct an empty Replica of this match. Calls `callback` exactly once,
  // after returning, and before that replica has loaded its game. A replica that is never seeded
  // discards itself.
  virtual void find_standby(const StandbyRequest& request, StandbyCallback callback) = 0;

  // Has a worker of any build construct a Voter, whose id that worker draws. Calls `callback`
  // exactly once, after returning. A witness that is never listed dismisses itself.
  virtual void find_witness(const WitnessRequest& request, WitnessCallback callback) = 0;
  // From the cached list of nodes, without those that drain. Called a few times per second.
  virtual ClusterLayout get_cluster_layout() = 0;
  // Claims the match id for the incarnation of `record`, whose revision is 1. Calls `callback`
  // once, after returning: with success if the incarnation owns the id, and with an error, such as
  // kAlreadyExists, only if this call can no longer claim it. The replica is then discarded with
  // that error. A standby whose creator has fallen silent repeats the call with the same record.
  virtual void register_match(const MatchRecord& record, RegistrationCallback callback) = 0;

  // Returns true if `create_initial_checkpoint` is possible now. Otherwise the host calls the
  // replica when it is.
  virtual bool request_checkpoint_state() { return true; }
  // Captures a checkpoint at the simulated tick now, and passes it to
  // Replica::provide_initial_checkpoint later.
  virtual void create_initial_checkpoint(ReplicaId learner_id) = 0;
  // Restores and journals the initial checkpoint of `tick`, and then calls
  // Replica::finish_checkpoint_load. Called at most once. The game may still be loading: see
  // Replica::set_game_readiness.
  virtual void load_initial_checkpoint(Bytes checkpoint, Tick tick) = 0;

  // Delivers the hints that the primary passed to `append_frame` with the frame of `tick`, which
  // this standby has not simulated yet. Hints are not retransmitted, and never arrive out of order.
  virtual void handle_hints(ByteSpan hints, Tick tick) = 0;

  // Called after one of the callbacks above or the replica's Voter has driven the replica. As after
  // any call into the Replica, the host must then read its state again.
  virtual void schedule_poll() = 0;

  // Returns the worker's rank as it will be once its candidates (Replica::is_candidate) lead. Of
  // two standbys with equal logs, the one with the lower rank takes over.
  virtual StandbyRank get_takeover_rank() = 0;
  // Returns the term of the last frame in the replica's log, or 0 if it is unknown.
  virtual Term get_last_frame_term() { return 0; }
  // True if the last frame has ended the match because nobody ever used it.
  virtual bool is_abandoned() { return false; }
  // True while this machine's own network has a queue, which may be why a standby is silent.
  virtual bool has_local_queue() { return false; }
  // True while this worker's probes of other machines take longer than theirs do.
  virtual bool has_slow_probes() { return false; }
  // True while the worker sends saved events only with the next tick. The acknowledgement of that
  // tick then tells a primary soon enough what a standby has made durable.
  virtual bool defers_events() { return false; }
  // When the worker last received a valid datagram of a session of any match.
  virtual TimePoint get_client_receive_time() { return TimePoint::max(); }
  // When a client of any match last acknowledged a new snapshot to the worker.
  virtual TimePoint get_snapshot_acknowledgement_time() { return TimePoint::min(); }
  // True if most clients of this match receive this replica's datagrams, and it their reports. A
  // standby finds that out only while they probe it.
  virtual bool reaches_most_clients() { return false; }
  virtual Connectivity get_connectivity() { return {}; }
  // True while this worker starts the processes of replacement standbys, which can delay its
  // frames.
  virtual bool is_starting_standbys() { return false; }
  // While this worker keeps stalling, it tolerates a peer's silence for this much longer.
  virtual Duration get_timeout_extension() { return {}; }
  // Returns true if the worker's budget has room for a search for a standby that could wait.
  // Otherwise the replica asks again later.
  virtual bool try_start_seeding() { return true; }

  virtual void report_event(ReplicaEventKind kind, std::string_view detail) = 0;
  // A kReconfigurationStarted event for a proposal, as opposed to a seeding.
  virtual void report_proposal(const MatchConfig& /*proposal*/, std::string_view detail) {
    report_event(ReplicaEventKind::kReconfigurationStarted, detail);
  }
  virtual EntropySource& get_entropy() = 0;
  virtual WallTime get_wall_time() = 0;
  // Returns the time that has passed since the `now` of the running call. For a frame, it includes
  // the game's tick.
  virtual Duration measure_send_delay() { return {}; }
};

}  // namespace tickwire
