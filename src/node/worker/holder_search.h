// Asks other workers whether they have a match for which the store has no record. Their answers do
// not depend on the store, so they also hold before any worker has noticed a restore.
#pragma once

#include <set>

#include "node/worker/match_table.h"

namespace tickwire {

// Asks a worker for the primary of a running match of which it hosts a member. A worker that has
// only an archive copy of the match names itself.
struct FindPrimaryRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kFindPrimary;
  using Response = std::optional<WorkerEndpoint>;
  std::string match_id;
  TICKWIRE_FIELDS(match_id)
};

class HolderSearch {
 public:
  using HolderCallback = Callback<const FindPrimaryRequest::Response&>;

  // Also serves FindPrimaryRequest.
  HolderSearch(WorkerContext& context, WorkerDirectory& directory, const MatchTable& matches,
               ArchiveManager& archives);

  // Asks this worker, `members`, and all workers if one sample covers this build. Calls `callback`
  // once, with the first worker that an answer names, possibly before returning.
  void find_holder(const std::string& match_id, const std::vector<ReplicaEndpoint>& members,
                   const HolderCallback& callback);
  // The same, with a shorter timeout for workers that did not answer their last query.
  void find_holder_before_creation(const std::string& match_id, const HolderCallback& callback);

 private:
  FindPrimaryRequest::Response find_local_holder(const std::string& match_id);
  void list_workers(const Callback<WorkerDirectory::Sample>& callback);
  void query_address(const std::string& match_id, WorkerEndpoint worker, TimePoint deadline,
                     const Callback<Result<FindPrimaryRequest::Response>>& callback);
  void query_workers(const std::string& match_id, WorkerDirectory::Sample workers,
                     Duration silent_worker_timeout, const HolderCallback& callback);

  WorkerContext& context_;
  WorkerDirectory& directory_;
  const MatchTable& matches_;
  ArchiveManager& archives_;
  std::set<WorkerId> silent_worker_ids_;
};

}  // namespace tickwire
