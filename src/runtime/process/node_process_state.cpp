// A node's mode and readiness.
#include <future>

#include "runtime/process/node_process.h"

namespace tickwire {
namespace {

constexpr Duration kUncordonTimeout = 1s;

}  // namespace

// A drain overrides a cordon, and nothing overrides a drain. Thread-safe.
void NodeProcess::change_mode(NodeMode mode) {
  const std::scoped_lock lock(mode_mutex_);
  if (mode_ >= mode) {
    return;
  }
  mode_ = mode;
  const bool is_drain = mode == NodeMode::kDraining;
  monitor_.get_logger().log(LogLevel::kInfo, is_drain ? "drain_started" : "cordon_started");
  threads_.find_control_thread()->post_task(
      [time = min_stop_time_.load()](ControlPlane& control_plane, TimePoint /*now*/) {
        control_plane.set_min_stop_time(time);
      });
  threads_.post_to_all([is_drain](auto& service, TimePoint now) {
    is_drain ? service.start_drain(now) : service.start_cordon(now);
  });
  wakeup_.notify();
}

// The control plane decides, because only it knows whether the node has begun to exit.
Status NodeProcess::uncordon_node() {
  const auto promise = std::make_shared<std::promise<bool>>();
  std::future<bool> is_serving = promise->get_future();
  threads_.find_control_thread()->post_task(
      [this, promise](ControlPlane& control_plane, TimePoint now) {
        const std::scoped_lock lock(mode_mutex_);
        if (mode_ == NodeMode::kCordoned && control_plane.end_cordon(now)) {
          mode_ = NodeMode::kServing;
          monitor_.get_logger().log(LogLevel::kInfo, "cordon_ended");
          for (const auto& worker : threads_.get_workers()) {
            worker->post_task([](Worker& service, TimePoint time) { service.end_cordon(time); });
          }
        }
        promise->set_value(mode_ == NodeMode::kServing);
      });
  if (is_serving.wait_for(kUncordonTimeout) != std::future_status::ready) {
    return {StatusCode::kUnavailable, "the node's control plane has not answered"};
  }
  return is_serving.get() ? Status()
                          : Status(StatusCode::kFailedPrecondition,
                                   "the node is draining or exiting; start it again afterwards");
}

// A node stays ready while the store is unreachable, because it still serves its running matches.
NodeState NodeProcess::get_process_state() const {
  if (mode_ != NodeMode::kServing) {
    const char* const name = mode_ == NodeMode::kDraining ? "draining" : "cordoned";
    return {name, fmt::format("it is {}, and takes no new matches", name)};
  }
  if (const Status status = monitor_.check_journal_health(read_monotonic_clock());
      !status.is_ok()) {
    return {"unhealthy", status.get_message()};
  }
  return {"ready"};
}

NodeState NodeProcess::get_state() const {
  if (NodeState state = get_process_state();
      !state.unready_reason.empty() || get_control_state().is_ready) {
    return state;
  }
  const Status store = monitor_.get_store_status();
  return {"starting", store.is_ok()
                          ? "it waits for the store, or for cluster keys that its peers accept"
                          : store.get_message()};
}

}  // namespace tickwire
