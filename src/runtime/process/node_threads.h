// The workers and the control plane of a node, with their sockets.
#pragma once

#include "runtime/network/websocket_gateway.h"
#include "runtime/process/control_thread.h"
#include "runtime/process/node_config.h"
#include "runtime/process/worker_thread.h"

namespace tickwire {

// Thread-safe after `start`.
class NodeThreads {
 public:
  // Binds every UDP address, and starts the threads only if all are free. Completes `options` for
  // each thread, and `services.send_local_message`.
  Status start(const NodeConfig& config, WorkerOptions options, NodeServices services,
               JournalThread& journal);
  // Returns when the threads have published their last reports and ended.
  void stop();

  // Calls `task(service, now)` on the thread of each Worker and of the ControlPlane.
  void post_to_all(const auto& task) {
    control_->post_task(task);
    for (const auto& worker : workers_) {
      worker->post_task(task);
    }
  }

  // Null before `start` has succeeded.
  [[nodiscard]] ControlThread* find_control_thread() const { return control_.get(); }
  [[nodiscard]] std::span<const std::unique_ptr<WorkerThread>> get_workers() const {
    return workers_;
  }
  [[nodiscard]] const std::vector<WorkerEndpoint>& get_worker_endpoints() const {
    return worker_endpoints_;
  }
  Status set_client_tls_identity(const TlsIdentity& tls) {
    return gateway_ ? gateway_->set_tls_identity(tls) : Status();
  }
  [[nodiscard]] WebSocketStats get_websocket_stats() const {
    return gateway_ ? gateway_->get_stats() : WebSocketStats();
  }

 private:
  WakeupEvent control_wakeup_;
  std::vector<WorkerEndpoint> worker_endpoints_;
  std::vector<std::unique_ptr<WorkerThread>> workers_;
  std::unique_ptr<ControlThread> control_;
  std::unique_ptr<WebSocketGateway> gateway_;  // May be null.
};

}  // namespace tickwire
