#include "node/control/worker_directory.h"

#include <xxhash.h>

#include <algorithm>
#include <cstdlib>

namespace tickwire {
namespace {

constexpr std::uint8_t kRecordFormatVersion = 1;
constexpr std::size_t kSampleSize = 32;
constexpr double kMaxWorkerCount = 100'000;
constexpr Duration kSampleLifetime = 10s;
constexpr Duration kRefreshDelay = 5s;
// In a small cluster, a node that has just started may be the only one that can take a replica.
constexpr Duration kCompleteSampleLifetime = 50ms;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 5s;
constexpr Duration kVerificationInterval = 60s;
constexpr Duration kSilenceBeforeDeletion = 10min;
constexpr std::size_t kMaxSilentWorkerCount = 1024;

std::uint64_t hash_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

// Within a build, keys are ordered by a hash, so a range from a random position is a random sample.
std::string make_key(std::string_view build, std::uint64_t position) {
  return fmt::format("{}{:016x}-{:016x}", kWorkerKeyPrefix, hash_text(build), position);
}

std::uint64_t get_position(const std::string& key) {
  return std::strtoull(key.substr(key.rfind('-') + 1).c_str(), nullptr, 16);
}

std::string make_end_key(std::string_view build) {
  return fmt::format("{}{:016x}.", kWorkerKeyPrefix, hash_text(build));
}

// std::shuffle differs between standard libraries, and the simulator must not.
void shuffle_workers(WorkerDirectory::Sample& workers, EntropySource& entropy) {
  Random random(entropy.draw_id());
  for (int index = static_cast<int>(workers.size()) - 1; index > 0; --index) {
    std::swap(workers[index], workers[random.draw_int(0, index)]);
  }
}

}  // namespace

std::string format_worker_record(const WorkerRecord& record) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_values(writer, kRecordFormatVersion, record);
  return std::string(to_string_view(bytes));
}

Result<WorkerRecord> parse_worker_record(std::string_view text) {
  ByteReader reader(to_byte_span(text));
  std::uint8_t version = 0;
  WorkerRecord record;
  read_values(reader, version, record);
  if (version != kRecordFormatVersion || !reader.is_complete()) {
    return make_error(StatusCode::kDataLoss,
                      "the worker record is malformed, or its format version ({}) is not {}",
                      version, kRecordFormatVersion);
  }
  return record;
}

WorkerDirectory::WorkerDirectory(WorkerContext& context)
    : context_(context),
      key_(
          make_key(context.game.build, hash_text(fmt::format("{}/{}", context.options.endpoint.node,
                                                             context.options.worker_index)))),
      record_(format_worker_record({context.options.endpoint, context.game.build})) {
  context_.scheduler.run_after(0s, [this] { verify_registration(); });
}

void WorkerDirectory::verify_registration() {
  if (is_deregistered_) {
    return;
  }
  context_.store.submit({.key = key_}, [this](const StoreResponse& response, TimePoint) {
    if (!response.is_answered) {
      retry_registration();
      return;
    }
    revision_ = response.entries.empty() ? 0 : response.entries.front().revision;
    if (revision_ != 0 && response.entries.front().value == record_) {
      is_registered_ = true;
      retry_delay_ = {};
      context_.scheduler.run_after(context_.draw_delay(kVerificationInterval),
                                   [this] { verify_registration(); });
    } else if (!is_deregistered_) {
      register_worker();
    }
  });
}

// The backoff keeps a fleet that starts all at once from saturating the store with retries.
void WorkerDirectory::retry_registration() {
  retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
  context_.scheduler.run_after(context_.draw_delay(retry_delay_),
                               [this] { verify_registration(); });
}

// The comparison keeps a late write of an earlier process from replacing this worker's record.
void WorkerDirectory::register_worker() {
  context_.store.submit({.kind = StoreRequest::Kind::kCompareAndSwap,
                         .key = key_,
                         .value = record_,
                         .expected_revision = revision_},
                        [this](const StoreResponse& response, TimePoint) {
                          if (response.is_answered) {
                            verify_registration();
                          } else {
                            retry_registration();
                          }
                        });
}

void WorkerDirectory::deregister(std::function<void()> callback) {
  is_deregistered_ = true;
  context_.store.submit(
      {.kind = StoreRequest::Kind::kCompareAndDelete, .key = key_, .expected_revision = revision_},
      [callback = std::move(callback)](const StoreResponse&, TimePoint) { callback(); });
}

void WorkerDirectory::get_sample(const std::string& build, Callback<Sample> callback,
                                 bool is_urgent) {
  BuildSample& sample = samples_[build];
  sample.waiting_callbacks.push_back(std::move(callback));
  const bool is_expired = context_.get_now() >= sample.expiry_time;
  // When a zone fails, the store must serve takeovers first. An old sample of a large fleet still
  // has enough live workers, so it is used at once and replaced later.
  const bool is_usable = !is_expired || sample.workers.size() == kSampleSize;
  if (is_usable || (is_urgent && !sample.workers.empty())) {
    context_.scheduler.run_after(0s, [this, build] { answer_callbacks(build); });
  }
  if (is_expired && !std::exchange(sample.is_refreshing, true)) {
    context_.scheduler.run_after(
        is_usable ? context_.draw_delay(kRefreshDelay) : 0s, [this, build] {
          list_workers(build, make_key(build, context_.io.get_entropy().draw_id()),
                       make_end_key(build), {});
        });
  }
}

void WorkerDirectory::list_workers(const std::string& build, const std::string& first_key,
                                   const std::string& end_key, std::vector<SampledWorker> workers) {
  StoreRequest request{.kind = StoreRequest::Kind::kList,
                       .key = first_key,
                       .range_end = end_key,
                       .limit = kSampleSize - workers.size()};
  context_.store.submit(std::move(request), [=, this](const StoreResponse& response,
                                                      TimePoint now) mutable {
    for (const StoreEntry& entry : response.entries) {
      if (Result<WorkerRecord> record = parse_worker_record(entry.value);
          record.is_ok() && record->build == build) {
        workers.push_back({std::move(record->endpoint), entry.key, entry.revision});
      }
    }
    if (response.is_answered) {
      if (workers.size() < kSampleSize && end_key == make_end_key(build)) {
        list_workers(build, make_key(build, 0), first_key, std::move(workers));  // Wraps around.
        return;
      }
      samples_[build].expiry_time =
          now + (workers.size() < kSampleSize ? kCompleteSampleLifetime : kSampleLifetime);
      samples_[build].workers = std::move(workers);
    } else if (samples_[build].workers.empty()) {
      samples_[build].workers = std::move(workers);  // Those before the wrap-around, if any.
    }
    samples_[build].is_refreshing = false;
    answer_callbacks(build);
  });
}

void WorkerDirectory::answer_callbacks(const std::string& build) {
  Sample endpoints;
  for (const SampledWorker& worker : samples_[build].workers) {
    endpoints.push_back(worker.endpoint);
  }
  const auto callbacks = std::exchange(samples_[build].waiting_callbacks, {});
  if (endpoints.empty() && !samples_[build].is_refreshing) {
    samples_.erase(build);
  }
  for (const Callback<Sample>& callback : callbacks) {
    shuffle_workers(endpoints, context_.io.get_entropy());
    callback(endpoints);
  }
}

void WorkerDirectory::list_other_builds(Callback<Sample> callback) {
  const auto list_range = [this](std::string first_key, std::string end_key,
                                 Callback<Sample> handle_sample) {
    context_.store.submit(
        {.kind = StoreRequest::Kind::kList,
         .key = std::move(first_key),
         .range_end = std::move(end_key),
         .limit = kSampleSize},
        [handle_sample = std::move(handle_sample)](const StoreResponse& response, TimePoint) {
          Sample workers;
          for (const StoreEntry& entry : response.entries) {
            if (Result<WorkerRecord> record = parse_worker_record(entry.value); record.is_ok()) {
              workers.push_back(std::move(record->endpoint));
            }
          }
          handle_sample(std::move(workers));
        });
  };
  const std::string& build = context_.game.build;
  list_range(make_end_key(build), std::string(kWorkerKeyRangeEnd),
             [=, this, callback = std::move(callback)](const Sample& later) {
               list_range(std::string(kWorkerKeyPrefix), make_key(build, 0),
                          [=, this](Sample workers) {
                            workers.insert(workers.end(), later.begin(), later.end());
                            shuffle_workers(workers, context_.io.get_entropy());
                            callback(std::move(workers));
                          });
             });
}

void WorkerDirectory::estimate_worker_count(Callback<std::size_t> callback) {
  get_sample(context_.game.build, [this, callback = std::move(callback)](const Sample& sample) {
    if (sample.size() < kSampleSize) {
      callback(sample.size());
      return;
    }
    // The keys are uniformly distributed, and the sample is consecutive, modulo 2^64.
    const std::vector<SampledWorker>& workers = samples_[context_.game.build].workers;
    const std::uint64_t span = get_position(workers.back().key) - get_position(workers.front().key);
    callback(static_cast<std::size_t>(
        std::min(kSampleSize * 0x1p64 / (static_cast<double>(span) + 1), kMaxWorkerCount)));
  });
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
  sample->second.expiry_time = now;
  for (const SampledWorker& sampled : sample->second.workers) {
    if (sampled.endpoint.id == worker) {
      context_.store.submit({.kind = StoreRequest::Kind::kCompareAndDelete,
                             .key = sampled.key,
                             .expected_revision = sampled.revision},
                            [](const StoreResponse&, TimePoint) {});
    }
  }
}

}  // namespace tickwire
