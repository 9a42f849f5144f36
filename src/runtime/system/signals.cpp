#include "runtime/system/signals.h"

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <mutex>

namespace tickwire {
namespace {

constexpr std::size_t kCrashStackBytes = 512 << 10;

thread_local const std::function<void()>* thread_crash_handler = nullptr;
std::array<struct sigaction, NSIG> previous_actions{};

void unblock_signal(int signal_number) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

// The kernel applies no default action to the first process of a PID namespace, as in a container.
[[noreturn]] void exit_for_signal(int signal_number) { _exit(128 + signal_number); }

void handle_fatal_signal(int signal_number, siginfo_t* info, void* /*context*/) {
  if (const auto* const handler = std::exchange(thread_crash_handler, nullptr)) {
    const ExitTimer timer(1s);
    (*handler)();
  }
  // The faulting instruction runs again, so that a core dump or a sanitizer sees the real fault.
  sigaction(signal_number, &previous_actions[signal_number], nullptr);
  if (info->si_code <= 0) {
    unblock_signal(signal_number);
    raise(signal_number);
    exit_for_signal(signal_number);
  }
}

thread_local pid_t crash_handler_pid = 0;  // A child that the game has forked inherits the handler.

// Otherwise no notice would be sent, and static objects would be destroyed under running workers.
void abort_if_exiting_under_handler() {
  if (thread_crash_handler != nullptr && getpid() == crash_handler_pid) {
    std::fputs("error: the game called exit, which counts as a crash\n", stderr);
    std::abort();
  }
}

// `exit` destroys the thread_local objects of its thread before it runs any atexit function.
struct ExitGuard {
  ~ExitGuard() { abort_if_exiting_under_handler(); }
};

void install_crash_handlers() {
  std::at_quick_exit(abort_if_exiting_under_handler);
  struct sigaction action{};
  action.sa_sigaction = handle_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigaddset(&action.sa_mask, SIGVTALRM);
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}) {
    sigaction(signal_number, &action, &previous_actions[signal_number]);
  }
}

thread_local std::atomic<const std::function<void()>*> thread_interrupt_handler = nullptr;

void handle_interrupt_signal(int /*signal_number*/) {
  const int interrupted_errno = errno;
  if (const auto* const handler = thread_interrupt_handler.load()) {
    (*handler)();
  }
  errno = interrupted_errno;
}

std::atomic<int> timer_exit_status = 0;
std::atomic<pid_t> receiver_pid = 0;
std::atomic<std::uint64_t> pending_signal_mask = 0;  // Bit N stands for signal N.

// Never destroyed, because a signal may arrive while the static destructors run.
const WakeupEvent& get_signal_event() {
  static const WakeupEvent* const event = new WakeupEvent;
  return *event;
}

void record_signal(int signal_number) {
  const int interrupted_errno = errno;
  if (getpid() == receiver_pid) {
    pending_signal_mask |= std::uint64_t{1} << signal_number;
    get_signal_event().notify();
  } else {  // A child that the game has forked inherits the handler.
    std::signal(signal_number, SIG_DFL);
    raise(signal_number);
  }
  errno = interrupted_errno;
}

}  // namespace

SignalReceiver::SignalReceiver(std::initializer_list<int> signal_numbers)
    : signal_event_(get_signal_event()) {
  receiver_pid = getpid();
  struct sigaction action{};
  action.sa_handler = record_signal;
  action.sa_flags = SA_RESTART;
  for (const int signal_number : signal_numbers) {
    sigaction(signal_number, &action, nullptr);
    unblock_signal(signal_number);
  }
}

std::optional<int> SignalReceiver::wait_for_signal(Duration timeout,
                                                   const WakeupEvent* wakeup) const {
  std::array<pollfd, 2> entries{{{signal_event_.get_descriptor(), POLLIN},
                                 {wakeup == nullptr ? -1 : wakeup->get_descriptor(), POLLIN}}};
  const timespec limit = to_timespec(pending_signal_mask == 0 ? timeout : Duration::zero());
  ppoll(entries.data(), entries.size(), &limit, nullptr);
  if (wakeup != nullptr && entries[1].revents != 0) {
    wakeup->reset();
  }
  if (entries[0].revents != 0) {
    signal_event_.reset();
  }
  const std::uint64_t mask = pending_signal_mask;
  if (mask == 0) {
    return std::nullopt;
  }
  const int signal_number = std::countr_zero(mask);
  pending_signal_mask &= ~(std::uint64_t{1} << signal_number);
  return signal_number;
}

ExitTimer::ExitTimer(std::chrono::seconds timeout, int exit_status) {
  timer_exit_status = exit_status;
  struct sigaction action{};
  // ThreadSanitizer's _exit flushes standard error, which may be what blocks.
  action.sa_handler = [](int /*signal_number*/) {
    syscall(SYS_exit_group, timer_exit_status.load());
  };
  sigaction(SIGALRM, &action, nullptr);
  unblock_signal(SIGALRM);
  alarm(timeout.count());
}

ExitTimer::~ExitTimer() { alarm(0); }

ThreadCrashHandler::ThreadCrashHandler(std::function<void()> handler)
    : handler_(std::move(handler)),
      stack_(std::make_unique_for_overwrite<std::byte[]>(kCrashStackBytes)) {
  static std::once_flag installation;
  std::call_once(installation, install_crash_handlers);
  thread_local const ExitGuard exit_guard;
  const stack_t stack{.ss_sp = stack_.get(), .ss_size = kCrashStackBytes};
  sigaltstack(&stack, &previous_stack_);
  crash_handler_pid = getpid();
  thread_crash_handler = &handler_;
}

ThreadCrashHandler::~ThreadCrashHandler() {
  thread_crash_handler = nullptr;
  sigaltstack(&previous_stack_, nullptr);
}

ThreadInterrupter::ThreadInterrupter(std::function<void()> handler) : handler_(std::move(handler)) {
  struct sigaction action{};
  action.sa_handler = handle_interrupt_signal;
  action.sa_flags = SA_RESTART;
  sigaction(SIGVTALRM, &action, nullptr);
  thread_interrupt_handler = &handler_;
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = SIGVTALRM;
  event._sigev_un._tid = gettid();  // glibc 2.36 lacks the name sigev_notify_thread_id.
  check(timer_create(CLOCK_MONOTONIC, &event, &timer_) == 0,
        "timer_create failed: the user's limit of pending signals (ulimit -i) is reached");
}

ThreadInterrupter::~ThreadInterrupter() {
  timer_delete(timer_);
  thread_interrupt_handler = nullptr;
}

void ThreadInterrupter::start_timer(Duration delay, Duration period) const {
  const itimerspec schedule{.it_interval = to_timespec(period), .it_value = to_timespec(delay)};
  timer_settime(timer_, 0, &schedule, nullptr);
}

}  // namespace tickwire
