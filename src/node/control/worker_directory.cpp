#include "node/control/worker_directory.h"

#include <algorithm>
#include <set>

#include "node/control/worker_registration.h"

namespace tickwire {
namespace {

constexpr std::size_t kSampleSize = 32;
// A backend that sends all its requests to one node must still fill the whole fleet.
constexpr std::size_t kMaxUseCount = 8;
constexpr double kMaxWorkerCount = 100'000;
constexpr Duration kSampleLifetime = 10s;
constexpr Duration kCompleteSampleLifetime = 1s;
constexpr Duration kMaxCurrentAge = 50ms;
constexpr Duration kSilenceBeforeDeletion = 10min;
// A sample can show the loss of keys this long before the worker notices it.
constexpr Duration kRemovedWorkerLifetime = 30s;
constexpr Duration kSuspicionPollInterval = 250ms;
constexpr Duration kMaxSuspicionTime = 1min;
constexpr std::size_t kMaxSilentWorkerCount = 1024;
// These two bound the traffic that refused creations cause in a full fleet.
constexpr std::size_t kMaxCapacityScanCount = 4;
constexpr Duration kCapacityScanBackoff = 5s;

// std::shuffle differs between standard libraries, and the simulator must not.
void shuffle_workers(WorkerDirectory::Sample& workers, EntropySource& entropy) {
  Random random(entropy.draw_id());
  for (int index = static_cast<int>(workers.size()) - 1; index > 0; --index) {
    std::swap(workers[index], workers[random.draw_int(0, index)]);
  }
}

}  // namespace

void WorkerDirectory::get_sample(const std::string& build, SampleAge age, Callback<Sample> callback,
                                 StorePriority priority) {
  BuildSample& sample = samples_[build];
  const TimePoint now = context_.get_now();
  const bool is_partial = sample.workers.size() == kSampleSize;
  bool is_acceptable = now < sample.expiry_time;
  if (age == SampleAge::kRecent) {
    is_acceptable &= !is_partial || sample.use_count < kMaxUseCount;
  } else if (age == SampleAge::kCurrent) {
    is_acceptable &= now - kMaxCurrentAge < sample.read_time;
  }
  if (is_acceptable || (age == SampleAge::kAny && !sample.workers.empty())) {
    deliver_sample(sample, std::move(callback));
    // No caller waits for this refresh, so it must not delay the writes of a failover.
    priority = std::max(priority, StorePriority::kInteractive);
  } else {
    sample.waiting_callbacks.push_back(std::move(callback));
  }
  // A caller does not wait for a less urgent refresh, which may be paused or repeated only slowly.
  const bool has_higher_priority = priority < sample.refresh_priority;
  sample.refresh_priority =
      sample.is_refreshing ? std::min(sample.refresh_priority, priority) : priority;
  if (!is_acceptable && (!sample.is_refreshing || has_higher_priority)) {
    start_refresh(build);
  }
}

bool WorkerDirectory::has_unexpired_sample(const std::string& build) const {
  const auto sample = samples_.find(build);
  return sample != samples_.end() && context_.get_now() < sample->second.expiry_time;
}

void WorkerDirectory::expire_sample(const std::string& build) {
  if (const auto sample = samples_.find(build); sample != samples_.end()) {
    sample->second.expiry_time = context_.get_now();
  }
}

// A small cluster is listed from its start, which takes one request instead of two. In a large one,
// each sample continues the last, so that this worker's samples cover the fleet evenly.
void WorkerDirectory::start_refresh(const std::string& build) {
  BuildSample& sample = samples_[build];
  sample.is_refreshing = true;
  std::uint64_t position = 0;
  if (sample.workers.empty()) {
    position = context_.io.get_entropy().draw_id();
  } else if (sample.workers.size() == kSampleSize) {
    position = parse_worker_position(sample.workers.back().entry.key) + 1;
  }
  list_workers(build, position, WorkerKeyRange::of_build(build).make_end_key(), {});
}

void WorkerDirectory::list_workers(const std::string& build, std::uint64_t position,
                                   const std::string& end_key, std::vector<SampledWorker> workers,
                                   bool may_list_all_builds) {
  const auto range = WorkerKeyRange::of_build(build);
  // In a small cluster, the same request finds the workers of other builds.
  const bool lists_all_builds = may_list_all_builds && position == 0 &&
                                build == context_.game.build && !is_sample_partial(build);
  StoreRequest request{
      .kind = StoreRequest::Kind::kList,
      .key = lists_all_builds ? std::string(kWorkerKeyPrefix) : range.make_key(position),
      .range_end = lists_all_builds ? std::string(kWorkerKeyRangeEnd) : end_key,
      .limit = lists_all_builds ? kSampleSize : kSampleSize - workers.size(),
      .priority = samples_[build].refresh_priority};
  context_.store.submit(std::move(request), [=, this](const StoreResponse& response,
                                                      TimePoint now) mutable {
    if (lists_all_builds && response.is_answered) {
      for (const WorkerEndpoint& worker : std::exchange(other_build_workers_, {})) {
        removed_workers_[worker.id] = {worker, now};
      }
    }
    const std::size_t earlier_count = workers.size();
    add_entries(build, response.entries, end_key, workers);
    if (lists_all_builds && response.entries.size() == kSampleSize &&
        !other_build_workers_.empty()) {
      workers.resize(earlier_count);  // The other builds may have displaced workers of this one.
      list_workers(build, 0, end_key, std::move(workers), /*may_list_all_builds=*/false);
      return;
    }
    const bool is_partial = workers.size() == kSampleSize;
    if (response.is_answered && !is_partial && position != 0) {
      list_workers(build, 0, range.make_key(position), std::move(workers));  // Wraps around.
      return;
    }
    BuildSample& sample = samples_[build];
    if (response.is_answered) {
      if (!is_partial && build == context_.game.build) {
        record_removed_workers(sample, workers);
      }
      sample.workers = std::move(workers);
      if (is_partial && position == 0 && end_key == range.make_end_key()) {
        // The cluster has grown, and every worker would have this sample.
        list_workers(build, context_.io.get_entropy().draw_id(), end_key, {});
        return;
      }
      // Workers that start together must not keep the samples that they took before the others had
      // registered.
      sample.expiry_time = now + std::clamp(now - start_time_, kMaxCurrentAge,
                                            is_partial ? kSampleLifetime : kCompleteSampleLifetime);
      sample.read_time = now;
      sample.use_count = 0;
    } else if (sample.workers.empty()) {
      sample.workers = std::move(workers);  // Those before the wrap-around, if any.
    }
    finish_refresh(build, response.is_answered);
  });
}

void WorkerDirectory::add_entries(const std::string& build, const std::vector<StoreEntry>& entries,
                                  const std::string& end_key, std::vector<SampledWorker>& workers) {
  for (const StoreEntry& entry : entries) {
    Result<WorkerRecord> record = parse_worker_record(entry.value);
    if (record.is_ok() && record->build != build && other_build_workers_.size() < kSampleSize) {
      other_build_workers_.push_back(std::move(record->endpoint));
    } else if (record.is_ok() && record->build == build && entry.key < end_key &&
               workers.size() < kSampleSize) {
      workers.push_back({std::move(record->endpoint), entry});
    }
  }
}

void WorkerDirectory::finish_refresh(const std::string& build, bool is_answered) {
  BuildSample& sample = samples_[build];
  sample.is_refreshing = false;
  for (; !sample.waiting_callbacks.empty(); sample.waiting_callbacks.pop_front()) {
    if (is_answered && sample.workers.size() == kSampleSize && sample.use_count == kMaxUseCount) {
      start_refresh(build);
      return;
    }
    deliver_sample(sample, std::move(sample.waiting_callbacks.front()));
  }
  if (sample.workers.empty()) {
    samples_.erase(build);
  }
}

WorkerDirectory::Sample WorkerDirectory::list_endpoints(const BuildSample& sample) {
  Sample endpoints;
  for (const SampledWorker& worker : sample.workers) {
    endpoints.push_back(worker.endpoint);
  }
  return endpoints;
}

WorkerDirectory::Sample WorkerDirectory::list_cached_workers(const std::string& build) const {
  const auto sample = samples_.find(build);
  return sample == samples_.end() ? Sample() : list_endpoints(sample->second);
}

WorkerDirectory::Sample WorkerDirectory::list_all_workers(const std::string& build) const {
  return is_sample_partial(build) ? Sample() : list_cached_workers(build);
}

WorkerDirectory::Sample WorkerDirectory::list_workers_of_all_builds() const {
  Sample workers = list_all_workers(context_.game.build);
  workers.insert(workers.end(), other_build_workers_.begin(), other_build_workers_.end());
  return workers;
}

bool WorkerDirectory::is_sample_partial(const std::string& build) const {
  const auto sample = samples_.find(build);
  return sample != samples_.end() && sample->second.workers.size() == kSampleSize;
}

void WorkerDirectory::record_removed_workers(const BuildSample& sample,
                                             const std::vector<SampledWorker>& workers) {
  const TimePoint now = context_.get_now();
  std::erase_if(removed_workers_, [&](const auto& entry) {
    return now >= entry.second.removal_time + kRemovedWorkerLifetime;
  });
  for (const SampledWorker& previous : sample.workers) {
    if (std::ranges::none_of(workers, [&](const SampledWorker& worker) {
          return worker.entry.key == previous.entry.key;
        })) {
      removed_workers_[previous.endpoint.id] = {previous.endpoint, now};
    }
  }
}

void WorkerDirectory::retain_known_workers() {
  // Those of an earlier loss may still be unregistered.
  Sample further_workers = list_retained_workers();
  further_workers.insert(further_workers.begin(), other_build_workers_.begin(),
                         other_build_workers_.end());
  retained_workers_ = list_cached_workers(context_.game.build);
  retention_end_time_ = context_.get_now() + kSilenceBeforeDeletion;
  for (const auto& [id, worker] : removed_workers_) {
    if (context_.get_now() < worker.removal_time + kRemovedWorkerLifetime &&
        std::ranges::count(retained_workers_, id, &WorkerEndpoint::id) == 0) {
      retained_workers_.push_back(worker.endpoint);
    }
  }
  for (const WorkerEndpoint& worker : further_workers) {
    if (!is_retained_sample_partial() && std::ranges::count(retained_workers_, worker.peer_address,
                                                            &WorkerEndpoint::peer_address) == 0) {
      retained_workers_.push_back(worker);
    }
  }
}

WorkerDirectory::Sample WorkerDirectory::list_retained_workers() const {
  return context_.get_now() < retention_end_time_ ? retained_workers_ : Sample();
}

bool WorkerDirectory::is_retained_sample_partial() const {
  return retained_workers_.size() >= kSampleSize;
}

std::shared_ptr<WorkerScan> WorkerDirectory::start_capacity_scan(const std::string& build) {
  std::erase_if(capacity_scans_, [](const auto& scan) { return scan.expired(); });
  if (capacity_scans_.size() >= kMaxCapacityScanCount ||
      context_.get_now() < next_capacity_scan_time_) {
    return nullptr;
  }
  auto scan = std::make_shared<WorkerScan>(context_, build);
  capacity_scans_.push_back(scan);
  return scan;
}

void WorkerDirectory::record_failed_capacity_scan() {
  next_capacity_scan_time_ = context_.get_now() + kCapacityScanBackoff;
}

std::size_t WorkerDirectory::count_sampled_machines() const {
  std::set<std::string_view> machines;
  if (const auto sample = samples_.find(context_.game.build); sample != samples_.end()) {
    for (const SampledWorker& worker : sample->second.workers) {
      machines.insert(worker.endpoint.machine);
    }
  }
  return machines.size();
}

void WorkerDirectory::deliver_sample(BuildSample& sample, Callback<Sample> callback) {
  ++sample.use_count;
  Sample endpoints = list_endpoints(sample);
  shuffle_workers(endpoints, context_.io.get_entropy());
  context_.scheduler.run_after(
      0s, [endpoints = std::move(endpoints), callback = std::move(callback)]() mutable {
        callback(std::move(endpoints));
      });
}

void WorkerDirectory::sample_all_builds(Callback<SamplesByBuild> callback) {
  get_sample(
      context_.game.build, SampleAge::kCurrent,
      [this, callback = std::move(callback)](Sample workers) {
        sample_builds_from(std::string(kWorkerKeyPrefix),
                           {{context_.game.build, std::move(workers)}}, callback);
      },
      StorePriority::kBackground);
}

// Reads one key per build, so that the records of a retired build cannot hide another build. Skips
// the builds that `samples` already has.
void WorkerDirectory::sample_builds_from(const std::string& first_key, SamplesByBuild samples,
                                         Callback<SamplesByBuild> callback) {
  context_.store.submit(
      {.kind = StoreRequest::Kind::kList,
       .key = first_key,
       .range_end = std::string(kWorkerKeyRangeEnd),
       .limit = 1,
       .priority = StorePriority::kBackground},
      [this, samples = std::move(samples), callback = std::move(callback)](
          const StoreResponse& response, TimePoint) mutable {
        if (response.entries.empty()) {
          callback(std::move(samples));
          return;
        }
        const std::string next_key = response.entries.front().key + '\0';
        const Result<WorkerRecord> record = parse_worker_record(response.entries.front().value);
        if (!record.is_ok()) {
          sample_builds_from(next_key, std::move(samples), std::move(callback));
          return;
        }
        const std::string end_key =
            std::max(next_key, WorkerKeyRange::of_build(record->build).make_end_key());
        if (samples.contains(record->build)) {
          sample_builds_from(end_key, std::move(samples), std::move(callback));
          return;
        }
        get_sample(
            record->build, SampleAge::kCurrent,
            [=, this, build = record->build](Sample workers) mutable {
              samples[build] = std::move(workers);
              sample_builds_from(end_key, std::move(samples), std::move(callback));
            },
            StorePriority::kBackground);
      });
}

void WorkerDirectory::list_other_builds(Callback<Sample> callback) {
  sample_builds_from(std::string(kWorkerKeyPrefix), {{context_.game.build, {}}},
                     [this, callback = std::move(callback)](const SamplesByBuild& samples) {
                       Sample workers;
                       for (const auto& [build, sample] : samples) {
                         workers.insert(workers.end(), sample.begin(), sample.end());
                       }
                       shuffle_workers(workers, context_.io.get_entropy());
                       callback(std::move(workers));
                     });
}

void WorkerDirectory::estimate_worker_count(Callback<std::size_t> callback) {
  get_sample(
      context_.game.build, SampleAge::kRecent,
      [this, callback = std::move(callback)](const Sample&) {
        callback(estimate_cached_worker_count());
      },
      StorePriority::kBackground);
}

std::size_t WorkerDirectory::estimate_cached_worker_count() const {
  const auto sample = samples_.find(context_.game.build);
  if (sample == samples_.end()) {
    return 0;
  }
  const std::vector<SampledWorker>& workers = sample->second.workers;
  if (workers.size() < kSampleSize) {
    return workers.size();
  }
  // The keys are uniformly distributed, and the sample is consecutive, modulo 2^64.
  const std::uint64_t span = parse_worker_position(workers.back().entry.key) -
                             parse_worker_position(workers.front().entry.key);
  return static_cast<std::size_t>(
      std::min(kSampleSize * 0x1p64 / (static_cast<double>(span) + 1), kMaxWorkerCount));
}

void WorkerDirectory::record_call_outcome(const std::string& build, WorkerId worker,
                                          StatusCode outcome) {
  if (outcome == StatusCode::kOk) {
    first_silence_times_.erase(worker);
    return;
  }
  if (first_silence_times_.size() >= kMaxSilentWorkerCount) {
    first_silence_times_.erase(first_silence_times_.begin());
  }
  const TimePoint now = context_.get_now();
  const TimePoint first_silence_time = first_silence_times_.try_emplace(worker, now).first->second;
  const auto sample = samples_.find(build);
  if (sample == samples_.end() ||
      (outcome != StatusCode::kNotFound && now - first_silence_time < kSilenceBeforeDeletion)) {
    return;
  }
  first_silence_times_.erase(worker);
  expire_sample(build);
  for (const SampledWorker& sampled : sample->second.workers) {
    if (sampled.endpoint.id == worker && outcome == StatusCode::kNotFound) {
      delete_records(sampled);
    } else if (sampled.endpoint.id == worker) {
      delete_unless_vetoed(sampled, std::make_shared<WorkerSuspicion>(context_.store),
                           now + kMaxSuspicionTime);
    }
  }
}

// The cause of the silence may be this worker's own link.
void WorkerDirectory::delete_unless_vetoed(const SampledWorker& worker,
                                           const std::shared_ptr<WorkerSuspicion>& suspicion,
                                           TimePoint deadline) {
  const WorkerSuspicion::Verdict verdict =
      suspicion->poll_verdict({&worker.endpoint.id, 1}, context_.get_now());
  if (verdict == WorkerSuspicion::Verdict::kConfirmed) {
    delete_records(worker);
  } else if (verdict == WorkerSuspicion::Verdict::kPending && context_.get_now() < deadline) {
    context_.scheduler.run_after(kSuspicionPollInterval,
                                 [=, this] { delete_unless_vetoed(worker, suspicion, deadline); });
  }
}

// Nothing else would find the key in its machine's range, so that one is deleted first.
void WorkerDirectory::delete_records(const SampledWorker& worker) {
  delete_machine_key(context_, worker.entry, StorePriority::kBackground,
                     [this, entry = worker.entry](const StoreResponse& response, TimePoint) {
                       if (response.is_answered) {
                         context_.store.submit(make_delete_request(entry));
                       }
                     });
}

}  // namespace tickwire
