// The faults that a test injects into a real node.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "common/time.h"
#include "tickwire/status.h"

namespace tickwire {

// The default value injects nothing. The HTTP API stays reachable under every fault.
struct NodeFaults {
  // "Cluster" is the other nodes and etcd. With only its input dropped, a node's writes to etcd
  // commit, and it gets no answer.
  bool drops_cluster_input = false;
  bool drops_cluster_output = false;
  bool drops_client_input = false;
  bool drops_client_output = false;
  bool is_disk_full = false;     // Journal writes fail with ENOSPC.
  Duration fsync_delay{};        // Added to each fsync of the journal.
  Duration extra_tick_cost{};    // CPU time burnt per match tick of each replica.
  Duration wall_clock_offset{};  // Added to the wall clock.
  Duration peer_input_delay{};   // Half of the round trip to add between nodes.
  double peer_input_loss = 0;    // The share of datagrams from nodes that is lost, 0 to 1.
};

// A memory-mapped file that holds one NodeFaults. A change needs no socket and no disk write,
// reaches a paused node, and outlasts a restart. Thread-safe; each field changes atomically.
class FaultFile {
 public:
  // Creates the file, without faults, if it does not exist.
  static Result<std::unique_ptr<FaultFile>> open(const std::filesystem::path& path);
  FaultFile(const FaultFile&) = delete;
  FaultFile& operator=(const FaultFile&) = delete;
  ~FaultFile();

  void store(const NodeFaults& faults);
  [[nodiscard]] NodeFaults load() const;

 private:
  explicit FaultFile(std::atomic<std::uint64_t>* words) : words_(words) {}

  std::atomic<std::uint64_t>* words_;
};

// Returns no faults if `file` is null, as in a production node.
inline NodeFaults load_faults(const FaultFile* file) {
  return file == nullptr ? NodeFaults{} : file->load();
}

}  // namespace tickwire
