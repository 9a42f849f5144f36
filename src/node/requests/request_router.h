// Takes a backend request on any worker to where it can be answered: the match's primary, the
// configuration store, or placement.
#pragma once

#include <memory>

#include "node/control/worker_directory.h"
#include "node/worker/config_cache.h"
#include "node/worker/holder_search.h"
#include "node/worker/match_sweeper.h"

namespace tickwire {

class RequestRouter {
 public:
  RequestRouter(WorkerContext& context, WorkerDirectory& directory, const MatchTable& matches,
                ArchiveManager& archives, MatchSweeper& sweeper);

  void handle_request(std::uint64_t request_id, ControlRequest request);
  [[nodiscard]] bool is_idle() const { return operation_count_ == 0; }
  // From now on, a creation that waits for its game is answered with kUnavailable. It continues
  // on its primary, where a repeated request joins it. A request for a match whose absence is
  // uncertain gets the same answer.
  void stop_waiting_for_loads() { waits_for_loads_ = false; }
  // Tells the client gateway where a match runs. See MatchLocator.
  void locate_match(const std::string& match_id,
                    std::function<void(std::optional<MatchLocation>, TimePoint)> respond);

 private:
  struct Operation;
  using OperationPointer = std::shared_ptr<Operation>;

  void schedule_timeout(const OperationPointer& operation);
  void start_attempt(const OperationPointer& operation);
  void retry(const OperationPointer& operation, const Status& error);
  void finish(const OperationPointer& operation, ControlResponse response);
  void finish_or_retry(const OperationPointer& operation, ControlResponse response);

  void start_creation(const OperationPointer& operation);
  void create_match(const OperationPointer& operation, const Result<StoredConfig>& existing);
  void probe_silent_creators(const OperationPointer& operation);
  void place_primary(const OperationPointer& operation);
  void read_and_route(const OperationPointer& operation, bool has_cached_members);
  void schedule_token_hedge(const OperationPointer& operation);
  void query_all_workers(const OperationPointer& operation);
  void query_worker(const OperationPointer& operation, const WorkerEndpoint& worker);
  void route_request(const OperationPointer& operation, const Result<StoredConfig>& stored);
  void search_primary(const OperationPointer& operation, const Status& not_found);
  void call_replica(const OperationPointer& operation, const WorkerEndpoint& worker);
  void handle_replica_response(const OperationPointer& operation, const WorkerEndpoint& worker,
                               Result<std::optional<ControlResponse>> response);
  void serve_finished_match(const OperationPointer& operation, const StoredConfig& stored);

  WorkerContext& context_;
  WorkerDirectory& directory_;
  MatchSweeper& sweeper_;
  const MachineTraffic& machine_;
  ConfigCache configs_;
  HolderSearch holders_;
  std::size_t operation_count_ = 0;
  bool waits_for_loads_ = true;
};

}  // namespace tickwire
