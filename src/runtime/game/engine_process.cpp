#include "runtime/game/engine_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include "common/byte_stream.h"
#include "common/error.h"

namespace tickwire {
namespace {

// Holds the number and the inode of three descriptors: the socket, the memory and the game file.
constexpr const char* kChannelVariable = "TICKWIRE_GAME_CHANNEL";

ino_t read_inode(int descriptor) {
  struct stat status{};
  return fstat(descriptor, &status) == 0 ? status.st_ino : 0;
}

}  // namespace

Status execute_engine(const GameFile& file, const FileDescriptor& socket,
                      const FileDescriptor& memory_file) {
  const FileDescriptor text_file(memfd_create("tickwire-game-file", 0));
  TICKWIRE_RETURN_IF_ERROR(write_all(text_file, to_byte_span(file.text), "the game file's copy"));
  std::string channel;
  for (const int descriptor : {socket.get(), memory_file.get(), text_file.get()}) {
    fcntl(descriptor, F_SETFD, 0);
    channel += fmt::format("{} {} ", descriptor, read_inode(descriptor));
  }
  setenv(kChannelVariable, channel.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  std::vector<std::string> command = file.command;
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& argument : command) {
    arguments.push_back(argument.data());
  }
  arguments.push_back(nullptr);
  dup2(STDOUT_FILENO, STDERR_FILENO);  // The node's standard error has only JSON lines.
  if (!file.path.has_parent_path() || chdir(file.path.parent_path().c_str()) == 0) {
    execvp(arguments[0], arguments.data());
  }
  return make_system_error(
      fmt::format("cannot run the command \"{}\" of {}", command[0], file.path.string()));
}

Result<EngineChannel> attach_engine() {
  static std::atomic<bool> is_attached = false;
  const char* const channel = std::getenv(kChannelVariable);  // NOLINT(concurrency-mt-unsafe)
  if (channel == nullptr) {
    return Status(StatusCode::kFailedPrecondition,
                  "no node has started this process; name it in the `command` of a game file, and "
                  "run `tickwire --game FILE node`");
  }
  if (is_attached.exchange(true)) {
    return Status(StatusCode::kFailedPrecondition, "this process has attached before");
  }
  std::istringstream words(channel);
  std::array<FileDescriptor, 3> descriptors;
  for (FileDescriptor& descriptor : descriptors) {
    int number = -1;
    ino_t inode = 0;
    if (!(words >> number >> inode) || read_inode(number) != inode) {
      return make_error(StatusCode::kFailedPrecondition,
                        "descriptor {} of {} has been closed; a wrapper must pass it on", number,
                        kChannelVariable);
    }
    fcntl(number, F_SETFD, FD_CLOEXEC);
    descriptor = FileDescriptor(number);
  }
  auto& [socket, memory_file, text_file] = descriptors;
  Result<WorkerConnection> connection = WorkerConnection::attach(std::move(socket), memory_file);
  TICKWIRE_RETURN_IF_ERROR(connection);
  Result<GameFile> file = read_game_file(fmt::format("/proc/self/fd/{}", text_file.get()));
  TICKWIRE_RETURN_IF_ERROR(file);
  return EngineChannel{*std::move(file), *std::move(connection)};
}

}  // namespace tickwire
