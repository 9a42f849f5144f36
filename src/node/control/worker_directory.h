// The workers' records in the configuration store. Each worker reads only small random samples, so
// neither its memory nor its store traffic grows with the fleet.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "node/worker_context.h"

namespace tickwire {

// The keys of all workers are in [kWorkerKeyPrefix, kWorkerKeyRangeEnd).
inline constexpr std::string_view kWorkerKeyPrefix = "workers/";
inline constexpr std::string_view kWorkerKeyRangeEnd = "workers0";

struct WorkerRecord {
  WorkerEndpoint endpoint;
  std::string build;
  TICKWIRE_FIELDS(endpoint, build)
};

// Returns the stored form: a format version and the fields.
[[nodiscard]] std::string format_worker_record(const WorkerRecord& record);
Result<WorkerRecord> parse_worker_record(std::string_view text);

class WorkerDirectory {
 public:
  using Sample = std::vector<WorkerEndpoint>;

  // Registers this worker, and restores its record whenever it is found missing.
  explicit WorkerDirectory(WorkerContext& context);

  [[nodiscard]] bool is_registered() const { return is_registered_; }
  // Makes one attempt to delete this worker's record, and then calls `callback`.
  void deregister(std::function<void()> callback);

  // Calls `callback` once, after returning, with workers of `build` in random order: all of them in
  // a small cluster. Some may be dead. While the store is unavailable the last sample is reused.
  // If `is_urgent`, an expired sample is returned at once, and refreshed for the next call.
  void get_sample(const std::string& build, Callback<Sample> callback, bool is_urgent = false);
  // Calls `callback` with some workers of builds other than this worker's.
  void list_other_builds(Callback<Sample> callback);
  // Extrapolates from a sample of this worker's build.
  void estimate_worker_count(Callback<std::size_t> callback);
  // Reports the outcome of a call to `worker`. The record of one that has restarted, or stays
  // silent, is deleted.
  void record_call_outcome(const std::string& build, WorkerId worker, StatusCode outcome);

 private:
  struct SampledWorker {
    WorkerEndpoint endpoint;
    std::string key;
    Revision revision = 0;
  };
  struct BuildSample {
    std::vector<SampledWorker> workers;
    TimePoint expiry_time = TimePoint::min();
    bool is_refreshing = false;
    std::vector<Callback<Sample>> waiting_callbacks;
  };

  void verify_registration();
  void retry_registration();
  void register_worker();
  void list_workers(const std::string& build, const std::string& first_key,
                    const std::string& end_key, std::vector<SampledWorker> workers);
  void answer_callbacks(const std::string& build);

  WorkerContext& context_;
  std::string key_;
  std::string record_;
  Revision revision_ = 0;
  Duration retry_delay_{};
  bool is_registered_ = false;
  bool is_deregistered_ = false;
  std::map<std::string, BuildSample> samples_;
  std::map<WorkerId, TimePoint> first_silence_times_;
};

}  // namespace tickwire
