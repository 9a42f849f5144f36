#include "runtime/game/game_notice.h"

#include <poll.h>
#include <sys/socket.h>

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

}  // namespace tickwire
