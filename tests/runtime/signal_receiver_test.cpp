#include <sys/wait.h>
#include <unistd.h>

#include <future>

#include "runtime/system/signals.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {
namespace {

// The handlers stay installed, so each test runs `is_correct` in a process of its own.
void expect_in_subprocess(const std::function<bool()>& is_correct) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(_exit(is_correct() ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST(SignalReceiverDeathTest, ReceivesSignalsThatReachAnEarlierThread) {
  expect_in_subprocess([] {
    std::promise<void> construction;
    std::jthread earlier_thread([&] {
      construction.get_future().wait();
      for (const int signal_number : {SIGHUP, SIGPIPE, SIGTERM}) {
        std::raise(signal_number);
      }
    });
    const SignalReceiver signals{SIGTERM, SIGHUP, SIGPIPE};
    construction.set_value();
    earlier_thread.join();
    return signals.wait_for_signal(kTestTimeout) == SIGHUP &&
           signals.wait_for_signal(kTestTimeout) == SIGPIPE &&
           signals.wait_for_signal(kTestTimeout) == SIGTERM && !signals.wait_for_signal({});
  });
}

TEST(SignalReceiverDeathTest, ReceivesASignalThatTheProgramHasBlocked) {
  expect_in_subprocess([] {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_BLOCK, &all_signals, nullptr);
    const SignalReceiver signals{SIGTERM};
    kill(getpid(), SIGTERM);
    return signals.wait_for_signal(kTestTimeout) == SIGTERM;
  });
}

TEST(SignalReceiverDeathTest, SignalEndsAForkedChildAndDoesNotReachTheParent) {
  expect_in_subprocess([] {
    const SignalReceiver signals{SIGTERM};
    const pid_t child = fork();
    if (child == 0) {
      std::raise(SIGTERM);
      _exit(0);
    }
    int status = 0;
    waitpid(child, &status, 0);
    return WIFSIGNALED(status) && WTERMSIG(status) == SIGTERM && !signals.wait_for_signal({});
  });
}

}  // namespace
}  // namespace tickwire::test
