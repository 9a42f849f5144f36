#include "runtime/game/message_signal.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

namespace tickwire {
namespace {

// Longer than a tick at most rates. A receiver notices the end of the sender only after this.
constexpr Duration kMaxFutexWait = 60ms;

// Returns the part of `timeout` that is left for the socket.
Duration sleep_on_futex(MessageSignal& signal, Duration timeout) {
  std::uint32_t expected = MessageSignal::kRunning;
  if (timeout <= 0s || !signal.state.compare_exchange_strong(expected, MessageSignal::kSleeping)) {
    return timeout;
  }
  const Duration duration = std::min(timeout, kMaxFutexWait);
  const timespec limit = to_timespec(duration);
  if (syscall(SYS_futex, &signal.state, FUTEX_WAIT, MessageSignal::kSleeping, &limit) != 0 &&
      errno == EINTR) {
    return 0s;
  }
  return timeout == Duration::max() ? timeout : timeout - duration;
}

}  // namespace

void MessageSignal::post_message(const FileDescriptor& socket, std::size_t message_size) {
  const GameNotice notice{GameNotice::Kind::kMessage, static_cast<std::int32_t>(message_size)};
  size = notice.value;
  if (const std::uint32_t previous = state.exchange(kPosted); previous == kSleeping) {
    syscall(SYS_futex, &state, FUTEX_WAKE, 1);
  } else if (previous != kRunning) {
    send_game_notice(socket, notice);
  }
}

void MessageReceiver::start_listening(MessageSignal& signal) {
  signal.state = MessageSignal::kListening;
  is_listening_ = true;
}

std::optional<GameNotice> MessageReceiver::receive_notice(MessageSignal& signal,
                                                          const FileDescriptor& socket,
                                                          Duration timeout) {
  if (!is_listening_) {
    timeout = sleep_on_futex(signal, timeout);
    is_listening_ = signal.state.exchange(MessageSignal::kListening) != MessageSignal::kPosted;
  }
  const std::optional<GameNotice> notice =
      is_listening_ ? receive_game_notice(socket, timeout)
                    : GameNotice{GameNotice::Kind::kMessage, signal.size};
  if (notice && notice->kind == GameNotice::Kind::kMessage) {
    signal.state = MessageSignal::kRunning;
    is_listening_ = false;
  }
  return notice;
}

}  // namespace tickwire
