// What a worker and one game process share: a memory file that holds the current request or
// response, and the signal that announces it. See docs/game-processes.md.
#pragma once

#include <atomic>
#include <memory>

#include "match/game_protocol.h"
#include "runtime/game/core_binding.h"
#include "runtime/game/message_signal.h"

namespace tickwire {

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
  MessageSignal request_signal;
  MessageSignal response_signal;
  std::atomic<PlayerIndex> executing_player;
  std::atomic<std::uint8_t>
      is_out_of_memory;                 // Set by a game that is about to exit for that reason.
  std::uint32_t earlier_request_count;  // The worker's unanswered requests at the process's start.
  GameCoreBinding core_binding;
  alignas(64) std::array<std::byte, kMaxGameMessageBytes> message;
};

}  // namespace tickwire
