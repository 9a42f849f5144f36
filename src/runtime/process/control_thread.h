// The thread that drives a node's ControlPlane with a real socket, clocks and store.
#pragma once

#include "node/control_plane/control_plane.h"
#include "runtime/process/service_thread.h"

namespace tickwire {

struct ControlState {
  bool is_ready = false;
  bool is_stopped = false;
  ControlPlaneStats stats;
};

// The public functions are thread-safe.
class ControlThread final : public ServiceThread<ControlPlane, ServiceIo> {
 public:
  ControlThread(WorkerOptions options, UdpSocket peer_socket, const NodeServices& services,
                const WakeupEvent& wakeup);
  // Requires that the StoreClient and the ArchiveThread hold no callback of this thread.
  ~ControlThread() override;

  void start(std::vector<WorkerEndpoint> workers);
  // Returns when the thread has published its last report and ended. Later tasks do not run.
  void stop();
  [[nodiscard]] ControlState get_state() const;

 private:
  void run_loop(const std::vector<WorkerEndpoint>& workers);
  void publish_state(const ControlPlane& control_plane, TimePoint now);

  WorkerOptions options_;
  mutable std::mutex state_mutex_;
  ControlState state_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace tickwire
