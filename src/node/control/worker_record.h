// A worker's record in the configuration store, and the two keys that hold it.
#pragma once

#include <string>
#include <string_view>

#include "common/endpoints.h"
#include "tickwire/status.h"

namespace tickwire {

// The keys of all workers, by build, are in [kWorkerKeyPrefix, kWorkerKeyRangeEnd).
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

// The keys of a group of workers. They are ordered by position, a hash, so a range from a random
// position is a random sample.
class WorkerKeyRange {
 public:
  static WorkerKeyRange of_build(std::string_view build);
  static WorkerKeyRange of_machine(std::string_view machine);

  [[nodiscard]] std::string make_key(std::uint64_t position) const;
  [[nodiscard]] std::string make_end_key() const { return prefix_ + '.'; }

 private:
  explicit WorkerKeyRange(std::string prefix) : prefix_(std::move(prefix)) {}

  std::string prefix_;
};

// The same after a restart, so that a worker replaces its earlier record.
[[nodiscard]] std::uint64_t compute_worker_position(std::string_view node,
                                                    std::size_t worker_index);
[[nodiscard]] std::uint64_t parse_worker_position(const std::string& key);

}  // namespace tickwire
