#include "local_cluster/restartable_process.h"

#include <csignal>

#include "common/error.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

constexpr Duration kStartTimeout = 30s;
constexpr std::size_t kLogTailBytes = 1500;

std::string read_log_tail(const std::filesystem::path& path) {
  const Result<std::string> log = read_file(path);
  return log.is_ok() ? log->substr(log->size() - std::min(log->size(), kLogTailBytes)) : "";
}

}  // namespace

Status RestartableProcess::restart() {
  if (process_) {
    process_->kill_and_wait();
    earlier_cpu_time_ += std::exchange(process_, nullptr)->get_usage().cpu_time;
  }
  Result<std::unique_ptr<ChildProcess>> process = ChildProcess::start(options_);
  TICKWIRE_RETURN_IF_ERROR(process);
  process_ = std::move(*process);
  return {};
}

void RestartableProcess::send_signal(int signal_number) {
  if (process_ && signal_number == SIGKILL) {
    process_->kill_and_wait();
  } else if (process_) {
    process_->send_signal(signal_number);
  }
}

void RestartableProcess::request_stop() {
  send_signal(SIGINT);
  send_signal(SIGCONT);
}

void RestartableProcess::finish_stop(TimePoint deadline) {
  if (process_ && !process_->wait_for_exit(deadline - read_monotonic_clock())) {
    process_->kill_and_wait();
  }
}

ProcessUsage RestartableProcess::get_usage() const {
  ProcessUsage usage = process_ ? process_->get_usage() : ProcessUsage();
  usage.cpu_time += earlier_cpu_time_;
  return usage;
}

Status RestartableProcess::wait_until_ready(const std::string& name,
                                            const std::function<bool()>& is_ready) const {
  check(process_ != nullptr, "wait_until_ready requires a started process");
  const TimePoint deadline = read_monotonic_clock() + kStartTimeout;
  while (!is_ready()) {
    const std::optional<int> exit_status = process_->wait_for_exit(10ms);
    if (exit_status || read_monotonic_clock() > deadline) {
      return make_error(StatusCode::kUnavailable, "{} {}; the end of {}:\n{}", name,
                        exit_status ? fmt::format("exited with status {}", *exit_status)
                                    : fmt::format("is not ready after {} s", kStartTimeout / 1s),
                        options_.log_file.string(), read_log_tail(options_.log_file));
    }
  }
  return {};
}

}  // namespace tickwire
