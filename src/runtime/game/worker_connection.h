// The game's end of the channel to its worker. It has no thread, callback or signal handler, so a
// program that owns its main loop can use it.
#pragma once

#include "match/game_server.h"
#include "runtime/game/game_channel.h"

namespace tickwire {

class WorkerConnection {
 public:
  // Takes the two descriptors that the fork server has passed to this process.
  static Result<WorkerConnection> attach(FileDescriptor socket, const FileDescriptor& memory_file);

  // Returns the next request, whose spans are valid until `send_response`; nullopt after `timeout`
  // or a signal; or kUnavailable once the worker has ended this instance.
  Result<std::optional<GameRequest>> wait_for_request(Duration timeout = Duration::max());
  // Answers the last request. A response above kMaxGameMessageBytes is replaced by an error.
  void send_response(const GameResponseParts& parts);

  // Ends the process as a crash, whose cause the worker reports as the memory limit.
  [[noreturn]] void exit_out_of_memory();
  // Does so if a failed allocation has failed the last request of `server`, which would otherwise
  // abort the match. Call it before `send_response`.
  void exit_if_allocation_failed(const GameServer& server);

  GameMemory& get_memory() { return *memory_; }

 private:
  WorkerConnection(FileDescriptor socket, GameMemory::Mapping memory)
      : socket_(std::move(socket)), memory_(std::move(memory)) {}

  FileDescriptor socket_;
  GameMemory::Mapping memory_;
  MessageReceiver receiver_;
};

}  // namespace tickwire
