#include "runtime/game/game_channel.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>

namespace tickwire {

bool send_game_notice(const FileDescriptor& socket, GameNotice notice) {
  return send(socket.get(), &notice, sizeof notice, MSG_DONTWAIT | MSG_NOSIGNAL) == sizeof notice;
}

std::optional<GameNotice> receive_game_notice(const FileDescriptor& socket, Duration timeout) {
  const bool is_blocking = timeout == Duration::max();
  if (timeout > 0s && !is_blocking) {
    pollfd entry{socket.get(), POLLIN};
    const timespec limit = to_timespec(timeout);
    ppoll(&entry, 1, &limit, nullptr);
  }
  GameNotice notice;
  ssize_t size = 0;
  // ECONNRESET only says that the other end was closed with a notice unread, and precedes its own.
  do {
    size = recv(socket.get(), &notice, sizeof notice, is_blocking ? 0 : MSG_DONTWAIT);
  } while (size < 0 && errno == ECONNRESET);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) {
    return std::nullopt;
  }
  return size == sizeof notice ? notice : GameNotice();
}

void GameMemory::Unmapper::operator()(GameMemory* memory) const {
  munmap(memory, sizeof(GameMemory));
}

Result<FileDescriptor> GameMemory::create_file() {
  FileDescriptor file(memfd_create("tickwire-game", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.is_open() || ftruncate(file.get(), sizeof(GameMemory)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return make_system_error("creating the shared memory of a game process");
  }
  return file;
}

Result<GameMemory::Mapping> GameMemory::map_file(const FileDescriptor& file) {
  void* const address =
      mmap(nullptr, sizeof(GameMemory), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) {
    return make_system_error("mapping the shared memory of a game process");
  }
  madvise(address, sizeof(GameMemory), MADV_DONTDUMP);
  return Mapping(static_cast<GameMemory*>(address));
}

}  // namespace tickwire
