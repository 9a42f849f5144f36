// Carries the conditions of a test to a real node.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "runtime/system/fault_injector.h"
#include "tickwire/status.h"

namespace tickwire {

// A memory-mapped file that holds one NodeConditions. A change needs no socket and no disk write,
// reaches a paused node, and outlasts a restart. Thread-safe; each field changes atomically.
class FaultFile final : public FaultInjector {
 public:
  // Creates the file, without faults, if it does not exist.
  static Result<std::unique_ptr<FaultFile>> open(const std::filesystem::path& path);
  FaultFile(const FaultFile&) = delete;
  FaultFile& operator=(const FaultFile&) = delete;
  ~FaultFile() override;

  void store(const NodeConditions& faults);
  [[nodiscard]] NodeConditions load() const override;
  FileResult create_faulty_file(const std::string& path,
                                const std::function<FileResult()>& create_file) const override;
  [[nodiscard]] std::unique_ptr<PeerInputFilter> create_peer_input_filter(
      std::uint64_t seed) const override;

 private:
  explicit FaultFile(std::atomic<std::uint64_t>* words) : words_(words) {}

  std::atomic<std::uint64_t>* words_;
};

}  // namespace tickwire
