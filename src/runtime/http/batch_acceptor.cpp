#include "runtime/http/batch_acceptor.h"

#include <microhttpd.h>

#include "runtime/network/udp_socket.h"

namespace tickwire {
namespace {

constexpr std::size_t kBatchSize = 64;

}  // namespace

void BatchAcceptor::handle_connection_start(MHD_Daemon* daemon, int socket) {
  ++connection_count_;
  if (added_sockets_.erase(socket) > 0) {
    return;
  }
  // Above its limit, the library would close an added connection instead of leaving it queued.
  for (std::size_t count = 1;
       count < kBatchSize && connection_count_ + added_sockets_.size() < max_connection_count_;
       ++count) {
    SocketAddress address;
    socklen_t size = sizeof address.ipv6;
    const int added = accept4(listener_, &address.generic, &size, SOCK_NONBLOCK | SOCK_CLOEXEC);
    // MHD_add_connection closes the socket after an error.
    if (added < 0 || MHD_add_connection(daemon, added, &address.generic, size) != MHD_YES) {
      return;
    }
    added_sockets_.insert(added);
  }
}

}  // namespace tickwire
