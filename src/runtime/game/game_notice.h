// The datagrams of the SOCK_SEQPACKET socket pair between a worker and one game process.
#pragma once

#include <optional>

#include "runtime/system/system.h"

namespace tickwire {

struct GameNotice {
  enum class Kind : std::uint32_t {
    kStarted,           // The first from the game. `value` is its process id.
    kMessage,           // In either direction. `value` is the size of the message in the memory.
    kExited,            // From the fork server. `value` is the status of waitpid.
    kForkFailed,        // From the fork server. `value` is errno.
    kEndedFromOutside,  // As kExited, if another thread or SIGKILL has ended the main thread.
    kEndedNearMemoryLimit,  // As kExited, if the process may have reached its memory limit.
    kClosed,                // Never sent: the other end is closed, or has sent something else.
  };

  Kind kind = Kind::kClosed;
  std::int32_t value = 0;
};

// Never blocks. Returns false if the other end is closed or does not read.
bool send_game_notice(const FileDescriptor& socket, GameNotice notice);
// Returns nullopt if there is none within `timeout`. Duration::max() waits without a limit.
std::optional<GameNotice> receive_game_notice(const FileDescriptor& socket, Duration timeout);

}  // namespace tickwire
