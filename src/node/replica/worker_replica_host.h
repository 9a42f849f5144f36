// Connects a Replica to the services of its worker, which are the same in each of its stages.
#pragma once

#include "node/outbox/outbox_writer.h"
#include "node/placement/replica_placer.h"
#include "node/sessions/client_gateway.h"
#include "node/voting/voter_table.h"
#include "node/voting/witness_placer.h"
#include "replication/replica_host.h"

namespace tickwire {

// The parts of a worker that all its replicas use.
struct ReplicaServices {
  WorkerContext& context;
  ClientGateway& gateway;
  VoterTable& voters;
  OutboxWriter& outbox;
  ReplicaPlacer& replica_placer;
  WitnessPlacer& witness_placer;
  std::function<StandbyRank()> get_takeover_rank;  // See ReplicaHost.
};

class WorkerReplicaHost : public ReplicaHost {
 public:
  void send_message(const ReplicaEndpoint& destination, ByteSpan message) override;
  void find_standby(const StandbyRequest& request, StandbyCallback callback) override;
  void find_witness(const WitnessRequest& request, WitnessCallback callback) override;
  ClusterLayout get_cluster_layout() override { return worker_.nodes->get_layout(spec_.build); }
  void register_match(const MatchRecord& record, RegistrationCallback callback) override;
  EntropySource& get_entropy() override { return worker_.io.get_entropy(); }
  StandbyRank get_takeover_rank() override { return services_.get_takeover_rank(); }
  TimePoint get_client_receive_time() override {
    return services_.gateway.get_session_receive_time();
  }
  TimePoint get_snapshot_acknowledgement_time() override {
    return services_.gateway.get_snapshot_acknowledgement_time();
  }
  bool has_slow_probes() override { return worker_.peer_delay.is_suspected(); }
  bool defers_events() override { return services_.gateway.is_highly_loaded(); }
  bool has_local_queue() override { return worker_.peer_delay.has_queue(worker_.get_now()); }
  bool is_starting_standbys() override {
    return worker_.get_now() < worker_.standby_start_end_time;
  }
  Duration get_timeout_extension() override {
    return worker_.stall_meter.get_timeout_extension(worker_.get_now());
  }
  bool try_start_seeding() override {
    return worker_.seeding_budget.try_acquire(worker_.get_now());
  }
  WallTime get_wall_time() override { return worker_.io.get_wall_time(); }
  Duration measure_send_delay() override { return worker_.io.read_clock() - worker_.get_now(); }

 protected:
  // Allocates the replica's id, whose voter must be created next. `services` must outlive the host.
  WorkerReplicaHost(const ReplicaServices& services, const ReplicaDescription& description);

  const ReplicaServices& services_;
  WorkerContext& worker_ = services_.context;
  const ReplicaId id_;
  const MatchSpec spec_;

 private:
  std::shared_ptr<void> lifetime_ = std::make_shared<bool>();  // Expires with this object.
};

}  // namespace tickwire
