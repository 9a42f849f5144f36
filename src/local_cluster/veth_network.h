// Two private network namespaces, for servers and for players, joined by one veth link per node.
// Each side's CPU time covers only its own packets; on loopback, a sender does the receiver's work.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "local_cluster/network_namespace.h"

namespace tickwire {

// The node's end of a link.
struct VethLink {
  std::string device;
  std::string ip;
};

class VethNetwork {
 public:
  // The calling thread is in the servers' namespace, which has a loopback device, until it destroys
  // the result. Requires root, and the commands of iproute2 and ethtool.
  static Result<std::unique_ptr<VethNetwork>> create(std::filesystem::path log_file);

  // Adds a link with an MTU of 1,500. Kernel threads on `node_cores` and `player_cores` process the
  // packets that each end receives.
  Result<VethLink> add_link(std::size_t queue_count, const std::vector<int>& node_cores,
                            const std::vector<int>& player_cores);

  [[nodiscard]] const FileDescriptor& get_player_namespace() const { return player_namespace_; }
  // Sums over the kernel threads at the nodes' ends.
  [[nodiscard]] Duration get_receive_cpu_time() const;

 private:
  VethNetwork() = default;
  [[nodiscard]] Status run_script(const std::string& script) const;
  [[nodiscard]] Result<std::vector<pid_t>> start_device(const VethLink& end, Duration poll_interval,
                                                        const std::vector<int>& cores) const;

  std::filesystem::path log_file_;
  FileDescriptor player_namespace_;
  std::optional<NetworkNamespaceScope> server_scope_;
  std::size_t link_count_ = 0;
  std::vector<pid_t> receive_thread_pids_;
};

}  // namespace tickwire
