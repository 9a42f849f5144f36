// Supervises a running node until it has stopped.
#include "runtime/process/node_process.h"

#include <algorithm>

#include "node/control_plane/drain_status.h"
#include "runtime/process/reload_outcome.h"

namespace tickwire {
namespace {

constexpr Duration kReplayPollInterval = 50ms;

}  // namespace

NodeProcess::~NodeProcess() {
  threads_.stop();
  collect_output();
}

Status NodeProcess::supervise() {
  const Logger& logger = monitor_.get_logger();
  bool has_logged_extension = false;
  while (!get_control_state().is_stopped) {
    const std::optional<int> signal_number =
        signals_.wait_for_signal(kWorkerReportInterval, &wakeup_);
    collect_output();
    if (!fork_server_.is_running()) {
      return {StatusCode::kInternal, "the fork server has ended, and with it every game process"};
    }
    // A standalone node has no other node to drain to.
    if (signal_number == SIGINT || (signal_number == SIGTERM && config_.is_standalone)) {
      is_interrupted_ = signal_number == SIGINT;
      logger.log(LogLevel::kInfo, "node_stopped");
      return monitor_.get_stall_error();
    }
    if (signal_number == SIGTERM) {
      change_mode(NodeMode::kDraining);
    } else if (signal_number == SIGHUP) {
      const Status status = reload_secrets();
      publish_reload_outcome(status);
      status.is_ok()
          ? logger.log(LogLevel::kInfo, "secrets_reloaded")
          : logger.log(LogLevel::kError, "reload_failed", {{"detail", status.get_message()}});
    }
    const TimePoint now = read_monotonic_clock();
    // The other workers hand their matches over, and the service manager then restarts the node.
    if (!config_.is_standalone && monitor_.detect_stall(now)) {
      change_mode(NodeMode::kDraining);
      if (are_all_workers_stopped_or_silent(now)) {
        break;
      }
    }
    const ControlPlaneStats stats = get_control_state().stats;
    drain_timer_.update(mode_,
                        !std::ranges::all_of(threads_.get_workers(), &WorkerThread::is_drained),
                        stats.is_upgrading && !has_stalled(), now);
    if (drain_timer_.is_extended(now) && !std::exchange(has_logged_extension, true)) {
      logger.log(LogLevel::kWarning, "drain_extended",
                 {{"detail",
                   "no node has taken the remaining matches, and some have another build or "
                   "version; waiting up to upgrade_timeout_s for the matches to end"}});
    }
    if (has_drain_timed_out(stats, drain_timer_.get_deadline(), now)) {
      if (const Status status = check_uploads(stats); !status.is_ok()) {
        logger.log(LogLevel::kError, "archive_error", {{"detail", status.get_message()}});
      }
      return make_error(StatusCode::kUnavailable,
                        "the drain did not finish within drain_timeout_s ({}); the remaining "
                        "matches fail over",
                        config_.drain_timeout / 1s);
    }
  }
  collect_output();  // A worker's last report precedes its change of state.
  logger.log(LogLevel::kInfo, "node_stopped");
  return has_stalled() ? monitor_.get_stall_error() : check_uploads(get_control_state().stats);
}

// Like the uploads to the store, these continue after the drain's deadline while they progress.
Status NodeProcess::finish_replay_uploads() {
  // A failed node is restarted on its disk, and then uploads the rest.
  if (!replay_uploader_ || is_interrupted_ || has_stalled() || !fork_server_.is_running()) {
    return {};
  }
  replay_uploader_->request_flush("");
  const TimePoint start_time = read_monotonic_clock();
  const TimePoint deadline =
      std::min(drain_timer_.get_deadline(), start_time + config_.drain_timeout);
  while (!replay_uploader_->is_flushed()) {
    const TimePoint progress_time = std::max(start_time, replay_uploader_->get_progress_time());
    if (signals_.wait_for_signal(kReplayPollInterval, &wakeup_) == SIGINT ||
        read_monotonic_clock() > std::max(deadline, progress_time + kUploadProgressTimeout)) {
      return {StatusCode::kUnavailable,
              "replay.bucket_url may lack logs of this node; keep this node's disk, and start the "
              "node again when the storage is available"};
    }
    collect_output();
  }
  return {};
}

void NodeProcess::collect_output() {
  response_encoder_.encode_responses();
  const auto workers = threads_.get_workers();
  for (std::size_t index = 0; index < workers.size(); ++index) {
    for (const NodeEvent& event :
         monitor_.handle_worker_reports(index, workers[index]->take_reports())) {
      // A new standby lacks the earlier ticks, so these now have fewer copies than the match.
      if (replay_uploader_ && (event.kind == NodeEventKind::kStandbyRemoved ||
                               event.kind == NodeEventKind::kStandbySetComplete)) {
        replay_uploader_->request_flush(event.match_id);
      }
    }
  }
  if (ControlThread* const control = threads_.find_control_thread()) {
    monitor_.handle_worker_reports(workers.size(), control->take_reports());
  }
}

bool NodeProcess::are_all_workers_stopped_or_silent(TimePoint now) const {
  for (std::size_t index = 0; index < config_.thread_count; ++index) {
    if (!threads_.get_workers()[index]->is_drained() && !monitor_.is_worker_silent(index, now)) {
      return false;
    }
  }
  return true;
}

}  // namespace tickwire
