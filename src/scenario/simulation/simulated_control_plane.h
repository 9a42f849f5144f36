// The thread of a node's ControlPlane, with the HTTP API in front of it.
#pragma once

#include <map>

#include "node/control_plane/control_plane.h"
#include "scenario/simulation/simulated_thread.h"

namespace tickwire {

using ControlCallback = std::function<void(const ControlResponse&)>;

extern template class SimulatedThread<ControlPlane, ServiceIo>;

class SimulatedControlPlane final : public SimulatedThread<ControlPlane, ServiceIo> {
 public:
  SimulatedControlPlane(SimulationEnvironment& environment, ProcessContext& process,
                        WorkerOptions options, const std::vector<WorkerEndpoint>& workers);
  // Answers the open requests with kUnavailable.
  ~SimulatedControlPlane() override;

  void submit_control_request(ControlRequest request, ControlCallback callback);

 private:
  TimePoint run_task(TimePoint now) override;
  void complete_request(std::uint64_t request_id, ControlResponse response);

  std::map<std::uint64_t, ControlCallback> callbacks_;
  std::uint64_t last_request_id_ = 0;
};

}  // namespace tickwire
