// Carries the conditions of a test to a real node.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "runtime/process/node_conditions.h"
#include "tickwire/status.h"

namespace tickwire {

// A memory-mapped file that holds one NodeConditions. A change needs no socket and no disk write,
// reaches a paused node, and outlasts a restart. Thread-safe; each field changes atomically.
class FaultFile {
 public:
  // Creates the file, without faults, if it does not exist.
  static Result<std::unique_ptr<FaultFile>> open(const std::filesystem::path& path);
  FaultFile(const FaultFile&) = delete;
  FaultFile& operator=(const FaultFile&) = delete;
  ~FaultFile();

  void store(const NodeConditions& faults);
  [[nodiscard]] NodeConditions load() const;

 private:
  explicit FaultFile(std::atomic<std::uint64_t>* words) : words_(words) {}

  std::atomic<std::uint64_t>* words_;
};

// Returns no faults if `file` is null, as in a production node.
inline NodeConditions load_faults(const FaultFile* file) {
  return file == nullptr ? NodeConditions{} : file->load();
}

}  // namespace tickwire
