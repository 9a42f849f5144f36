#include "node/worker/holder_search.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr Duration kQueryTimeout = 200ms;
// A dead worker stays registered for minutes, and must not delay every creation by kQueryTimeout.
constexpr Duration kSilentWorkerTimeout = 10ms;
constexpr std::size_t kMaxSilentWorkerCount = 256;

WorkerDirectory::Sample list_known_workers(const WorkerDirectory& directory) {
  WorkerDirectory::Sample workers = directory.list_workers_of_all_builds();
  for (const WorkerEndpoint& worker : directory.list_retained_workers()) {
    if (std::ranges::count(workers, worker.peer_address, &WorkerEndpoint::peer_address) == 0) {
      workers.push_back(worker);
    }
  }
  return workers;
}

}  // namespace

HolderSearch::HolderSearch(WorkerContext& context, WorkerDirectory& directory,
                           const MatchTable& matches, ArchiveManager& archives)
    : context_(context), directory_(directory), matches_(matches), archives_(archives) {
  context_.rpc.serve<FindPrimaryRequest>(
      [this](const FindPrimaryRequest& request,
             const Callback<FindPrimaryRequest::Response>& respond) {
        respond(find_local_holder(request.match_id));
      });
}

FindPrimaryRequest::Response HolderSearch::find_local_holder(const std::string& match_id) {
  const HostedMatch* const match = matches_.find_match(match_id);
  if (match != nullptr && match->get_replica().get_revision() != 0) {
    return match->get_replica().get_config().primary.worker;
  }
  if (context_.options.is_standalone || !archives_.has_usable_copy(match_id)) {
    return std::nullopt;
  }
  // The check restores the record, or removes a copy whose record has expired.
  archives_.handle_record_revision(match_id, 0);
  return context_.options.endpoint;
}

void HolderSearch::find_holder(const std::string& match_id,
                               const std::vector<ReplicaEndpoint>& members,
                               const HolderCallback& callback) {
  list_workers([=, this](WorkerDirectory::Sample workers) {
    for (const ReplicaEndpoint& member : members) {
      if (std::ranges::count(workers, member.worker.id, &WorkerEndpoint::id) == 0) {
        workers.push_back(member.worker);
      }
    }
    query_workers(match_id, workers, kQueryTimeout, callback);
  });
}

void HolderSearch::find_holder_before_creation(const std::string& match_id,
                                               const HolderCallback& callback) {
  list_workers([=, this](const WorkerDirectory::Sample& workers) {
    query_workers(match_id, workers, kSilentWorkerTimeout, callback);
  });
}

void HolderSearch::list_workers(const Callback<WorkerDirectory::Sample>& callback) {
  if (context_.options.is_standalone || directory_.is_sample_partial(context_.game.build)) {
    callback({});
  } else if (directory_.has_unexpired_sample(context_.game.build)) {
    callback(list_known_workers(directory_));
  } else {
    directory_.get_sample(context_.game.build, SampleAge::kUsable,
                          [this, callback](const WorkerDirectory::Sample&) {
                            callback(list_known_workers(directory_));
                          });
  }
}

// A restored store lists the ids of earlier runs, whose successors have the copies.
void HolderSearch::query_address(const std::string& match_id, WorkerEndpoint worker,
                                 TimePoint deadline,
                                 const Callback<Result<FindPrimaryRequest::Response>>& callback) {
  worker.id = context_.rpc.resolve_worker_id(worker.id);
  context_.rpc.call(worker, FindPrimaryRequest{match_id}, {deadline - context_.get_now()},
                    [=, this](const Result<FindPrimaryRequest::Response>& holder) {
                      if (holder.get_status().get_code() == StatusCode::kNotFound &&
                          context_.get_now() < deadline) {
                        query_address(match_id, worker, deadline, callback);
                      } else {
                        callback(holder);
                      }
                    });
}

void HolderSearch::query_workers(const std::string& match_id, WorkerDirectory::Sample workers,
                                 Duration silent_worker_timeout, const HolderCallback& callback) {
  std::erase_if(workers, [&](const WorkerEndpoint& worker) {
    return worker.id == context_.options.endpoint.id;
  });
  if (const auto holder = find_local_holder(match_id); holder || workers.empty()) {
    callback(holder);
    return;
  }
  if (silent_worker_ids_.size() > kMaxSilentWorkerCount) {
    silent_worker_ids_.clear();
  }
  const auto pending_ids = std::make_shared<std::set<WorkerId>>();
  const auto handle_answer = [pending_ids, callback](WorkerId id,
                                                     const FindPrimaryRequest::Response& holder) {
    if (!pending_ids->empty()) {
      pending_ids->erase(id);
      if (holder || pending_ids->empty()) {
        pending_ids->clear();
        callback(holder);
      }
    }
  };
  for (const WorkerEndpoint& worker : workers) {
    const WorkerId id = worker.id;
    pending_ids->insert(id);
    query_address(match_id, worker, context_.get_now() + kQueryTimeout,
                  [=, this](const Result<FindPrimaryRequest::Response>& holder) {
                    if (holder.is_ok()) {
                      silent_worker_ids_.erase(id);
                    } else {
                      silent_worker_ids_.insert(id);
                    }
                    handle_answer(id, holder.is_ok() ? *holder : std::nullopt);
                  });
    if (silent_worker_ids_.contains(id)) {
      context_.scheduler.run_after(silent_worker_timeout, [=] { handle_answer(id, std::nullopt); });
    }
  }
}

}  // namespace tickwire
