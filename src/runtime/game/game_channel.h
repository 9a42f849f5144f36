// What a worker and one game process share: a memory file that holds the current request or
// response, and a SOCK_SEQPACKET socket pair that announces it. See docs/game-processes.md.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "match/game_protocol.h"
#include "runtime/system/system.h"

namespace tickwire {

// One datagram of the socket pair.
struct GameNotice {
  enum class Kind : std::uint32_t {
    kStarted,     // The first from the game. `value` is its process id.
    kMessage,     // In either direction. `value` is the size of the message in the memory.
    kExited,      // From the fork server. `value` is the status of waitpid.
    kForkFailed,  // From the fork server. `value` is errno.
    kClosed,      // Never sent: the other end is closed, or has sent something else.
  };

  Kind kind = Kind::kClosed;
  std::int32_t value = 0;
};

// Never blocks. Returns false if the other end is closed or does not read.
bool send_game_notice(const FileDescriptor& socket, GameNotice notice);
// Returns nullopt if there is none within `timeout`. Duration::max() waits without a limit.
std::optional<GameNotice> receive_game_notice(const FileDescriptor& socket, Duration timeout);

// The mapped memory file. Only the pages that a message has touched are allocated.
struct GameMemory {
  struct Unmapper {
    void operator()(GameMemory* memory) const;
  };
  using Mapping = std::unique_ptr<GameMemory, Unmapper>;

  // Returns a file whose size is sealed, so that no game can make a worker's access fault.
  static Result<FileDescriptor> create_file();
  static Result<Mapping> map_file(const FileDescriptor& file);

  std::uint32_t protocol_version;
  std::atomic<PlayerIndex> executing_player;
  std::atomic<std::uint8_t>
      is_out_of_memory;                 // Set by a game that is about to exit for that reason.
  std::uint32_t earlier_request_count;  // The worker's unanswered requests at the process's start.
  alignas(64) std::array<std::byte, kMaxGameMessageBytes> message;
};

}  // namespace tickwire
