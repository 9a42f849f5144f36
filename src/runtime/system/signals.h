#pragma once

#include <csignal>
#include <ctime>
#include <functional>
#include <initializer_list>
#include <optional>
#include <vector>

#include "runtime/system/system.h"

namespace tickwire {

// Turns signals into values that one thread reads, whichever thread of the process the kernel
// delivers them to. One at a time. The handlers stay installed, so that a late signal cannot
// interrupt the shutdown.
class SignalReceiver {
 public:
  explicit SignalReceiver(std::initializer_list<int> signal_numbers);

  // Returns the next signal, or nullopt after `timeout` or a notification of `wakeup`.
  [[nodiscard]] std::optional<int> wait_for_signal(Duration timeout,
                                                   const WakeupEvent* wakeup = nullptr) const;

 private:
  const WakeupEvent& signal_event_;
};

// Ends the process with `exit_status` if it still exists after `timeout`, whatever
// the threads are doing. One at a time. Async-signal-safe.
class ExitTimer {
 public:
  explicit ExitTimer(std::chrono::seconds timeout, int exit_status = 128 + SIGALRM);
  ExitTimer(const ExitTimer&) = delete;
  ExitTimer& operator=(const ExitTimer&) = delete;
  ~ExitTimer();
};

// While it exists, a fatal signal (SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT) on the constructing
// thread runs `handler` on an alternate stack, and then ends the process as it would have. If
// `handler` hangs, as it can on a lock that the crashed code holds, the process ends after 1 s.
// A call of `exit` or `quick_exit` on that thread becomes a SIGABRT.
class ThreadCrashHandler {
 public:
  explicit ThreadCrashHandler(std::function<void()> handler);
  ThreadCrashHandler(const ThreadCrashHandler&) = delete;
  ThreadCrashHandler& operator=(const ThreadCrashHandler&) = delete;
  ~ThreadCrashHandler();

 private:
  std::function<void()> handler_;
  std::unique_ptr<std::byte[]> stack_;
  stack_t previous_stack_{};
};

// A timer that runs `handler` on the constructing thread, in a handler of SIGVTALRM. One per
// thread.
class ThreadInterrupter {
 public:
  explicit ThreadInterrupter(std::function<void()> handler);
  ThreadInterrupter(const ThreadInterrupter&) = delete;
  ThreadInterrupter& operator=(const ThreadInterrupter&) = delete;
  ~ThreadInterrupter();

  // Expires after `delay`, and then every `period`. Expirations that the thread has not handled yet
  // merge into one.
  void start_timer(Duration delay, Duration period) const;
  void stop_timer() const { start_timer({}, {}); }

 private:
  std::function<void()> handler_;
  timer_t timer_{};
};

}  // namespace tickwire
