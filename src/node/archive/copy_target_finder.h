// Finds running workers, of any build, that accept copies of finished matches.
#pragma once

#include <memory>
#include <set>

#include "node/archive/evacuation_progress.h"
#include "node/control/worker_directory.h"

namespace tickwire {

// All requests share one search, which probes sample after sample in parallel until it has a target
// for each request or has probed every registered worker.
class CopyTargetFinder {
 public:
  using Filter = std::function<bool(const WorkerEndpoint&)>;

  CopyTargetFinder(WorkerContext& context, WorkerDirectory& directory, EvacuationProgress& progress)
      : context_(context), directory_(directory), progress_(progress) {}

  // Calls `callback` once, after returning, with a worker that passes `filter`, if there is one.
  void find_target(Filter filter, Callback<std::optional<WorkerEndpoint>> callback);
  // `worker` is not returned again until it has answered another probe.
  void remove_target(WorkerId worker) { targets_.erase(worker); }

 private:
  struct Target {
    WorkerEndpoint worker;
    TimePoint expiry_time;
  };
  struct Request {
    Filter filter;
    Callback<std::optional<WorkerEndpoint>> callback;
  };
  struct Search {
    std::set<WorkerId> probed_workers;
    std::size_t pending_probe_count = 0;
    bool is_exhausted = false;
  };
  using SearchPointer = std::shared_ptr<Search>;

  void start_round(const SearchPointer& search);
  void probe_workers(const SearchPointer& search, const std::string& build,
                     const WorkerDirectory::Sample& workers);
  void schedule_round(const SearchPointer& search);
  void answer_requests();
  [[nodiscard]] std::optional<WorkerEndpoint> draw_target(const Filter& filter) const;

  WorkerContext& context_;
  WorkerDirectory& directory_;
  EvacuationProgress& progress_;
  std::map<WorkerId, Target> targets_;
  std::vector<Request> requests_;
  SearchPointer search_;  // Null while there is no request.
  TimePoint next_search_time_ = TimePoint::min();
};

}  // namespace tickwire
