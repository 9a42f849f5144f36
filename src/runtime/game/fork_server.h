// The process from which a node's game processes are forked. It is forked itself before the node
// has a thread, a setting or a key, so no game inherits any of them.
#pragma once

#include <sys/types.h>

#include <memory>
#include <vector>

#include "runtime/game/output_relay.h"
#include "runtime/system/system.h"
#include "tickwire/game.h"

namespace tickwire {

struct GameProcessOptions {
  std::uint64_t memory_limit_bytes = 0;  // Of the private memory that it maps. 0 sets no limit.
  Duration extra_load_cost{};            // For fault injection.
};

// The server and all game processes end with the process that has started it, however that ends.
class ForkServer {
 public:
  // The server first calls GameDefinition::load_shared_assets.
  static Result<std::unique_ptr<ForkServer>> start(const GameDefinition& game);
  ForkServer(const ForkServer&) = delete;
  ForkServer& operator=(const ForkServer&) = delete;
  // Waits until the game processes have ended, and their output is written. Each takes a
  // second at most.
  ~ForkServer();

  // Returns the outcome of loading the assets. Call it once, before the functions below.
  Status wait_until_ready();
  // Has a process started on the game's end of a channel, whose socket reports its end. Never
  // blocks. Thread-safe.
  [[nodiscard]] Status request_process(const FileDescriptor& socket,
                                       const FileDescriptor& memory_file,
                                       const GameProcessOptions& options) const;
  // False once the server has ended, as have all its game processes.
  [[nodiscard]] bool is_running() const;

 private:
  ForkServer(pid_t pid, FileDescriptor socket) : pid_(pid), socket_(std::move(socket)) {}

  pid_t pid_;
  FileDescriptor socket_;
  std::vector<OutputRelay> relays_;
  bool is_ready_ = false;
};

}  // namespace tickwire
