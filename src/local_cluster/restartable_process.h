#pragma once

#include <functional>

#include "local_cluster/child_process.h"

namespace tickwire {

// A child process that can be started again with the same command.
class RestartableProcess {
 public:
  explicit RestartableProcess(ChildProcessOptions options) : options_(std::move(options)) {}

  // Kills the process first if it is running.
  Status restart();
  // Returns after the exit if the signal is SIGKILL.
  void send_signal(int signal_number);
  // Sends SIGINT, also to a paused process.
  void request_stop();
  // Kills the process if it has not exited by `deadline`.
  void finish_stop(TimePoint deadline);
  // Of the latest run.
  [[nodiscard]] pid_t get_pid() const { return process_ ? process_->get_pid() : 0; }
  [[nodiscard]] bool is_running() const { return process_ && process_->is_running(); }
  // Absent while the process is running.
  [[nodiscard]] std::optional<int> get_exit_status() const {
    return process_ ? process_->wait_for_exit({}) : std::nullopt;
  }
  // The CPU time includes earlier runs.
  [[nodiscard]] ProcessUsage get_usage() const;

  // Polls `is_ready`. If the process exits, or 30 s pass, the error quotes the end of its log.
  Status wait_until_ready(const std::string& name, const std::function<bool()>& is_ready) const;

 private:
  ChildProcessOptions options_;
  std::unique_ptr<ChildProcess> process_;
  Duration earlier_cpu_time_{};
};

}  // namespace tickwire
