// The workers of a machine share its network, whichever nodes they belong to. So the nodes of a
// machine tell each other directly how much they host, and pass the total on to their workers.
#pragma once

#include "node/directory/directory_messages.h"
#include "node/services/service_context.h"

namespace tickwire {

class MachineTraffic {
 public:
  // `context` is the control plane's, and must outlive this object.
  explicit MachineTraffic(ServiceContext& context);

  // Call when `context.nodes` has changed.
  void update_colocated_nodes();

 private:
  struct Report;
  struct ColocatedNode {
    WorkerEndpoint control_plane;
    std::uint64_t sequence = 0;
    MachineTrafficChanged traffic{};  // Zero while the node does not answer.
  };

  void send_report(const WorkerEndpoint& control_plane);
  void handle_report(const Report& report);
  void notify_workers();
  [[nodiscard]] Report make_report() const;

  ServiceContext& context_;
  std::vector<HostedTraffic> worker_traffic_;
  std::map<WorkerId, ColocatedNode> colocated_nodes_;
  std::uint64_t sequence_ = 0;
};

}  // namespace tickwire
