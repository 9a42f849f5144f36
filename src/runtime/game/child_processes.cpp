#include "runtime/game/child_processes.h"

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "runtime/system/process_usage.h"

namespace tickwire {
namespace {

// The kernel's PF_DUMPCORE and PF_SIGNALED. It sets the first on the thread that has got a fatal
// signal with the action "core", whatever the limit of core files is. It sets the second on each
// thread that a signal has ended, also the SIGKILL by which one thread's exit ends the others.
constexpr std::uint32_t kDumpCoreFlag = 0x200;
constexpr std::uint32_t kSignaledFlag = 0x400;

// Linux has not enforced this limit since 2.4.25. Unlike a process group, a session or a variable
// of the environment, nothing that starts a daemon changes it.
constexpr auto kGamePidResource = RLIMIT_LOCKS;

// Returns 0 on failure.
std::uint32_t read_main_thread_flags(pid_t pid) {
  constexpr int kFieldsBeforeFlags = 6;  // After the command's name.
  std::string word;
  std::getline(std::ifstream("/proc/" + std::to_string(pid) + "/stat"), word, '\0');
  std::istringstream fields(word.substr(word.rfind(')') + 1));
  fields.imbue(std::locale::classic());
  for (int index = 0; index < kFieldsBeforeFlags; ++index) {
    fields >> word;
  }
  std::uint32_t flags = 0;
  fields >> flags;
  return flags;
}

// SIGKILL, as from the OOM killer, counts too, because nothing shows who has sent it.
bool is_ended_from_outside(std::uint32_t main_thread_flags) {
  return (main_thread_flags & (kSignaledFlag | kDumpCoreFlag)) == kSignaledFlag;
}

}  // namespace

std::optional<ChildExit> reap_child() {
  siginfo_t child{};
  if (waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) != 0 || child.si_pid == 0) {
    return std::nullopt;
  }
  const std::uint32_t flags = read_main_thread_flags(child.si_pid);
  int status = 0;
  rusage usage{};
  wait4(child.si_pid, &status, 0, &usage);
  return ChildExit{child.si_pid,
                   {is_ended_from_outside(flags) ? GameNotice::Kind::kEndedFromOutside
                                                 : GameNotice::Kind::kExited,
                    status},
                   static_cast<std::uint64_t>(usage.ru_maxrss) * 1024};
}

void mark_game_process() {
  if (rlimit limit{}; getrlimit(kGamePidResource, &limit) == 0) {
    limit.rlim_cur = getpid();
    setrlimit(kGamePidResource, &limit);
  }
}

void kill_orphans(const std::function<bool(pid_t game_pid)>& is_running) {
  rlimit own_limit{};
  getrlimit(kGamePidResource, &own_limit);
  for (const pid_t pid : list_child_processes(getpid())) {
    rlimit limit{};
    if (!is_running(pid) && prlimit(pid, kGamePidResource, nullptr, &limit) == 0 &&
        limit.rlim_cur != own_limit.rlim_cur && !is_running(static_cast<pid_t>(limit.rlim_cur))) {
      kill(pid, SIGKILL);
    }
  }
}

void end_descendants(TimePoint deadline) {
  for (pid_t result = 0; (result = waitpid(-1, nullptr, WNOHANG)) >= 0;) {
    if (read_monotonic_clock() >= deadline) {
      return;
    }
    if (result == 0) {
      for (const pid_t pid : list_child_processes(getpid())) {
        kill(pid, SIGKILL);
      }
      std::this_thread::sleep_for(1ms);
    }
  }
}

}  // namespace tickwire
