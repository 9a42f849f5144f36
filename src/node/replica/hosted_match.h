// One replica on a worker. It hosts the replication protocol, and moves through the stages of its
// lifecycle: loading, active, and then closing or discarded.
#pragma once

#include <optional>
#include <variant>

#include "node/replica/active_stage.h"
#include "node/replica/closing_stage.h"
#include "node/replica/match_creation.h"
#include "node/replica/quorum_reads.h"
#include "node/replica/worker_replica_host.h"

namespace tickwire {

class HostedMatch final : private WorkerReplicaHost {
 public:
  // An empty replica: follow with `create_match` if `description.is_primary`, and otherwise with
  // `load_game`. `services` must outlive it.
  HostedMatch(const ReplicaServices& services, const ReplicaDescription& description);

  // Makes this a learner, which loads the game and waits for its initial checkpoint.
  void load_game();
  // Makes this the first primary, which counts as loading from now on: follow with `load_match`.
  // `choose_start_time` staggers the match when it has been created.
  void create_match(std::function<TimePoint()> choose_start_time);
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
  // See Replica::announce_transfer.
  void announce_transfer() { replica_.announce_transfer(worker_.get_now()); }
  // Call when a task that has simulated a tick is over, with the context's time advanced past it.
  void record_simulation_end();
  // True once the worker may destroy this object.
  [[nodiscard]] bool is_done() const;

  // Returns false if `message` is malformed.
  bool handle_message(const Peer& source, ByteSpan message);
  void handle_replica_gone(ReplicaId id);
  void handle_worker_gone(WorkerId id, WorkerId successor_id);
  void handle_durable_records(std::uint64_t durable_record_count);
  void set_draining(bool is_draining);
  void request_handover(const HandoverRequest& request);
  // For the backend. Does nothing except on a primary, or a standby that has lost its primary.
  void abort_match(std::string reason);
  // Passes true if this replica's record was still the newest at some time after this call.
  void confirm_record(Callback<bool> callback);
  void set_rank(StandbyRank rank) { replica_.set_rank(rank); }
  bool search_lighter_worker(double max_load) {
    return replica_.search_lighter_worker(max_load, worker_.get_now());
  }
  void assign_successor(SuccessorAssignment assignment) { replica_.assign_successor(assignment); }
  void set_snapshot_rate_limit(int snapshots_per_second);
  // `worker` has an outbox file of this match, with events that this replica may lack.
  void add_history_source(const WorkerEndpoint& worker);

  // Returns the runner if this is a primary whose ticks have recently been replicated, so that it
  // may answer for the match.
  MatchRunner* find_leading_runner();
  // Null before the initial checkpoint and after the end.
  ReplicaEvents* find_events();
  [[nodiscard]] std::optional<LevelOutcome> find_level_outcome(const LevelId& level) const {
    return runner_ ? runner_->get_game().find_level_outcome(level) : std::nullopt;
  }
  // Null before the initial checkpoint, and once this replica is discarded.
  [[nodiscard]] const Match* find_match() const {
    return runner_ ? &runner_->get_match() : nullptr;
  }
  [[nodiscard]] ReplicaId get_id() const { return id_; }
  [[nodiscard]] const MatchSpec& get_spec() const { return spec_; }
  // An `incarnation` of 0 matches any.
  [[nodiscard]] bool is_replica_of(std::string_view match_id, Incarnation incarnation) const {
    return spec_.match_id == match_id &&
           (incarnation == 0 || spec_.identity.incarnation == incarnation);
  }
  [[nodiscard]] const Replica& get_replica() const { return replica_; }
  // The seeder's, until this replica knows a configuration.
  [[nodiscard]] std::string_view get_primary_machine() const {
    return replica_.get_revision() == 0 ? seeder_machine_
                                        : replica_.get_config().primary.worker.machine;
  }
  // True for a primary, and while the match is being created.
  [[nodiscard]] bool is_primary() const;
  [[nodiscard]] bool is_registration_overdue() const {
    return creation_ && creation_->is_registration_overdue();
  }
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
  // Until the initial checkpoint has been loaded.
  struct LoadingStage {
    std::unique_ptr<GameInstance> unused_game;  // From the end of `loader_`'s load on.
  };
  struct DiscardedStage {};

  // The callbacks of ReplicaHost that depend on the stage.
  bool request_checkpoint_state() override { return runner_->get_game().request_saved_state(); }
  void create_initial_checkpoint(ReplicaId learner_id) override;
  void load_initial_checkpoint(Bytes checkpoint, Tick tick) override;
  void handle_hints(ByteSpan hints, Tick tick) override;
  void schedule_poll() override;
  void report_event(ReplicaEventKind kind, std::string_view detail) override;
  void report_proposal(const MatchConfig& proposal, std::string_view detail) override;
  Term get_last_frame_term() override;
  bool is_abandoned() override;
  bool reaches_most_clients() override;
  Connectivity get_connectivity() override;

  void load_reserve_game();
  void pass_loaded_game(LoadedGame game);
  void start_active_stage(LoadedMatch loaded, std::unique_ptr<GameInstance> started_game = nullptr);
  void close();
  void write_outbox_file(ActiveStage& active);
  ActiveStage* find_active_stage() { return std::get_if<ActiveStage>(&stage_); }
  [[nodiscard]] bool is_closed() const;

  // Other matches have evicted this one from the cache since its last tick.
  void prefetch_state() const;
  // Acts on the replica's state, after every call into it.
  void poll_replica();
  void select_next_task();

  MatchTask next_task_;
  TimePoint heartbeat_time_ = kNever;
  std::string seeder_machine_;
  std::shared_ptr<Voter> voter_;
  Replica replica_;
  ReplicaContext context_{worker_, id_, spec_, replica_, [this] { poll_replica(); }};
  QuorumReads quorum_reads_{replica_, worker_.options.failure_timeout};
  GameLoader loader_{worker_, spec_};
  GameLoader start_loader_{worker_, spec_};  // The reserve instance may load meanwhile.
  GameLoader checkpoint_loader_{worker_,
                                spec_};  // The initial checkpoint may arrive while the game loads.
  std::unique_ptr<MatchRunner> runner_;  // In the active and closing stages.
  std::variant<LoadingStage, ActiveStage, ClosingStage, DiscardedStage> stage_;
  // On the first primary. It overlaps the active stage, which seeds the first standbys.
  std::optional<MatchCreation> creation_;
  TimePoint reserve_load_time_ = kNever;  // Only until the first instance has started.
  int snapshot_rate_limit_ = kMaxTickRate;
};

}  // namespace tickwire
