#include "node/worker/older_release_probe.h"

#include "node/archive/expiry_confirmer.h"
#include "node/control/replica_probe.h"

namespace tickwire {
namespace {

constexpr Duration kReleaseProbeTimeout = 500ms;

void probe_worker_release(Rpc& rpc, WorkerEndpoint worker,
                          const std::function<void()>& handle_detection, bool may_retry) {
  worker.id = rpc.resolve_worker_id(worker.id);
  const auto handle_wall_time = [handle_detection](const Result<WallTime>& time) {
    if (time.get_status().get_code() == StatusCode::kUnavailable) {
      handle_detection();
    }
  };
  const auto handle_answer = [=, &rpc](const Result<bool>& answer) {
    if (answer.is_ok()) {
      rpc.call(worker, ReadWallTimeRequest{}, {kReleaseProbeTimeout}, handle_wall_time);
    } else if (may_retry && answer.get_status().get_code() == StatusCode::kNotFound) {
      // A restored store lists the ids of earlier runs.
      probe_worker_release(rpc, worker, handle_detection, /*may_retry=*/false);
    }
  };
  rpc.call(worker, FindReplicaRequest{}, {kReleaseProbeTimeout}, handle_answer);
}

}  // namespace

void probe_older_release(WorkerContext& context, WorkerDirectory& directory,
                         const std::function<void()>& handle_detection) {
  directory.list_other_builds([&context, handle_detection](const WorkerDirectory::Sample& workers) {
    for (const WorkerEndpoint& worker : workers) {
      probe_worker_release(context.rpc, worker, handle_detection, /*may_retry=*/true);
    }
  });
}

}  // namespace tickwire
