// The roles of a replica, and the transitions between them.
#pragma once

#include <variant>

#include "replication/checkpoint_transfer.h"
#include "replication/creation.h"
#include "replication/primary.h"
#include "replication/standby.h"

namespace tickwire::replication {

// Except for the arrival of the initial checkpoint and for timeouts of replicas that are not
// listed, a role changes only when the replica learns of a later revision of the configuration.
class RoleMachine : public VoterListener {
 public:
  RoleMachine(ReplicaOptions options, ReplicaHost& host, Voter& voter, TimePoint now);
  ~RoleMachine() override { state_.voter.set_listener(nullptr); }

  // Every input ends with a call of `update`, which acts on the changed state.
  void update(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const { return deadline_; }

  void start_creation(const RecordIdentity& identity, const Bytes& extension, TimePoint now);
  void finish_game_load(Status status, TimePoint now);
  void provide_initial_checkpoint(ReplicaId learner_id, Bytes checkpoint);
  void finish_checkpoint_load(Status status, TimePoint now);
  void handle_message(const WorkerEndpoint& worker, const ReplicaMessage& message, TimePoint now);
  void handle_voter_update(const VoterMessage* message, TimePoint now) override;
  // `successor` is nullptr if it is unknown.
  void handle_worker_gone(WorkerId id, const WorkerEndpoint* successor);
  // Marks the replicas that match `predicate` as gone.
  void handle_gone(const std::function<bool(const ReplicaEndpoint&)>& predicate);
  void send_stall_notice();

  [[nodiscard]] ReplicaRole get_role() const { return static_cast<ReplicaRole>(role_.index()); }
  [[nodiscard]] bool is_loading_game() const;
  // Both return nullptr in another role.
  [[nodiscard]] Primary* get_primary() { return std::get_if<Primary>(&role_); }
  [[nodiscard]] Standby* get_standby() { return std::get_if<Standby>(&role_); }
  [[nodiscard]] ReplicaState& get_state() { return state_; }
  [[nodiscard]] const Status& get_discard_reason() const { return discard_reason_; }
  [[nodiscard]] bool is_unresolved() const { return is_unresolved_; }

 private:
  struct Empty {
    CheckpointReceiver checkpoint;
    std::optional<Seeder> seeder;
    LogPosition initial_position;
    std::size_t checkpoint_bytes = 0;
    Status load_status;
    TimePoint timeout_time;
  };
  struct Finished {};
  struct Discarded {};

  void update_role(TimePoint now);
  void stop_if_unresolved(TimePoint now);
  // Returns nullptr unless the role is kEmpty and `sender` is the first seeder to contact it.
  Empty* accept_seeder(const ReplicaEndpoint& sender, Revision revision, TimePoint now);
  void send_learner_status(const ReplicaEndpoint& seeder);
  void handle_checkpoint_chunk(const ReplicaEndpoint& sender, Revision revision,
                               const CheckpointChunkMessage& chunk, TimePoint now);
  void handle_removal_notice(ReplicaId sender, Revision revision, TimePoint now);
  // Returns false if no role has a use for `message`.
  bool dispatch_to_role(const ReplicaEndpoint& sender, const ReplicaMessage& message,
                        TimePoint now);

  // Returns false unless the voter has a newer record that this replica can adopt.
  bool adopt_record(TimePoint now);
  void announce_config();
  void lead(const MatchConfig& previous, bool is_own_proposal, TimePoint now);
  void follow(const MatchConfig& previous, TimePoint now);
  void finish(bool is_own_proposal, TimePoint now);
  void discard(Status reason, TimePoint now);
  [[nodiscard]] bool may_be_listed_later();
  [[nodiscard]] bool is_final() const { return get_role() >= ReplicaRole::kFinished; }

  ReplicaState state_;
  StreamSet streams_;
  // In the order of ReplicaRole.
  std::variant<Empty, Creation, Standby, Primary, Finished, Discarded> role_;
  Status discard_reason_;
  bool was_listed_ = false;
  bool is_unresolved_ = false;
  TimePoint deadline_;
};

}  // namespace tickwire::replication
