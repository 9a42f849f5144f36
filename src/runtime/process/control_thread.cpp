#include "runtime/process/control_thread.h"

namespace tickwire {
namespace {

// Bounds the time for which datagrams delay timers, and timers delay datagrams.
constexpr int kMaxBatchesPerIteration = 32;
constexpr int kMaxTimersPerIteration = 64;

}  // namespace

ControlThread::ControlThread(WorkerOptions options, UdpSocket peer_socket,
                             const NodeServices& services, const WakeupEvent& wakeup)
    : ServiceThread(options.endpoint.id, nullptr, std::move(peer_socket), services, wakeup),
      options_(std::move(options)) {
  report_.is_control_plane = true;
}

ControlThread::~ControlThread() { stop(); }

void ControlThread::start(std::vector<WorkerEndpoint> workers) {
  thread_ = std::thread(&ControlThread::run_loop, this, std::move(workers));
}

void ControlThread::stop() {
  if (!is_stopping_.exchange(true) && thread_.joinable()) {
    wakeup_.notify();
    thread_.join();
  }
}

ControlState ControlThread::get_state() const {
  const std::scoped_lock lock(state_mutex_);
  return state_;
}

void ControlThread::run_loop(const std::vector<WorkerEndpoint>& workers) {
  set_thread_name("control");
  update_faults();
  ControlPlane control_plane(std::move(options_), workers, services_.game, *this,
                             read_monotonic_clock());
  while (!is_stopping_) {
    update_faults();
    int batch_count = 0;
    do {
      deliver_peer_batch(control_plane);
    } while (network_.has_more_peer_input() && ++batch_count < kMaxBatchesPerIteration);
    run_posted_tasks(control_plane);
    for (int count = 0;
         count < kMaxTimersPerIteration && control_plane.run_next_task(read_monotonic_clock());
         ++count) {
    }
    network_.flush_peer_output();
    const TimePoint now = read_monotonic_clock();
    publish_state(control_plane, now);
    network_.wait_for_input(
        now, std::min(control_plane.get_next_deadline(), report_.time + kWorkerReportInterval),
        wakeup_);
  }
  flush_report(read_monotonic_clock());
}

void ControlThread::publish_state(const ControlPlane& control_plane, TimePoint now) {
  const ControlState state{control_plane.is_ready(), control_plane.is_stopped(),
                           control_plane.get_stats()};
  const std::scoped_lock lock(state_mutex_);
  const bool is_urgent = std::exchange(has_urgent_event_, false) ||
                         state.is_ready != state_.is_ready || state.is_stopped != state_.is_stopped;
  if (is_urgent || now >= report_.time + kWorkerReportInterval) {
    flush_report(now);
  }
  state_ = state;
  if (is_urgent) {
    services_.supervisor_wakeup.notify();
  }
}

}  // namespace tickwire
