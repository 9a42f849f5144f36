// Passes a game's channel and its game file across the exec of an engine's command.
#pragma once

#include "runtime/game/game_file.h"
#include "runtime/game/worker_connection.h"

namespace tickwire {

// Replaces this process, which must have one thread, with the command. Returns only an error.
Status execute_engine(const GameFile& file, const FileDescriptor& socket,
                      const FileDescriptor& memory_file);

struct EngineChannel {
  GameFile file;  // As the node read it at its start, whatever is on the disk now.
  WorkerConnection connection;
};

// Takes what execute_engine has left to this process. Succeeds at most once.
Result<EngineChannel> attach_engine();

}  // namespace tickwire
