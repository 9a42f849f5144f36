#include "node/worker/phase_verifier.h"

#include "node/control/replica_probe.h"
#include "node/worker/holder_search.h"

namespace tickwire {
namespace {

// Their sum is below the timeout of the call that asks for the token.
constexpr Duration kProbeDelay = 30ms;
constexpr Duration kProbeTimeout = 120ms;
constexpr Duration kMemberAnswerTimeout = 10ms;  // Starts when most machines have answered.

}  // namespace

void PhaseVerifier::verify_running(const std::string& match_id, const MatchConfig& config,
                                   Callback<bool> callback) {
  const auto pending = std::make_shared<Callback<bool>>(std::move(callback));
  const auto finish_once = [pending](bool is_running) {
    if (*pending) {
      std::exchange(*pending, nullptr)(is_running);
    }
  };
  configs_.read_config(match_id, [finish_once](const Result<StoredConfig>& stored) {
    if (stored.is_ok()) {
      finish_once(stored->config.phase == MatchPhase::kRunning);
    }
  });
  context_.scheduler.run_after(kProbeDelay, [=, this] {
    if (!*pending) {
      return;
    }
    if (config.primary.worker.id == context_.options.endpoint.id) {
      probe_standbys(match_id, config.standbys, finish_once);
    } else {
      probe_machines(get_members(config), finish_once);
    }
  });
}

void PhaseVerifier::probe_standbys(const std::string& match_id,
                                   const std::vector<ReplicaEndpoint>& standbys,
                                   const Callback<bool>& callback) {
  const auto pending_count = std::make_shared<std::size_t>(standbys.size());
  const auto handle_answer = [=, this](const Result<FindPrimaryRequest::Response>& primary) {
    if (primary.is_ok() && primary->has_value() && (*primary)->id == context_.options.endpoint.id &&
        --*pending_count == 0) {
      callback(true);
    }
  };
  for (const ReplicaEndpoint& standby : standbys) {
    context_.rpc.call(standby.worker, FindPrimaryRequest{match_id}, {kProbeTimeout}, handle_answer);
  }
  context_.scheduler.run_after(kProbeTimeout, [callback] { callback(false); });
}

void PhaseVerifier::probe_machines(const std::vector<ReplicaEndpoint>& members,
                                   const Callback<bool>& callback) {
  std::map<std::string, WorkerEndpoint> workers;  // By machine.
  for (const WorkerEndpoint& worker : directory_.list_cached_workers(context_.game.build)) {
    workers[worker.machine] = worker;
  }
  for (const ReplicaEndpoint& member : members) {
    workers[member.worker.machine] = member.worker;
  }
  struct Counts {
    std::size_t answer_count = 0;
    std::size_t timeout_count = 0;
  };
  const auto handle_answer = [this, callback, counts = std::make_shared<Counts>(),
                              machine_count = workers.size()](const Result<bool>& answer) {
    if (answer.get_status().get_code() != StatusCode::kUnavailable) {
      if (++counts->answer_count == machine_count / 2 + 1) {
        context_.scheduler.run_after(kMemberAnswerTimeout, [callback] { callback(true); });
      }
    } else if (++counts->timeout_count == (machine_count + 1) / 2) {
      callback(false);
    }
  };
  for (const auto& [machine, worker] : workers) {
    const auto member = std::ranges::find(members, worker, &ReplicaEndpoint::worker);
    const ReplicaId member_id = member == members.end() ? 0 : member->id;
    context_.rpc.call(worker, FindReplicaRequest{member_id}, {kProbeTimeout},
                      [=](const Result<bool>& is_active) {
                        if (member_id != 0 && is_active.is_ok() && !*is_active) {
                          callback(false);
                        } else {
                          handle_answer(is_active);
                        }
                      });
  }
}

}  // namespace tickwire
