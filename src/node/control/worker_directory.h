// Finds other workers in the configuration store. Each worker reads only small random samples, so
// neither its memory nor its store traffic grows with the fleet.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "node/control/worker_record.h"
#include "node/control/zone_sampler.h"
#include "node/services/worker_context.h"
#include "replication/store/worker_suspicion.h"

namespace tickwire {

// How old a sample may be, from the oldest to the newest.
enum class SampleAge : std::uint8_t {
  kAny,  // The caller must not wait for the store. An expired sample is replaced for the next call.
  kUsable,   // Not expired.
  kRecent,   // Not expired, and not used for many placements.
  kCurrent,  // Includes a worker that has just started.
};

class WorkerDirectory {
 public:
  using Sample = std::vector<WorkerEndpoint>;
  using SamplesByBuild = std::map<std::string, Sample>;

  explicit WorkerDirectory(WorkerContext& context)
      : context_(context), start_time_(context.get_now()) {}

  // Calls `callback` once, after returning, with workers of `build` in random order: all of them in
  // a small cluster. Some may be dead. While the store is unavailable the last sample is reused.
  void get_sample(const std::string& build, SampleAge age, Callback<Sample> callback,
                  StorePriority priority = StorePriority::kInteractive);
  void expire_sample(const std::string& build);
  [[nodiscard]] bool has_unexpired_sample(const std::string& build) const;
  // Returns the last sample of `build`, which may be old or empty.
  [[nodiscard]] Sample list_cached_workers(const std::string& build) const;
  // The same, but empty if the build has too many workers for one sample.
  [[nodiscard]] Sample list_all_workers(const std::string& build) const;
  // Returns `list_all_workers` of this worker's build, and the last known workers of other builds.
  [[nodiscard]] Sample list_workers_of_all_builds() const;
  // True if `build` has too many workers for one sample.
  [[nodiscard]] bool is_sample_partial(const std::string& build) const;
  // Call when the store has lost keys. Retains the workers that were known before,
  // because later samples lack those that have not registered again.
  void retain_known_workers();
  // Returns those workers, for as long as a silent worker would have stayed registered.
  [[nodiscard]] Sample list_retained_workers() const;
  // True if they fill a sample, so that the build may have had more workers.
  [[nodiscard]] bool is_retained_sample_partial() const;
  ZoneSampler& get_zone_sampler() { return zone_sampler_; }
  // Returns a scan for a search of free capacity, or null if too many are running or one has just
  // found none.
  std::shared_ptr<WorkerScan> start_capacity_scan(const std::string& build);
  void record_failed_capacity_scan();
  // Returns the machines in the last sample of this worker's build, or 0 if there is none.
  [[nodiscard]] std::size_t count_sampled_machines() const;
  // Calls `callback` with a current sample of each build that has a registered worker.
  void sample_all_builds(Callback<SamplesByBuild> callback);
  // Calls `callback` with some workers of each build other than this worker's.
  void list_other_builds(Callback<Sample> callback);
  // Extrapolates from a sample of this worker's build.
  void estimate_worker_count(Callback<std::size_t> callback);
  // The same from the last sample, or 0 if there is none.
  [[nodiscard]] std::size_t estimate_cached_worker_count() const;
  // Reports the outcome of a call to `worker`. The records of one that has restarted, or stays
  // silent and does not veto, are deleted.
  void record_call_outcome(const std::string& build, WorkerId worker, StatusCode outcome);

 private:
  struct SampledWorker {
    WorkerEndpoint endpoint;
    StoreEntry entry;
  };
  struct BuildSample {
    std::vector<SampledWorker> workers;
    TimePoint read_time = TimePoint::min();
    TimePoint expiry_time = TimePoint::min();
    std::size_t use_count = 0;
    bool is_refreshing = false;
    StorePriority refresh_priority{};
    std::deque<Callback<Sample>> waiting_callbacks;
  };
  struct RemovedWorker {
    WorkerEndpoint endpoint;
    TimePoint removal_time;
  };

  void record_removed_workers(const BuildSample& sample, const std::vector<SampledWorker>& workers);
  void start_refresh(const std::string& build);
  void list_workers(const std::string& build, std::uint64_t position, const std::string& end_key,
                    std::vector<SampledWorker> workers, bool may_list_all_builds = true);
  void finish_refresh(const std::string& build, bool is_answered);
  void add_entries(const std::string& build, const std::vector<StoreEntry>& entries,
                   const std::string& end_key, std::vector<SampledWorker>& workers);
  void sample_builds_from(const std::string& first_key, SamplesByBuild samples,
                          Callback<SamplesByBuild> callback);
  static Sample list_endpoints(const BuildSample& sample);
  void deliver_sample(BuildSample& sample, Callback<Sample> callback);
  void delete_unless_vetoed(const SampledWorker& worker,
                            const std::shared_ptr<WorkerSuspicion>& suspicion, TimePoint deadline);
  void delete_records(const SampledWorker& worker);

  WorkerContext& context_;
  TimePoint start_time_;
  std::map<std::string, BuildSample> samples_;
  std::map<WorkerId, TimePoint> first_silence_times_;
  Sample other_build_workers_;
  // Sampled workers of this build that a later, complete sample lacked, and those of other builds
  // whose listing has been replaced.
  std::map<WorkerId, RemovedWorker> removed_workers_;
  Sample retained_workers_;
  TimePoint retention_end_time_ = TimePoint::min();
  ZoneSampler zone_sampler_{context_};
  std::vector<std::weak_ptr<WorkerScan>> capacity_scans_;
  TimePoint next_capacity_scan_time_ = TimePoint::min();
};

}  // namespace tickwire
