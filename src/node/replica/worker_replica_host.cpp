#include "node/replica/worker_replica_host.h"

#include "node/replica/match_creation.h"

namespace tickwire {
namespace {

MatchSpec make_spec(const ReplicaDescription& replica, ReplicaId id) {
  MatchSpec spec = replica.spec;
  if (replica.is_primary) {
    spec.identity = {.incarnation = id, .spec_hash = replica.spec_hash};
  }
  return spec;
}

}  // namespace

WorkerReplicaHost::WorkerReplicaHost(const ReplicaServices& services,
                                     const ReplicaDescription& description)
    : services_(services), id_(services.voters.allocate_id()), spec_(make_spec(description, id_)) {}

void WorkerReplicaHost::send_message(const ReplicaEndpoint& destination, ByteSpan message) {
  worker_.sender.send(to_peer(destination.worker), ReplicaMessage{id_, destination.id, message});
}

void WorkerReplicaHost::find_standby(const StandbyRequest& request, StandbyCallback callback) {
  services_.replica_placer.place_standby(
      spec_, request,
      [&worker = worker_, callback = std::move(callback)](const Result<ReplicaEndpoint>& standby) {
        callback(standby, worker.get_now());
      });
}

void WorkerReplicaHost::find_witness(const WitnessRequest& request, WitnessCallback callback) {
  services_.witness_placer.find_witness(
      spec_.match_id, request,
      [&worker = worker_, callback = std::move(callback)](const Result<VoterEndpoint>& witness) {
        callback(witness, worker.get_now());
      });
}

void WorkerReplicaHost::register_match(const MatchRecord& record, RegistrationCallback callback) {
  register_match_id(worker_, spec_.match_id, record, lifetime_, std::move(callback));
}

}  // namespace tickwire
