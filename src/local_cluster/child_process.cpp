#include "local_cluster/child_process.h"

#include <fcntl.h>
#include <sched.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <future>

#include "common/error.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

Duration from_timeval(const timeval& value) {
  return std::chrono::seconds(value.tv_sec) + std::chrono::microseconds(value.tv_usec);
}

// fork would copy the page tables of a large parent, and stall its threads. posix_spawn does not,
// but cannot set the parent-death signal, so setpriv from util-linux does.
Result<pid_t> spawn_process(ChildProcessOptions& options) {
  options.arguments.insert(options.arguments.begin(), {"setpriv", "--pdeathsig", "KILL", "--"});
  std::vector<char*> arguments;
  arguments.reserve(options.arguments.size() + 1);
  for (std::string& argument : options.arguments) {
    arguments.push_back(argument.data());
  }
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, options.log_file.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  const int error_number =
      posix_spawnp(&pid, arguments[0], &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    errno = error_number;
    return make_system_error("cannot start setpriv with the log file " + options.log_file.string());
  }
  return pid;
}

}  // namespace

Result<std::unique_ptr<ChildProcess>> ChildProcess::start(ChildProcessOptions options) {
  std::unique_ptr<ChildProcess> child(new ChildProcess);
  std::promise<Status> spawned;
  std::future<Status> spawn_status = spawned.get_future();
  child->parent_thread_ =
      std::thread([self = child.get(), &options, spawned = std::move(spawned)]() mutable {
        if (!options.cores.empty()) {
          set_allowed_cores(options.cores);
        }
        const Result<pid_t> pid = spawn_process(options);
        self->pid_ = pid.is_ok() ? *pid : 0;
        spawned.set_value(pid.get_status());
        if (pid.is_ok()) {
          self->reap_process();
        }
      });
  TICKWIRE_RETURN_IF_ERROR(spawn_status.get());
  return child;
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  parent_thread_.join();
}

// The pid is released under the lock, so that no signal reaches a process that reuses it.
void ChildProcess::reap_process() {
  siginfo_t info{};
  while (waitid(P_PID, pid_, &info, WEXITED | WNOWAIT) != 0 && errno == EINTR) {
  }
  const std::scoped_lock lock(mutex_);
  rusage usage{};
  wait4(pid_, nullptr, 0, &usage);
  final_cpu_time_ =
      std::max(final_cpu_time_, from_timeval(usage.ru_utime) + from_timeval(usage.ru_stime));
  exit_status_ = info.si_status + (info.si_code == CLD_EXITED ? 0 : 128);
  exited_.notify_all();
}

void ChildProcess::send_signal(int signal_number) {
  const std::scoped_lock lock(mutex_);
  if (pid_ > 0 && !exit_status_) {
    if (signal_number == SIGKILL) {  // Its descendants will be reaped by another process.
      final_cpu_time_ = read_process_cpu_time(pid_) +
                        read_descendant_usage(pid_, /*reads_memory=*/false).cpu_time;
    }
    kill(pid_, signal_number);
  }
}

std::optional<int> ChildProcess::wait_for_exit(Duration timeout) const {
  std::unique_lock lock(mutex_);
  if (timeout > Duration::zero()) {
    exited_.wait_for(lock, timeout, [&] { return exit_status_.has_value(); });
  }
  return exit_status_;
}

void ChildProcess::kill_and_wait() {
  send_signal(SIGKILL);
  std::unique_lock lock(mutex_);
  exited_.wait(lock, [&] { return exit_status_.has_value(); });
}

ProcessUsage ChildProcess::get_usage() const {
  const std::scoped_lock lock(mutex_);
  return exit_status_ ? ProcessUsage{.cpu_time = final_cpu_time_}
                      : read_process_usage(pid_) += read_descendant_usage(pid_);
}

}  // namespace tickwire
