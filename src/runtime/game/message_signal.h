// Announces the messages of one direction of a game's channel. A receiver that expects one soon
// waits on a futex, which costs a third less than a socket. Any other listens on the socket, which
// can be polled, and also reports the end of the sender. See journal/game-round-trip.md.
#pragma once

#include <atomic>
#include <optional>

#include "runtime/game/game_notice.h"

namespace tickwire {

// Lives in the shared memory. Its initial content is zero.
struct MessageSignal {
  enum State : std::uint32_t {
    kListening,  // The sender must send a GameNotice.
    kRunning,    // The receiver will read `state` before it sleeps.
    kSleeping,   // The sender must wake the futex at `state`.
    kPosted,
  };

  // Announces a message of `message_size` bytes. Requires that the previous one was received.
  void post_message(const FileDescriptor& socket, std::size_t message_size);

  std::atomic<std::uint32_t> state;
  std::atomic<std::int32_t> size;
};

// The private state of a receiver. The sender can write anything to the MessageSignal, which at
// worst loses its own message.
class MessageReceiver {
 public:
  // Has the next message announced on the socket. Requires that it cannot have been posted yet.
  void start_listening(MessageSignal& signal);
  // Returns a notice of the next message, or any other of `socket`; or nullopt after `timeout` or a
  // signal. The receiver is then listening. Duration::max() waits without a limit.
  std::optional<GameNotice> receive_notice(MessageSignal& signal, const FileDescriptor& socket,
                                           Duration timeout);

 private:
  bool is_listening_ = true;
};

}  // namespace tickwire
