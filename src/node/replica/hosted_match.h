// One replica on a worker: joins the replication protocol to the match, and decides what is due.
#pragma once

#include <optional>

#include "node/archive/archive_manager.h"
#include "node/capacity/cost_model.h"
#include "node/control/placement.h"
#include "node/replica/abort_verifier.h"
#include "node/replica/crash_history.h"
#include "node/replica/final_frame_fetcher.h"
#include "node/replica/frame_follower.h"
#include "node/replica/game_loader.h"
#include "node/replica/history_fetcher.h"
#include "node/replica/input_tracer.h"
#include "node/replica/log_trimmer.h"
#include "node/replica/match_runner.h"
#include "node/replica/primary_pipeline.h"
#include "node/replica/standby_batch.h"
#include "replication/replica.h"

namespace tickwire {

struct MatchTask {
  enum class Kind : std::uint8_t { kNone, kPoll, kEncode, kRelease, kSimulate, kTick, kTimeout };

  Kind kind = Kind::kNone;
  TimePoint due_time = kNever;
  // Among the tasks that are due, the one with the earliest priority time runs first. An encode
  // instead yields to overdue tasks until then; see TaskSelector.
  TimePoint priority_time = kNever;
};

// What a task did, for the load measurement.
struct TaskWork {
  Activity activity{};
  std::size_t unit_count = 0;
};

class HostedMatch final : private ReplicaHost {
 public:
  // An empty replica: follow with `load_game` or `create_match`. `get_worker_rank` serves
  // ReplicaHost::get_takeover_rank.
  HostedMatch(WorkerContext& context, ClientGateway& gateway, WorkerDirectory& directory,
              ArchiveManager& archives, MatchSpec spec,
              std::function<StandbyRank()> get_worker_rank);

  // Makes this a spare, which loads the game and waits for its seed.
  void load_game();
  // Makes this the first primary, which counts as loading from now on: follow with `load_match`.
  // `choose_start_time` staggers the match when it has been created.
  void create_match(std::uint64_t spec_hash, std::function<TimePoint()> choose_start_time);
  // Loads and starts the game of the first primary, unless its creation has failed meanwhile.
  void load_match();
  // Calls `callback` with the outcome of the creation. Requires `is_primary`.
  void await_creation(Callback<HostReplicaResponse> callback);
  // True if this primary has created the match, or is creating it.
  [[nodiscard]] bool is_creator() const {
    return is_primary() && spec_.identity.incarnation == id_;
  }

  [[nodiscard]] const MatchTask& get_next_task() const { return next_task_; }
  // Requires that the next task is due.
  std::optional<TaskWork> run_next_task();
  // Returns when the replica of a primary is due to send a heartbeat, or kNever.
  [[nodiscard]] TimePoint get_heartbeat_time() const { return heartbeat_time_; }
  // Sends it ahead of the next task. Requires that `get_heartbeat_time` has passed.
  void send_heartbeat();
  // Call when a task that has simulated a tick is over, with the context's time advanced past it.
  void record_simulation_end();
  // True once the worker may destroy this object.
  [[nodiscard]] bool is_done() const;

  // Returns false if `message` is malformed.
  bool handle_message(const Peer& source, ByteSpan message);
  void handle_replica_gone(ReplicaId id);
  void handle_worker_gone(WorkerId id);
  void handle_durable_records(std::uint64_t durable_record_count);
  void refresh_record() { replica_.refresh_record(context_.get_now()); }
  void set_leaving(bool is_leaving);
  void request_handover(const HandoverRequest& request);
  void set_rank(StandbyRank rank) { replica_.set_rank(rank); }
  void set_snapshot_rate_limit(int snapshots_per_second);
  void set_seeder_machine(std::string machine) { seeder_machine_ = std::move(machine); }
  // `worker` has an archive file of this match, with events that this replica may lack.
  void add_history_source(const WorkerEndpoint& worker);
  void handle_background_crash(std::uint64_t task_id);
  // These three may run in a signal handler.
  void send_crash_notice();
  void send_stall_notice();
  void send_exit_notice() { replica_.send_exit_notice(); }

  // Returns the runner if this is a primary whose ticks have recently been replicated, so that it
  // may answer for the match.
  MatchRunner* find_leading_runner();
  // Null before the seed and after the end.
  ReplicaEvents* find_events() { return runner_ && !is_closed_ ? &runner_->get_events() : nullptr; }
  [[nodiscard]] ReplicaId get_id() const { return id_; }
  [[nodiscard]] const MatchSpec& get_spec() const { return spec_; }
  [[nodiscard]] const Replica& get_replica() const { return replica_; }
  // The seeder's, until this replica knows a configuration.
  [[nodiscard]] std::string_view get_primary_machine() const {
    return replica_.get_revision() == 0 ? seeder_machine_
                                        : replica_.get_config().primary.worker.machine;
  }
  // True for a primary, and while the match is being created.
  [[nodiscard]] bool is_primary() const;
  [[nodiscard]] bool is_standby_with_all_clients() const;
  // False once the match is over or goes on without this replica.
  [[nodiscard]] bool is_active() const;
  // True if this replica runs the game. A standby on state frames does not.
  [[nodiscard]] bool is_simulating() const {
    return is_primary() || (runner_ && runner_->is_simulating());
  }
  // The match's sessions as this replica knows them, in any role.
  [[nodiscard]] std::size_t count_replicated_sessions() const;
  // The spectators among those sessions.
  [[nodiscard]] std::size_t count_spectator_sessions() const;
  // The time since tick 0 was scheduled, or 0 until the match has been created.
  [[nodiscard]] Duration get_age() const;
  [[nodiscard]] int get_snapshot_rate_limit() const { return snapshot_rate_limit_; }

 private:
  // ReplicaHost.
  void send_message(const ReplicaEndpoint& destination, ByteSpan message) override;
  void find_standby(const StandbyRequest& request, StandbyCallback callback) override;
  void create_seed(ReplicaId spare_id) override;
  void load_seed(Bytes seed, Tick tick) override;
  void handle_hints(ByteSpan hints, Tick tick) override;
  void schedule_poll() override;
  void report_event(ReplicaEventKind kind, std::string_view detail) override;
  void report_proposal(const MatchConfig& proposal, std::string_view detail) override;
  EntropySource& get_entropy() override { return context_.io.get_entropy(); }
  StandbyRank get_takeover_rank() override { return get_worker_rank_(); }
  bool has_local_queue() override { return context_.peer_delay.has_queue(context_.get_now()); }
  Term get_last_frame_term() override;
  Duration get_zone_search_interval() override;
  Connectivity get_connectivity() override;
  WallTime get_wall_time() override { return context_.io.get_wall_time(); }
  Duration measure_send_delay() override { return context_.io.read_clock() - context_.get_now(); }

  void start_runner(LoadedMatch loaded);
  void start_history_fetch();
  void report_node_event(NodeEventKind kind, std::string detail,
                         std::vector<ReplicaId> replica_ids = {});

  // Acts on the replica's state, after every call into it.
  void poll_replica();
  void finish_creation();
  void journal_new_frames();
  void update_replica_list();
  void handle_crash_notice(ByteSpan notice, bool is_late);
  void handle_former_primary_notices(bool is_new_term);
  void send_execution_notice();
  Status run_primary_tick();
  void close();
  void close_discarded_log();
  void select_next_task();
  [[nodiscard]] bool has_unsimulated_frame() const;

  void abort_on_error(const Status& status);

  WorkerContext& context_;
  ClientGateway& gateway_;
  WorkerDirectory& directory_;
  ArchiveManager& archives_;
  std::function<StandbyRank()> get_worker_rank_;
  MatchTask next_task_;
  TimePoint heartbeat_time_ = kNever;
  ReplicaId id_;
  MatchSpec spec_;
  Replica replica_;
  GameLoader loader_{context_, spec_};
  GameLoader seed_loader_{context_, spec_};           // The seed may arrive while the game loads.
  std::optional<MatchSetup> unused_game_;             // From the end of `load_game` until the seed.
  std::map<ReplicaId, BackgroundHandle> seed_tasks_;  // Keyed by the spare's id.
  StandbyBatch batch_;
  std::unique_ptr<MatchRunner> runner_;  // From the seed on.
  // Both exist while there is a runner.
  std::optional<PrimaryPipeline> pipeline_;
  std::optional<FrameFollower> follower_;
  std::optional<LogTrimmer> trimmer_;              // From the seed until the close.
  std::optional<HistoryFetcher> history_fetcher_;  // Until the older events are durable.
  std::optional<FinalFrameFetcher> final_frame_fetcher_;
  std::optional<AbortVerifier> abort_verifier_;
  std::function<TimePoint()> choose_start_time_;  // Set during the creation.
  std::vector<Callback<HostReplicaResponse>> creation_callbacks_;
  bool has_load_failed_ = false;
  bool has_restore_crashed_ = false;
  CrashHistory crash_history_;
  InputTracer input_tracer_;
  std::string seeder_machine_;
  int snapshot_rate_limit_ = kMaxTickRate;

  Revision known_revision_ = 0;
  TimePoint simulation_time_;  // When the last tick or frame finished running.
  bool is_closed_ = false;
};

}  // namespace tickwire
