#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "runtime/system/cpu_affinity.h"
#include "runtime/system/process_usage.h"
#include "tickwire/status.h"

namespace tickwire {

struct ChildProcessOptions {
  std::vector<std::string> arguments;  // The first is the program, which is searched in PATH.
  std::filesystem::path log_file;      // Standard output and standard error are appended to it.
  std::vector<int> cores;              // If empty, those of the calling thread.
};

// A process in a process group of its own. It is killed when this object is destroyed, and when
// this process dies. Thread-safe.
class ChildProcess {
 public:
  static Result<std::unique_ptr<ChildProcess>> start(ChildProcessOptions options);
  ~ChildProcess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  // Does nothing after the exit.
  void send_signal(int signal_number);
  // Returns the exit status, 128 plus the number of a fatal signal, or nullopt after `timeout`.
  [[nodiscard]] std::optional<int> wait_for_exit(Duration timeout) const;
  [[nodiscard]] bool is_running() const { return !wait_for_exit({}); }
  // Returns when the process is gone.
  void kill_and_wait();
  // After the exit, the total CPU time and no memory.
  [[nodiscard]] ProcessUsage get_usage() const;

 private:
  ChildProcess() = default;
  void reap_process();

  pid_t pid_ = 0;
  mutable std::mutex mutex_;
  mutable std::condition_variable exited_;
  std::optional<int> exit_status_;
  Duration final_cpu_time_{};
  // The kernel sends the parent-death signal when the spawning thread ends, not its process. So a
  // thread that lives as long as the child spawns it.
  std::thread parent_thread_;
};

}  // namespace tickwire
