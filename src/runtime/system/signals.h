#pragma once

#include <csignal>
#include <initializer_list>
#include <optional>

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

}  // namespace tickwire
