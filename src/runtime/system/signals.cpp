#include "runtime/system/signals.h"

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <cerrno>

namespace tickwire {
namespace {

void unblock_signal(int signal_number) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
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
  } else {  // A child that the program has forked inherits the handler.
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

}  // namespace tickwire
