#include "scenario/simulation/simulated_control_plane.h"

namespace tickwire {
namespace {

constexpr Duration kApiLatency = 200us;

}  // namespace

SimulatedControlPlane::SimulatedControlPlane(SimulationEnvironment& environment,
                                             ProcessContext& process, WorkerOptions options,
                                             const std::vector<WorkerEndpoint>& workers)
    : SimulatedThread(environment, process, options.endpoint.peer_address) {
  ServiceIo& io = *this;
  service_ = std::make_unique<ControlPlane>(std::move(options), workers, environment.game, io,
                                            get_local_time(), &environment.node_records);
}

SimulatedControlPlane::~SimulatedControlPlane() {
  service_.reset();
  for (auto& entry : callbacks_) {
    environment_.queue.post(environment_.queue.get_time(), [callback = std::move(entry.second)] {
      callback({.status = {StatusCode::kUnavailable, "the node has closed the connection"}});
    });
  }
}

void SimulatedControlPlane::submit_control_request(ControlRequest request,
                                                   ControlCallback callback) {
  const std::uint64_t request_id = ++last_request_id_;
  callbacks_[request_id] = std::move(callback);
  post_message([this, request_id, request = std::move(request)](ControlPlane& control_plane,
                                                                TimePoint now) mutable {
    control_plane.handle_control_request(
        std::move(request),
        [this, request_id](ControlResponse response) {
          complete_request(request_id, std::move(response));
        },
        now);
  });
}

TimePoint SimulatedControlPlane::run_task(TimePoint /*now*/) {
  service_->run_next_task(get_local_time());
  send_peer_datagrams();
  if (service_->is_stopped()) {
    apply_effect(process_.request_exit);
  }
  return kNever;
}

void SimulatedControlPlane::complete_request(std::uint64_t request_id, ControlResponse response) {
  auto entry = callbacks_.extract(request_id);
  check(!entry.empty(), "the control plane has answered a request twice");
  post_callback(cpu_time_ + kApiLatency, [callback = std::move(entry.mapped()),
                                          response = std::move(response)] { callback(response); });
}

}  // namespace tickwire
